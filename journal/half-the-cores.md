# Half the cores

## The problem

After the work on speed, `overload_bench half-cores` left 14% of the timestamps usable, and no comparison had equal cores. The drill now takes `--cores`, prints what each role took in the shortage, and gives a letter for each timestamp. Every run below has 11,000 buses on one 32-core EPYC guest, and was made once. The same calm took from 8.9 to 11.6 cores, as the host's speed varied.

## The causes

**The governor was blind, and took work back on while everything was being missed.** It went by the median concentrator's lag and by the wait for the solver. But a timestamp waits for the slowest concentrators, and that counted as no queue at all. A trace showed periods in which five of five timestamps were missed with a queue of 7 ms, and each was followed by a step down. The share swung between none and six eighths every two seconds. The estimators' input stayed at 680 to 880 Mbit/s, against 1,020 in calm, for almost no estimates.

**Real-time priorities stayed on.** The site judged its room by the cores that it had started on, which looked idle. On the few that it had, the ranks then starved each other in turn. The stores took in 86 Mbit/s of their 630, and nothing was acknowledged.

**With like shares, the gateways were late.** Subscribers then dialled other gateways, and those handshakes took half a core.

**A slow solve stopped all solves.** A replica that had timed solves of 112 ms admitted none for a second, although shedding had made them quick again.

## The changes

The governor now counts the cell's proposals at three ages: a sixth of the budget, half of it, and all of it. Every replica sees all proposals, so the measure is the same wherever the delay lies. A sudden shortage sheds five eighths at the first miss. A step down is a trial, which is taken back as soon as most proposals pass the halfway mark. To wait for misses cost seconds, as the queue was long by then.

| Each row has the changes above it | Cores, of those needed | Usable | Unusable | Late records | Backlog, s |
|---|---|---|---|---|---|
| Before | 4 of 11.6 | 14% | 6 | 0 | 8.4 |
| Real time ends when the cores are taken | 6 of 11.2 | **0.4%** | 0 | 117 | 2.9 |
| Estimators and gateways weigh more, and a quicker first step | 6 | Under 5% | 0 | 0 | 4.7 |
| The governor goes by proposals, and concentrators look once in two timestamps | 6 | About 40% | 0 | 0 | 2.0 |
| Steps down are trials, and subscribers pass such skips on at once | 6 of 8.9 | 72% | 9 | 0 | 7.5 |
| Strain outlasts shedding by 1.2 s, and stores weigh more | 6 of 11.1 | **40%** | 0 | 0 | 2.5 |

The third and fourth rows are read from the letters of 6 s. The last row also has the requests for single timestamps and the stores' newer writes. The changes within a row weren't run apart. The first row had fewer cores than half, so the old code still has no run on equal terms.

In the last row, a skip named the overload 0.12 s after the first skip, where that had taken 1.6 s. None was skipped from 1 s after the shortage, and every frame was saved. The median age of a second was 104 to 220 ms, where it had been 212 whenever any timestamp was skipped, as subscribers held each skip for a second gateway's word.

The nine unusable estimates came within a second after shedding had stopped. A replica that isn't strained takes a concentrator for gone after 120 ms of silence, and we took that for the cause without a trace.

## Two pieces were taken out again

**So the code as it stands has no run at full size**, and the last four rows of the table may flatter it.

- The weights were niceness −17 for estimators' and gateways' own threads and −15 for stores, against −13. They broke the tested rule that no role outranks those that feed it, so all are at −13 again. The only run with like shares is the second row, which had the blind governor.
- Subscribers passed on one gateway's `overloaded` at once. But a gateway also gives that reason when it merely lacks a value, so another's timely estimate could be dropped. Estimates therefore still wait until about 212 ms behind a skip. A mark for timestamps that were really given up would allow it.

## What failed

- Ending real time was by itself far worse than leaving it on.
- Keeping all real-time ranks gave about a third in the same run in which like shares gave almost none. But two stores stopped answering, and almost nothing was saved.
- Keeping only the estimators' and gateways' own threads in real time did about as well as niceness, so it was dropped.
- We expected to work at a smaller size on four cores. Beside other work, such a site was overloaded in its calm too.

## What stands in the way

**The target of 53% is missed.** Concentrators and stores take 3.7 of the 6 cores whatever is shed, since every frame must be opened and saved. The stores are still sent 830 Mbit/s, against 660 in calm. Gateways take 0.9 cores for 40% of the estimates, and send 1.3 times as often as in calm, which misses the drill's limit. We didn't trace that, but subscribers do ask their standby for word of each timestamp while records are late. Concentrators also still pack the frames of timestamps that are given up.
