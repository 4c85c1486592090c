# The judging half of the check, side by side

## The problem

In the storm a live check took 15 ms at the median, and its six threads spent 35 to 40% of that waiting for serial steps. `checks_bench` showed less, as it had one solver, declared the grid steady and kept no memory of disputes. So it got `--live` first: five solvers in turn, one memory that lags by a timestamp, and each stage's worst time beside its median.

No function had over 5% of the time outside the solver, so a flat profile said little. What led the work was a timeline: `perf record -e cpu-clock -F 10000`, with one column for each thread and one row for each 0.1 ms of one timestamp. A sample counts as serial if no other thread is at work within 0.05 ms of it.

All times are at 11,000 buses, on a guest with 32 threads of an Intel Xeon. The same program took 8.5 ms in one quiet minute and 12.0 in another, so only figures in one row can be compared.

## The limit

With the signed solve done ahead, a check is 24 ms of work in the quicker of those states, or 4 ms on six threads. Its longest chain is the weights, the sides, a solve, the tests, the fringe, the disputes, the signed solve without them, the states and the encoding. The aim was 8 ms, with no timestamp much over 15.

## The shape

The old grade began only when every flag was set, and then patched the finished states in six passes. But most of what it finds out depends only on which rows and branches are in the solve.

| Stage | The chain | Beside it |
|---|---|---|
| Survey | Fringes and reversals, and then disputes | Ties, injections, quarrels, unseen trips, tap floors, unmetered trips and loose bounds, on a copy of the selection |
| Grade | The signed solve without its disputed rows | Witnesses, pockets, crowds, and what rests on flagged rows |
| Publish | One pass for status, value and bounds, one for doubtful sigmas, and one for recent moves | The room for bends, the search for frames, and the findings |

Mute stations, fringes, quarrels and unseen trips now return what they find from a constant selection. `Reliance` has what `BusStates` used to work out about flagged rows.

One order changed: fringes and reversals are now flagged after reported taps have been centred. It could matter only where SCADA reports taps, and no digest showed it.

## Each change by itself

Every step kept all 107 digests: the 36 scenarios with substations from a cold start, 33 of them in two more ways, and five runs with `--live`. ThreadSanitizer found no race in the storm or in eight scenarios with substations.

| Change | Measured as | Before, ms | After |
|---|---|---|---|
| Survey beside the flags; one pass for each bus; recent moves shared out | Close to proposal on four threads, in separate runs on a busy machine | 15.3 | 14.3 |
| Flat tables in place of a map for unseen trips, and no list of quarrels | Their processor time | 2.1 | 1.3, on a machine that was a sixth quicker |
| The sides' 32,000 links are listed first, and their fits taken in vector lanes | Their processor time | 1.8 | 1.1 |
| Values are copied and sized in one pass; frozen readings, lost flows, mute stations and leaking lines run together | The stage, on six threads | 0.37 | 0.22 |
| A plain queue in place of a heap for the sides' expectations | Serial time | 0.11 | 0.03 to 0.06 |
| States and memories are written in place. Copying a structure that had just been written stalled the processor. | Processor time of `assess` and `has_stepped` | 0.72 | 0.58 |
| One loop over all branch ends for the injections | Processor time | 0.70 | 0.61 |
| The room for bends and the search for frames run beside the statuses | Their serial time | 0.55 | Under 0.05 |
| The areas' frequencies are heard and measured on the team | Not measured apart. They were 0.55 ms on one thread, after the last state. | | |
| Links are ranked in their batches, and conflicts examined beside the division | The solve stage, four runs each | 3.94 to 4.22 | 3.97 to 4.14, which is within the noise |


## Together

These runs are of `checks_bench storm --live --from 2.9 --seconds 3 --threads 6`, which takes in the start of each attack. The seeds were new, and the machine had no other work. Four runs went at once, two of each version, on eight cores each. The later version also has the changes to [the solves](repeated-solves.md) and to the disputes and convictions.

| Seed | Median from close to proposal, ms | 90th percentile | Worst | Processor time, with the helpers' spinning |
|---|---|---|---|---|
| 21, before | 10.4, 10.5 | 12.4, 13.0 | 16.6, 18.3 | 47, 47 |
| 21, after | 7.3, 7.4 | 8.9, 8.8 | 14.7, 13.7 | 39, 40 |
| 22, before | 11.5, 11.5 | 13.5, 13.3 | 15.7, 17.1 | 49, 51 |
| 22, after | 8.2, 8.3 | 9.6, 9.9 | 12.4, 11.9 | 42, 42 |
| 23, before | 10.7, 10.8 | 15.5, 15.4 | 24.5, 25.3 | 49, 49 |
| 23, after | 7.3, 7.4 | 9.5, 9.6 | 16.9, 18.8 | 39, 41 |

The serial time, by Amdahl's law, fell from between 3.0 and 3.5 ms to between 0.9 and 1.3. That understates both, as spinning counts as work. So the median meets the aim here, and seed 23's worst timestamp misses it. A live check is slower than these, as it shares the machine with the other nodes.

## What failed, and wrong guesses

- **Searches without branches.** Writing each neighbour down and keeping it only if new took the search for frames from 0.48 to 0.27 ms, but gained nothing in the sides' search for plots (0.13 ms both ways).
- **Huge pages for the whole heap** (`glibc.malloc.hugetlb=1`) seemed to gain a tenth in one run. In alternate runs they gave 14.9 and 16.4 ms against 15.3 twice.
- **The witnesses' second round** looked dear in the code. It didn't run once in 480 timestamps of four storms.
- **`solves` hides a solve.** It counts the rounds of the residual test. On two seeds of four, a step that looks like a short circuit cost one more solve at nearly every timestamp for the 2 s that followed the bend's start.
- **Instructions hardly fell.** These changes and the solver's took the storm from 15,970 to 15,050 a bus. The gain is in waiting, so it saves few cores.

## What stands in the way

- **The sides have 1.2 to 1.9 ms of serial work**, which is most of what is left. It is fifteen steps of 0.03 to 0.2 ms each. The largest joins 11,000 links in order of fit, and each join depends on those before it.
- **The worst timestamps are solves.** In the first 0.17 s of a bend, two seeds spent 19 of 52 ms of processor time in the solver's three kernels, and no rule of the judging half had over 0.1 ms of serial time. See [repeated solves](repeated-solves.md).
- **Branches are still set in many places.** The rules before the first solve read each other's verdicts, so one function for each branch would change answers. Together those rules take under 0.1 ms.
