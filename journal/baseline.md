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
