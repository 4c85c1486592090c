# Reading a timestamp once, and quickly

## The problem

In the storm at 11,000 buses, the five estimators' own threads took 2.25 cores, on a Xeon with IFMA. The proposer's was 94% busy from the first of the last batches until the close, which took 3.6 ms after the last frame had left. Then it took 0.5 ms to ask for the check. Its reading as a twin sometimes held its own proposal up for 5 to 13 ms.

| Cores, by a profile of 8 s | Before | Limit | How the limit is counted |
|---|---|---|---|
| Signatures, with their hashes | 0.37 | 0.11 | 19,200 a second at 5.5 µs |
| Unpacking and decoding | 0.7 | 0.1 | 192,000 first copies at 15 cache lines each, and as many comparisons |
| Kernel, TLS and event loop | 0.63 | 0.25 | 135 MB/s copied and opened, and 10,000 messages at 15 µs |
| Recalling and learning | 0.17 | 0.03 | One pass over 2,600 signed channels and over the findings, for each version |
| The rest | 0.4 | 0.1 | A guess |

The slowest concentrator has its last frame 1.1 ms after that leaves, so no change here can bring the 3.6 ms much under 1.3.

## What each change gained

Each figure in cores is from one run's profile. The host's speed varied by up to a quarter between runs, so I went by the functions that a change touched.

| Change | By itself |
|---|---|
| A twin that waits leaves its frames unread, and keys get their tables at the start | The own threads fell from 2.25 to 1.51 cores. The concentrators, which hadn't changed, took 13% less in that run, so about 0.45 is the change's. |
| Concentrators send such a twin only the batch that completes a timestamp | One batch in place of two or more, in simulation. It wasn't timed alone. |
| Signatures are checked on other threads, and a waiting timestamp takes back jobs that no thread has begun | It moves 0.16 cores off the own threads, which is about 1 ms of the last batches. The other threads take 0.21. |
| A keyed multiply-shift in place of SipHash for fingerprints | 0.048 to 0.020 cores. A second, equal copy now costs its unpacking, this and one comparison. |
| Nearby frames keep their sizes, which are compared in vectors | A recall's 0.083 fell to between 0.05 and 0.07. |
| Disputes keep their channel's index, and pass over unsigned stations | 0.062 to 0.043 |
| A phasor is scaled without a trip through memory | `decode` without its callees fell from 0.043 to 0.020. |
| A run is parsed once, and in place | Copying each record had taken 0.026, and this takes 0.016. |
| Signed frames are kept in blocks, their counts are flat, and rivals copy no breakers | `malloc` fell from 0.067 to 0.050. Pairing still takes two allocations for each signed station. |
| A link reads its certificate's expiry once | That had taken 0.045 of the concentrators' cores. |

The two memories gave the same answers as before on 90,000 random steps, with changes of the model, disorder and steps of the clock.

| Storm, seed 11, ms | Before, 30 s | After, two runs of 14 s |
|---|---|---|
| From the last frame to the author's having all: median; p99 | 3.6; 8.7 | 2.1 and 2.3; 4.2 and 5.3 |
| Until the check is asked for | 0.5 | 0.3 and 0.4 |
| From the packed value to its proposal, p99 | 6.9 | 0.5 and 0.4 |

The second of those runs also has a change to the closing.

## The unread twin

A prototype began to read when its wait was over, and then waited again from its own close. That cost a takeover 40 ms. Now the twin watches the concentrators finish, and its wait counts from then. If it finds frames missing once it reads, it counts from its close as before. A thin timestamp's overtime also begins on time.

What a late reading sees must not teach the replica anything. It has stations that are too late for first versions, so it would lower the usual absence, and then no turn would close early.

I first had it read a fixed 3 ms before the wait's end, which is about what reading takes. But the wait's margin falls to nothing when solves are steady, and the twin then read about half of its timestamps. The lead now shrinks until one reading in eight is needless. What it lacks of 3 ms is added to a takeover. The simulation charges nothing for reading, so it can't show that, and I didn't time it on processes.

`world_failover 12 14` gives these worst ages, in ms. Nothing was skipped.

| Fault | One site: before | Now, but the twin reads | Now | Sites 8 ms apart: before | Now, but the twin reads | Now |
|---|---|---|---|---|---|---|
| Killed | 46 | 46 | 46 | 82 | 75 | 75 |
| Frozen | 51 | 59 | 60 | 94 | 97 | 100 |
| Slow cores | 58 | 58 | 59 | 123 | 122 | 123 |
| Slow links | 59 | 59 | 60 | 137 | 130 | 105 |
| Can't send | 52 | 54 | 58 | 110 | 112 | 107 |
| Can't hear | 58 | 58 | 60 | 107 | 132 | 131 |
| Throttled | 54 | 58 | 56 | 99 | 124 | 117 |
| Pausing | 57 | 59 | 60 | 94 | 100 | 103 |
| Two destroyed | 99 | 98 | 93 | 138 | 139 | 137 |
| Two slow | 121 | 166 | 106 | 172 | 133 | 186 |

So leaving the frames unread costs a single fault 4 ms at most. Some rows are worse than before with either twin. Each is the worst of twelve runs whose seeds were dealt anew, and with four seeds the frozen row is 48 against 51. I didn't trace them further.

## What went wrong

- **Parsing a run once made a bug.** A twin that was sent more than it keeps read its frames in the middle of a batch, which overwrote the run in hand. No test sent that much, and I found it by reading. One does now.
- **The overload test failed because the cell had grown cheaper.** On a fifth of its calm cores it missed 30 to 90 timestamps of 240, too few to shed any, and only shed ones named the overload. I first deepened the squeeze, which hid that. Now gateways name the overload in every skip while most estimators are strained.
- **Prefetching in a pipeline gained nothing that I could see** over prefetching a whole run. Half of that function's samples are on the prefetches themselves, so I take it to be bound by the misses that a core can have under way.
- **Keeping a head start's recall for the solve** was written and dropped, as large grids no longer start ahead that late.

## What stands in the way

The own threads still take 1.35 cores and the signatures 0.26, against a limit of 0.6.

| Cost | Cores | Why it stays |
|---|---|---|
| Kernel, TLS and event loop | 0.55 | Most of TLS's part is OpenSSL's work for each record, and not the cipher. Only a record layer of our own would cut it. |
| Unpacking and decoding | About 0.35 | Decoders and values are cold at every turn. |
| Recalling and learning | 0.17 | A recall is still on the own thread, and takes 0.3 ms of the age. On the solver's thread it would take as long. |
| Clearing and copying the readings; ordered maps | 0.1 | |

- **Huge pages for the heap** were tried on every other node of one run, so that the host's noise cancelled. The estimators' own threads took 8% less, signatures 12%, concentrators and stores 2%, and the check's threads 1%. That is 0.2 cores in all. glibc offers it only through the environment, so it wasn't built.
- **The concentrators' net layer is at the kernel's floor.** Of 3.6 cores under the profiler, the kernel took 1.2: 0.42 for receipts, 0.38 for frames and 0.32 for streams. Sealing and opening datagrams took 0.21, TLS 0.26 and reading clocks 0.09. Only fewer receipts or shared packets would cut much, and both change the link.
- **Summaries from blocks in memory** weren't built. Summaries take 0.32 cores at idle priority, and by the profile about a quarter of that is reading blocks back. They go by the ordinary reader [for a reason](summaries.md): no one store need have all of a window.
