# The baseline

Later versions are measured against commit `a49a8d7`: the first that was seen to carry 192,000 frames a second for ten minutes with every promise kept. It is not quite the baseline that was wanted, which would have skipped nothing. **Its ten-minute run skipped 339 timestamps, and 58 more were unusable, all in the first minute.**

All runs are `age_bench` with 150 subscribers on an idle 32-core AMD EPYC guest. Times are in milliseconds.

## Getting there

Runs of 8 to 15 s:

| Commit | Buses | Age: median, p99 | Node cores |
|---|---|---|---|
| `f58c78d` | 2,500 | 30.7, 35.8 | 5.1 |
| `f58c78d` | 5,500 | 41, 57 | 10.3 |
| `f58c78d` | 11,000 | Collapsed, and never recovered | |
| `c21b622` | 5,500 | 35, 57 | 7.7 |
| `c21b622` | 8,000 | 34, 48 | 10.2 |
| `c21b622` | 11,000 | Not done in 32 s | |
| `a49a8d7` | 5,500 | 31.2, 42.3 | 6.0 |
| `a49a8d7` | 11,000 | 42.4, infinite | 13.6 |

The collapse fed itself: late acknowledgements caused resends, which multiplied the traffic by two to four. See [the acknowledged link](acknowledged-link.md) and [the host](host-and-links.md).

## The baseline's ten minutes

Median age 34.8; acknowledgement p99 120; 11.0 cores.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Skipped | 339 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Delivered later than 50 ms | 1,890 | 99 | 15 | 7 | 5 | 9 | 7 | 13 | 10 | 15 |

The guest had just been started. Its processors waited 290 s for the host's during this run, and 147 s during the 85 s of runs before it, which also skipped. In the four jobs after it they waited under 14 s each, and nothing was skipped. One guess is that the host had to supply each page of memory and disk as it was first touched. That wasn't tested.

## Against `66be2eb`

Alternately, 30 s each, at 11,000 buses. Nothing was skipped or unusable, although this guest was newly started too; it waited at most 19 s a run for the host.

| Seed | Baseline: median, p99, p99.9; cores | `66be2eb` |
|---|---|---|
| 1 | 37.3, 48.6, 59.4; 11.6 | 35.7, 45.0, 52.8; 11.1 |
| 2 | 35.1, 46.5, 71.6; 10.8 | 35.2, 43.9, 58.3; 11.0 |
| 3 | 34.8, 44.3, 58.9; 10.6 | 35.1, 44.4, 52.6; 10.9 |

The medians and cores are the same, so the features in between cost nothing that shows. The p99.9 was lower in each pair, but over 1,800 timestamps it is only the second-worst one.

`66be2eb` then ran for ten minutes with no skip, a median of 35.2 and a p99.9 of 60.5. That doesn't show that the baseline's bad first minute is cured, because this host was not contended.

## The first commit that did all that a baseline should

`efc0c5d` held 192,000 frames/s for ten minutes with no skip, flat memory and every acknowledged frame exported once, and did the same
on ACTIVSg10k ([long runs](../docs/stores.md#long-runs)). Before it, a store's heap never shrank: 266 to 416 MB in one such run, and 544
to 648 in another. The tag stays on `a49a8d7`, since moving it to the newest code would leave nothing to measure against.
