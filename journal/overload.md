# A site that is short of processor time

## The problem

At 11,000 buses a trial site, with its stations and subscribers, wants 19 to 22 cores. On 16 it never got going, and now and then not on 32: about 200 stations stayed unheard, and a million frames unanswered.
We guessed at resends. Each thread's time running and waiting (`/proc/*/task/*/schedstat`), and then a profile, showed five other causes.

| Cause | How it showed | Change |
|---|---|---|
| Estimators starved what feeds them | At niceness −18 they took nine cores, while 30 concentrators' threads waited to run and links to stores fell silent | On a shared machine all that carry live frames have one niceness |
| Handshakes starved, timed out and were begun again | They took 2.4 cores for as long as we watched | They go first there |
| A dial's patience ran while it queued behind others | Stations dialled their spares too: 11,500 connections where 7,300 do | It counts from the last dial that got through |
| Real-time threads that want more cores than there are leave the last none | Forced on with 16 cores: 2,822 stations heard and 3.1 million frames unanswered, and still rising | The site gives them up while the cores are full |
| A replica that was behind looked up every station's concentrators, by name, for each thin timestamp after each batch | 52% of its own thread | The lists are kept: 19% |

Besides, a starved concentrator now sheds receipts and stand-ins, a replica's link that was backed up gets nothing twice, and numbers of threads go by the cores that a process may use. None of those was timed alone.

## On 16 cores

`taskset -c 0-15 build/age_bench` on idle 32-core guests. Every run is void as a benchmark, as the stations share the cores and send late.

| | Ready after, s | Skipped |
|---|---|---|
| Before | Never | |
| Niceness in steps: concentrators −3, stores and solves −5, estimators −7 | 13 | 90% |
| Steps of −3, −7, −9, −10; of −10, −12, −15, −15 | 15; 12 | 90%; 84% |
| All −13 (chosen) | 10; later 21 and 16 | 58%; 88 and 85% |
| The same with estimators' own threads at −16 | 15 | 78% |
| All −13, and [no twin](../experiments/no-twin-when-full) | 29, 15, 17 | Not done in 60 s; 94%, 91%. With the twin, 93%. |
| **All −13, and the lists kept** | 13, 11, 12 | 20%, 59%, 14% |
| The baseline `a49a8d7`, on the guest of the 88 and 85% | Not in 45; 16, 13 | 38%, 31% |

We spent three rounds on priorities and on the twin before we profiled the replica's own thread, where the largest gain was.

## When to give up real-time threads

Each process must decide alike, or those that stay real-time starve the rest. So all read `/proc/stat`; a probe of a process's own lateness would stop seeing the trouble once a few had changed over.
At first one second over 95% was enough. The storm on 32 cores reaches that with ordinary threads in the gaps, and then skipped 19, 41 and 30 of 1,200 timestamps. With two seconds over 98.5% it skipped none, and on 24 cores the site still changed over.
A process that starts later may stay real-time by itself.

## The stores' tick

It is now 50 ms, and 25 only while stores are slow to answer, and for the first 7 s. One 10-second run that began at 50 ms had concentrators at 4.9 cores and stores at 1.8, against 5.1 and 2.2 before on another guest.
The [final runs](release-0.2-figures.md#calm) had 5.5 and 2.7, so **no gain is shown, and the stores may have lost**. We don't know how long those runs spent at each tick, nor what the comparisons below cost in them.
The concentrators' profile is flat, and half of it is the kernel's: sending 27%, and switching threads 9%. Sending many receipts in one call would help only stations that share an address, so it was not built.

## A store's catch-up

On separate machines it took 20 to 28 s with a minute's archive and 77 to 82 s with four minutes', the latter during cuts between sites, when no store can catch up. One cause of growth is plain in the code: where two stand-ins hold
parts of a block, a restarted store can't count its own word, and fetched and decoded them all again. It now makes those comparisons as it runs and keeps the results, and merges on three threads.
Trusting the other stores' memory of its fingerprints would have needed no comparisons, but would lose a copy of a frame that two stand-ins held before it was saved.

`bench/archive/catch_up.py`, on one busy machine unless it says otherwise:

| | Archive, s | Caught up after, s |
|---|---|---|
| 2,750 buses, before; a second run | 65, 245; 65, 245, 305 | 1.8, 3.5; 1.1, 2.0, 2.1 |
| Now | 64, 244, 304 | 2.6, 2.2, 2.1 |
| Now, 11,000 buses, idle machine | 29, 109 | 4.0, 7.0 |

So the 77 s were not reproduced, and the gain shows only in the test that counts the bytes copied.

## One seed is no proof

Two of the open loops stopped showing on the one seed that their tests ran, after an unrelated change of timing. Both still showed on each of five other seeds. A third, in which estimators send more to stores that lack bandwidth, showed on two of six.
The tests of open loops now run five seeds, and one failure counts.
