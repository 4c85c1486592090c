# A frame's time is judged once

## The problem

A concentrator judged a stamp, and stored only a delay. Readers guessed the verdict again from runs of delays, and the concentrator rounded delays to steer that guess. So:

- A run that was cut by the edge of a window was misjudged, both ways.
- When three stores restarted for a second, prompt frames were resent with equal delays, and exported as `steadily late`.
- A cluster that started with wrong clocks, or an agent whose machine's clock was wrong, had good frames exported as a wrong clock.
- A site that started ahead with no stations published empty estimates of the future. The manual's remedy was to delete ledgers, which gives up the promise of one content for each version.

## What was built

`judge_time` is a pure function of a frame's delay, its age, its station's usual lateness, and what speaks for the concentrator's clock. Its verdict is stored. Estimators that start together wait for a station.

### Where the verdict goes

| Option | Finding |
|---|---|
| A column of its own | Cleanest, but it changes the record, the packed record, the store's log and the block. |
| Store the lateness, and let readers compare it with the wait | Backfill would look live to the retention clock and to `completeness`. A new `wait_ms` would change old remarks. Frames that 0.3 resent within 10 s would become `late`. |
| Codes in the upper quarter of the delay's 16 bits | Chosen. No format changes, and a delay above 4 s is rounded to 16 ms. |

Earlier releases used those values for delays of 49 to 65 s, so they count as codes only from the upgrade's slot on. Any plain delay is still read by 0.3's guess, on either side of that slot. So a concentrator that hears of the upgrade late does no harm.

### What a wait hides

Judging each frame alone has a price: every wait that isn't known makes a frame `late`. A resent frame of a station that tells no ages, and any frame read just after its reader stood still, have only a range of lateness.

| Within that range, take | Finding |
|---|---|
| The most | A frozen concentrator marks good frames. Making the simulator tell ages would hide that in tests, and not for older agents. |
| The least | Every pause clears the frames of a slow clock, which 0.3 marked. |
| The station's usual lateness, or else none | Chosen. It also replaced the rule that a resent frame shares its live frames' trouble. |

Readers noticed their own pauses only from 750 ms on, and a frame is late from 170. They now notice 130 ms.

A stall of the station's own link still makes its frames `late`, unless it tells ages. Excusing frames whose stamps run on unbroken was considered. It would clear the first second of a clock that stood still, and `late` is true of a stall.

### Waiting for a station

Making a stationless site not ready would have broken every installation script that runs `status --wait` before a device is connected. It is ready, and says what it waits for. Nine tests expected votes or estimates with no station, and now start theirs.

The first version held up the whole of an estimator's start. History then read as unknown on a restored site with no stations, as no estimator gave its account. Now only the floor and the votes wait.

### Two paths, two verdicts

At first each store kept the verdict that reached it first. After an outage of the stores, a second path that was a second slow could so mark frames that the first had read in time.

| Option | Finding |
|---|---|
| Let readers take the best label among the stores | Fingerprints leave labels out, so a reader fetches one copy, and repair never spreads the better label. Not built. |
| Overwrite the label, and put it in the fingerprint | Repair and receipts assume that a block that has changed has only grown. Not built. |
| Make the verdict's class part of the item's identity | Chosen. A better verdict is one more item, a worse one counts as a duplicate, and readers keep the best. Prompt frames keep their fingerprints. |

"Good wins" was the first order, and is wrong twice. A slow path sees a clock that is ahead as right. And a frame that waited is good only by presumption. So the earliest reading wins, and `wire::Standing` lists the order.

A path that only asks whether the stores have a frame sends no verdict. Stores therefore vouch only for prompt copies, and a steadily late station's frames go whole on both paths. The other price is that an owned concentrator no longer has to be first to change a remark.

### A verdict that only one concentrator can give

A concentrator used to drop a linked station's frame if the stores were away, and an early one if the link ended, because the station would resend it. But a station that tells no ages could resend it to a spare, which presumed it good. In a test with clocks from 18 s behind to 18 s ahead, such frames lost their remarks.

Concentrators could have told each other what they know of stations' clocks, but they have no links, and one may be owned. The order of verdicts already lets a live reading overrule a presumption, so the first concentrator now just keeps the frame until the stores take it. Good frames take no part in that. The frames stay in memory, since the disk spool has no place for a signature, and agents from 0.3 on don't need it.

## What failed

The first classifier asked whether a verdict rests on time spent in the link by adding that time back. That is wrong for a frame with a wide range, and marked 1,567 of 3,300 good frames after an agent's reboot. It now works the range out again.

## What it costs

A clock that is 1 to 9 whole seconds behind was unusable, and is now `late`, so `trend` uses it and counts it. A frame that an agent disputed before a reboot is `time unconfirmed` even where its device was wrong.

## One place for a frame that is far ahead

A drill found 102 frames of an agent twice in the archive. Its device was 100 s ahead, so they had been filed by their birth. A reload resent them over 40 s later, when their stamps had come within a minute, and they were filed by those too. The choice now goes by the lead at birth, which no wait changes.

Two more ways were found by reading, and seeded tests showed both. Each lost the receipts for the last of 150 frames.

| The resend | Filed twice before | What decides now | After |
|---|---|---|---|
| Reaches a concentrator whose stations have all fallen silent | 33 to 93, in 6 of 6 seeds | Once the stamp is near, a time that stations bore out earlier, here or at the estimators, is enough to move the frame. | 0 |
| Comes from a station that tells no ages | 33, at 70 s ahead | The concentrator remembers the runs of numbers and stamps that it moved, and repeats its verdict. | 0 |

Two simpler rules were rejected by argument. To move frames by any clock would misplace a lone station's right frames whenever the cluster is over a minute behind. To judge a frame with no age by its station's present lead would move a right backlog from before the clock went wrong.

The first test still failed with one path after the fix, because the rig's estimators never proved the time, and the spare had heard no station. The test now has them do so. A spare whose time nothing has proven does still file by the stamp.

A frame with no age is also still filed twice if it is resent to a spare (60 frames) or to a concentrator that has restarted (33). If its stamp has passed by then, the second copy is only `presumed`, and isn't disputed. That concentrator gets the same bytes as from a right clock's backlog. Only the stores could tell the two apart, and [they now do](frames-in-two-places.md).
