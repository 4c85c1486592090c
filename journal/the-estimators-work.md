# The estimators' work in the storm

## The problem

In the storm at 11,000 buses the estimators took 7.6 to 8.9 cores, against a target of 5. The earlier changes had [saved waiting more than work](checks-side-by-side.md). This entry looks for the work. **It found 5%, and the target is still missed by 1.8 cores.**

All figures are from one guest with 32 AMD EPYC threads, whose speed varies by more between two runs than any change here gains. So we compared in two ways.

- **In the whole storm, each of the five estimators ran another variant.** They have equal work, so one run of `age_bench` gives five paired figures. We read each thread's processor time over 10 or 12 s with all attacks under way, and multiplied it by five. Two estimators with the same variant differed by up to 0.24 cores.
- **Two programs of `checks_bench storm --live` shared one core under `chrt -f 1`.** Each sleeps before a check, so they take turns, and meet the same machine. That resolves about 2%.

## Where the cores go

This is commit f598d3ca with seed 13, as the mean of two estimators.

| Thread | Cores | Ms a timestamp | What it is |
|---|---|---|---|
| First versions, on six threads | 3.04 | 51 | One check and its packing, and 3% more for twins that weren't needed |
| Prompt corrections | 1.90 | 32 | One check and its packing, on one thread |
| The node's own | 1.78 | 30 | See below |
| Signatures | 0.25 | 4 | |
| The spool of unsaved estimates | 0.14 | 2 | Every estimator writes every version. |
| Late corrections, senders and the rest | 0.08 | 1 | |
| **All** | **7.18** | **120** | |

A first version costs 19 ms more than a correction. In a profile, a tenth of the team's time was spinning and an eighth was the kernel's, though the profiler itself makes sleeping dearer. We take the rest to be data that crosses between cores.

The first shares below are from `checks_bench` with a correction's frames, and the others from a storm with seed 12.

| A check on one thread | Share, % | The node's thread | Share, % |
|---|---|---|---|
| The sides | 15 | Receiving and opening messages | 18 |
| The signed solve and its circles | 11 | Waiting and waking | 14 |
| Statuses, bounds and sigmas | 11 | Sending | 16 |
| Full solves and their weights | 11 | Reading frames, and pairing signed ones | 21 |
| Witnesses and crowds | 9 | Learning from estimates, and recalling | 10 |
| Quarrels, ties and unseen trips | 8 | Turns, votes, saving and the rest | 21 |
| Remembering | 6 | | |
| Open disputes | 5 | | |
| The signed solve without its disputed rows | 4 | | |
| Packing; channels; loose bounds | 4; 3; 3 | | |
| Other tests and flags | 10 | | |

Outside the solver's kernels no function had over 2.3%, and no line over 1.5%. The dearest lines are loads. Ten solvers of 60 MB share the machine with everything else, so each check starts from cold memory.

## What each change gains

None changes an estimate. All 75 digests stayed as they were: the scenarios from a cold start, the same with gaps on two threads, and four runs with `--live`.

| Change | By itself |
|---|---|
| `meridian up` puts an estimator's heap on huge pages, by `glibc.malloc.hugetlb=1`. | 0.28 and 0.09 cores in two storms, mostly on the node's thread, and 0.5 and 0.2 ms of the check and its packing. On one thread a check is 2 and 5% quicker. In a storm's first 10 s that thread has about 1,300 page faults, where it had 2,000 to 15,000. |
| The rules read fewer cold tables. A current whose station has one voltage at its bus needs no search, unseen trips take their currents from the row, and a few lists are flat. | 2% of a check, on both of two seeds. The disputes' flat table, on the node's thread, wasn't measured apart. |
| The signed solve without its disputed rows goes on from the signed solve's own factor. It had a solver of its own, which was first used at an attack's start. | Nothing that we could measure in a steady storm. In an attack's first 0.2 s, observability took 3.2 and 3.6% of the checks in place of 4.3 and 4.8. |

| Together, in one storm with seed 13 | Two estimators without | Three with |
|---|---|---|
| Cores, times five | 7.19, 7.17 | 6.67, 6.91, 6.90 |
| The check and its packing, median, ms | 9.4, 9.2 | 8.8, 8.9, 8.9 |
| From the last concentrator to the check, at worst, ms | 16.5, 13.1 | 5.9, 10.1, 6.5 |

One storm of 40 s with all five changed, and seed 14, had a median age of 35.4 ms and a p99.9 of 48.9. Nothing was skipped, unusable or wrong. The nodes took 13.5 cores and the estimators 6.3, which includes the seconds before the attacks. It had no run of the old program beside it.

**No count holds these gains.** Instructions a bus went from 15,116 to 15,052 in the storm, and from 10,321 to 10,366 in calm. Simulated cache misses at 1,500 buses fell by under 1%. A test only sees that estimators get their huge pages.

## Trades that we didn't take

The storm's p99.9 comes before its cores, so the team stays as it is. These are from one storm with seed 11.

| The team | Cores, times five | The check and its packing: median, 90th percentile, ms |
|---|---|---|
| Six threads, which look for work for up to 100 µs | 7.68 | 10.3, 12.6 |
| Six, for 15 µs | 7.25 | 10.9, 14.2 |
| Four | 7.17 | 11.9, 15.3 |
| Three | 6.84 | 13.0, 16.3 |

## Corrections

They were again to cost only what changed, and **again that wasn't built**. A steady storm has one correction for each timestamp, which is the fewest that the promise allows. One run of 20 s had only 27 other versions. That one correction adds 9% of the stations, signed ones among them, so [the signed solve, every bound and every side change](an-attacks-start.md#corrections). The late stations may lie too, so no test can be left out for them. Where only unsigned frames are late, keeping the signed solve and its enclosure would save 13% of a correction, and nothing in the storm.

## What failed, and wrong guesses

- **We took the corrections' 32 ms for the cost of being preempted**, about seven times each. On cores that no real-time thread uses they were preempted once, and at real-time priority never. They took just as long.
- **Fetching the model's large tables ahead**, at the start of two stages, gained nothing.
- **One profile had 0.44 cores of late corrections**, which looked like waste. It was taken 8 to 14 s after a concentrator's restart, and the next three storms had under 0.1. We didn't find what they corrected.
- **Huge pages for the other threads' heaps too** (`top_pad` of 64 MB) took 80 MB more, for a gain within the noise. Five checks of those estimators had one stage of 6 to 8 ms, perhaps for a page that had to be made.
- **Huge pages for the other roles** were tried in one run. Stores and the gateways' own threads gained 7%, and concentrators 1.5% for 10 MB each. Stores and gateways give memory back after their work, and we had no long run to show that this still holds, so they go without.

## What stands in the way

Two checks at the correction's cost are 3.8 cores, and the node's thread, the signatures and the spool are 2 more. So even a team with no overhead at all would miss 5 cores. To reach them, a check must touch about a third fewer bytes. That takes narrower tables and buses numbered by place in every rule, or a promise that allows fewer corrections.

The slowest checks of a quiet storm are those of a bend's first timestamps, with three to five rounds, and [their solves](repeated-solves.md) are as they were.
