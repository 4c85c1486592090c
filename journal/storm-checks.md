# A storm's checks, once more

## The problem

At 11,000 buses the storm's tail is set by the checks at a bend's onset, and checks take 4.5 of the nodes' 14 cores. We wanted to cut both by much. **We got 5% of a check's processor time, and 8% at the onset.**

## What the profiles showed

- A replica now solves one timestamp in five, so we used `checks_bench storm --every 5`. On twelve seeds a steady check then takes 2.4 full solves, from 1.05 to 5.6 by seed. At the onset it takes up to nine.
- The steady repeats have three causes: a signed channel that is disputed anew at each timestamp, a tap that is held for nothing, and a branch that liars make look open.
- But a repeat costs only about 2.5 ms, and the rest of a check over 20. Outside the solver, no line of source takes 1%. The sides take 17%, factoring and inverting 11%, and observability 6%.
- Threads gain little. One, two, three, four and six gave median wall times of 24, 20, 17, 15 and 14 ms, for 30, 37, 42, 46 and 52 ms of processor time. Those are medians of three runs on a crowded machine.

## Each change by itself

Builds shared one core, on twelve seeds. The figures are shares of a check's processor time. Under 0.5% is noise in the first column, and under 2% in the second, which has only 36 checks.

| Change | The 3 or 4 s from the onset | Its first 0.25 s |
|---|---|---|
| Idle branches are found through a short table | 1.3% | With the next, 1.7% and 0.3% in two runs |
| A branch that only accused currents show open is doubted before the first solve | 1.1%, and 8% on one seed | |
| A suspect tap is scored from the covariances round it | 0 | 2.3% |
| Links are ranked by the threads that make them, and conflicts listed once | 0.2% | With the next three, 4.8% |
| Marked rows are found by bit masks | 1.6% | |
| Searches fetch their tables first | 1.4% | |
| No look-ups in the model's wide tables, and no hash map in the quarantine | 0.8% | |
| One residual test where a plot gets taps held | 0.2% | 1% |
| What rests on flagged rows is worked out beside the witnesses. This is for wall time, which we didn't measure alone. | 0.3% | 0 |
| **All** | **36.8 to 35.0 ms**, on fresh seeds | **45.9 to 42.2 ms** |

The digests of every scenario at 1,000 buses, two storms at 11,000 and one on case2383wp stayed the same. So did every grade of 24 more storms. The second change could alter an answer, and is left out of older revisions.
Instructions at 1,500 buses didn't fall: 14,205 a bus before, and 14,185 after. The gains are in waiting for memory and in mispredicted branches.

## On a running cluster

`age_bench --scenario storm --seconds 10 --seed 71` ran three times for each row, in turn, on a quiet 32-core machine. No timestamp was skipped or unusable.

| | Median age, ms | Worst of 600, ms | Estimators' cores |
|---|---|---|---|
| Before, b150228a | 44.6, 44.2, 46.7 | 73, 78, 130 | 6.98, 6.88, 7.31 |
| After, d9d8b29e | 43.0, 43.4, 41.8 | 85, 72, 80 | 6.75, 6.77, 6.55 |
| The same on four solver threads in place of six | 44.2, 44.5, 44.7 | 82, 81, 78 | 6.20, 6.39, 6.52 |

No gain in the tail is shown. Four threads save about 0.4 cores and cost 1.5 ms, so we stayed at six.

On 62 machines, 6 of a storm's 3,600 estimates lacked values for too many buses. That storm's median estimate already lacked 37 of the 49 that are allowed. Four of the six excluded 1 to 25 honest channels, where the median is none,
and the other two lacked 4 and 7 stations. We only read the grades, and didn't trace the exclusions or the steady loss.

## What failed

| Tried | Result |
|---|---|
| Holding no taps near a plot until no row fails | It saved 1%, but 2 of 1,440 estimates became unusable. |
| [Repeats that stay local](../experiments/local-repeats) | 1%, and 4% at the onset |
| Finding idle branches among the small currents, or by a bound on their score | Too many passed either filter. |
| Settling zero injections without branching | Nothing |

We didn't build a memory of disputed signed channels. It would save a round in a third of the storms, but history would then take a signed reading out of the full solve.
