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
on ACTIVSg10k ([long runs](release-0.2-figures.md#long-runs)). Before it, a store's heap never shrank: 266 to 416 MB in one such run, and 544
to 648 in another. The tag stays on `a49a8d7`, since moving it to the newest code would leave nothing to measure against.

## Against `814986e`

Each row is one run, which alternated with one of the baseline. The baseline's lab runs lasted 60 s, with their fault halfway too. The long runs, field links and the full feed have not been timed on an idle machine since.

| `build/age_bench` with | Median | p99 | p99.9 | Worst | Acknowledgement p99 | Node cores | Baseline: median, p99.9; acknowledgement p99; cores |
|---|---|---|---|---|---|---|---|
| `--seconds 600 --seed 1` | 24.9 | 26.4 | 28.0 | 35.9 | 73 | 10.1 | 35.3, 64.0; 86; 10.8 |
| `--seconds 600 --seed 2`, and four nodes killed | 25.1 | 26.6 | 28.4 | 43.4 | 74 | 9.4 * | 34.4, 61.9; 90; 9.5 * |
| `--seconds 600 --seed 3`, and four frozen for 10 s | 24.8 | 26.2 | 27.3 | 52.7 | 74 | 10.1 | 35.3, 70.7; 86; 10.8 |
| `--seconds 30 --links field` | 84.2 | 86.4 | 87.4 | 88.3 | 74 | 11.0 | 93.1, 101.9; 85; 12.2 |
| `--seconds 30 --full-feed` | 26.8 | 28.3 | 30.3 | 31.8 | 79 | 11.0 | 39.1, 79.4; 90; 12.1 |
| The command below | 27.7 | 31.9 | 35.7 | 50.4 | 80 | 12.1 * | 38.3, 130.7; 92; 12.1 * |

The four nodes are those of one machine, struck together: `--kill NODE@300` or `--freeze NODE@300+10` for each node named below. \* Without the killed nodes' cores.

```sh
build/age_bench --seconds 30 --check-archive --scenario silent-and-late \
  --kill estimator-2@6 --kill store-1@12 --kill concentrator-7@18 --kill gateway-1@24
```

- **Real-time threads.** The nodes had the [priorities](../docs/architecture.md#threads) that they ask for, and so had the simulated stations and the subscribers; the baseline's have only a niceness. On another guest, one pair of 20-second runs had a median of 26.6 and a p99.9 of 33.6 with them, and 29.4 and 41.5 under `chrt -b 0`, which turns all priorities off. They cost 0.7 cores there.
- **A busy machine.** On that other guest, in six short runs with lab links, the nodes took 12.0 to 13.3 cores. With field links for 600 s, beside a compiler and a browser, it had a median of 85.6, a p99.9 of 92.3, no skip, and 13.5 cores.

## Against `1e65935`

Alternately, 10 s each, seeds 1 to 3. The newer commit had medians of 29.0 to 29.3 and took 15.3 to 15.6 cores. [Overload](overload.md) has what came of the runs on 16 cores.

| Baseline | Median | Worst | Acknowledgement p99 | Cores | Skipped, unusable, of 600 |
|---|---|---|---|---|---|
| Calm | 38.1, 36.4, 35.6 | 79.4, 49.3, 73.1 | 91, 89, 92 | 12.2, 11.4, 11.5 | None |
| 16 cores, seed 1 | Not done in 50 s | | | | |
| 16 cores, seed 2 | Infinite | Infinite | 656 | 10.7 | 535, 50 |
| 16 cores, seed 3 | 226.8 | Infinite | 512 | 11.0 | 233, 2 |

In calm the newer commit's median is 7 to 9 ms lower, for 3.5 to 3.9 more cores.

A host short of cores was meant to do no worse than at the baseline. **That is not shown, and looks missed:** on 16 cores the baseline finished two runs, in 45 s each, and `1e65935` none within 50 s. Both finished runs are void, as the stations, which share those cores, sent over 12% of their frames late. The first try, on 12 cores with a limit of 55 s, was too harsh to tell `4407d2c` from `d295cbc`. A better test would hold only the nodes to few cores, and wait longer.

## Attacks at `d295cbc`

The [columns](../docs/develop/benchmarks.md#attacks) are `attack_bench`'s. The table predates the test of injections, which changes the rows of the bends.

At 11,000 buses with 150 subscribers, on a shared 32-core AMD EPYC guest, with `--seconds 2 --recovery 5.5`. The short scenarios ran in
alphabetical order on four clusters, whose fresh seeds were 1339676718, 2278583143, 3394395442 and 1609486317. backfill ran for 120 s with
`--recovery 30` (2892785576), and slow-bend for 60 s (3704441885).

| Scenario | Wrong buses: anchored / checked / unchecked / contested | Outside bound | Unobservable (needlessly) | Bad channels kept | Honest excluded + flagged | Alarm, ms | Age: median, worst, ms | Skipped, unusable |
|---|---|---|---|---|---|---|---|---|
| all-unsigned-forged | 0 / 0 / 0 / 86 | 0 | 6412 (17) | 0 of 23334 | 0 + 323 | 43 | 42, 54 | 0, 0 |
| backfill | 0 / 0 / 0 / 0 | 0 | 313 (0.0015) | 0 of 0 | 0 + 0 | none | 29, 42 | 0, 0 |
| bad-clocks | 0 / 0 / 0 / 0 | 0 | 12 (4.8) | 2.6 of 100 | 19 + 0.36 | 36 | 30, 37 | 0, 0 |
| bad-sensors | 0 / 0 / 0 / 0 | 0 | 4 (4) | 26 of 92 | 21 + 1.6 | 47 | 35, 50 | 0, 0 |
| bad-signatures | 0 / 0 / 0 / 0 | 0 | 54 (0) | 0 of 805 | 0.17 + 1633 | 35 | 31, 35 | 0, 0 |
| bent-concentrator | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0 + 1240 | 38 | 31, 45 | 0, 0 |
| blame | 0 / 0 / 3.5 / 38 | 0 | 9.2 (2.4) | 20 of 303 | 16 + 73 | 39 | 35, 44 | 0, 0 |
| fault | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0 + 0 | 28 | 30, 32 | 0, 0 |
| flapping-links | 0 / 0 / 0 / 0 | 0 | 19 (0.14) | 0 of 0 | 0 + 0 | none | 30, 36 | 0, 0 |
| forged-breakers | 0 / 0 / 0 / 0 | 0 | 0 (0) | 472 of 478 | 0 + 0 | 27 | 27, 33 | 0, 0 |
| generator-trip | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0 + 0 | none | 26, 29 | 0, 0 |
| hidden-bend | 0 / 0 / 2 / 452 | 0 | 0.12 (0) | 40 of 2233 | 0 + 0 | 29 | 28, 33 | 0, 0 |
| imperfect-model | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0 + 0 | 26 | 27, 33 | 0, 0 |
| island | 0 / 0 / 2 / 0 | 0 | 10 (0) | 0 of 0 | 53 + 30 | 40 | 30, 40 | 0, 0 |
| line-trip | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 1 + 1 | 34 | 28, 34 | 0, 0 |
| lost-links | 0 / 0 / 0 / 0 | 0 | 291 (0) | 0 of 0 | 0 + 0 | none | 29, 32 | 0, 0 |
| replay | 0 / 0 / 0 / 0 | 0 | 125 (0) | 0 of 484 | 0 + 0 | 30 | 30, 34 | 0, 0 |
| replay-old-stamps | 0 / 0 / 0 / 0 | 0 | 187 (0) | 0 of 0 | 0 + 0 | none | 28, 32 | 0, 0 |
| scrambled | 0 / 0 / 0 / 1.4 | 0 | 206 (1.2) | 13 of 2444 | 2 + 56 | 46 | 39, 48 | 0, 0 |
| shifted-clocks | 0 / 0 / 0 / 0 | 0 | 212 (0) | 0 of 2497 | 0 + 0 | 31 | 30, 34 | 0, 0 |
| signature-flood | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0 + 790 | none | 29, 35 | 0, 0 |
| silent-and-late | 0 / 0 / 0 / 0 | 0 | 455 (3) | 0 of 0 | 0 + 0 | none | 33, 41 | 0, 0 |
| slow-bend | 0 / 292 / 164 / 0 | 0 | 0.063 (0.00028) | 2552 of 2552 | 0 + 0 | 15948 | 28, 39 | 0, 0 |
| smooth-bend | 0 / 0 / 3.3 / 73 | 0 | 593 (14) | 19 of 2847 | 17 + 315 | 49 | 42, 60 | 0, 0 |
| tap-moves | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 6.2 + 13 | 32 | 30, 37 | 0, 0 |
| treacherous-concentrator | 0 / 0 / 0 / 0 | 0 | 0 (0) | 0 of 0 | 0.27 + 1062 | 35 | 34, 39 | 0, 0 |
| unreported-trips | 0 / 0 / 0 / 0 | 0 | 1 (0) | 0 of 0 | 2.1 + 3.1 | 27 | 27, 30 | 0, 0 |

No target was missed, here or in a second run of the short scenarios on four other seeds.

Plain removal of the largest residual on the same seeds, where it left a bus wrong or took over ten solves:

| Scenario | Solves | Wrong buses | Bad channels kept | Honest excluded |
|---|---|---|---|---|
| all-unsigned-forged | 2115 | 10920 | 23312 of 23335 | 2082 |
| bad-clocks | 44 | 0 | 83 of 126 | 0 |
| bad-sensors | 54 | 0 | 40 of 93 | 0 |
| bent-concentrator | 162 | 99 | 0 of 0 | 149 |
| blame | 23 | 48 | 291 of 303 | 7 |
| hidden-bend | 1 | 462 | 2233 of 2233 | 0 |
| island | 308 | 147 | 0 of 0 | 258 |
| line-trip | 12 | 0 | 0 of 0 | 8 |
| replay | 172 | 141 | 363 of 484 | 33 |
| scrambled | 1242 | 54 | 1259 of 2444 | 27 |
| shifted-clocks | 725 | 37 | 1787 of 2497 | 10 |
| slow-bend | 1 | 594 | 2552 of 2552 | 0 |
| smooth-bend | 410 | 953 | 2724 of 2847 | 204 |
| tap-moves | 6 | 3 | 0 of 0 | 5 |
| treacherous-concentrator | 95 | 242 | 0 of 0 | 77 |
| unreported-trips | 10 | 6 | 0 of 0 | 9 |
