# What a sweep of mixed troubles found

**Found by** the developers, with `tests/replica/mixed_troubles_test.cpp`. Five replicas take turns on a drawn grid with switches and feeders, through frozen channels, restarts, moved taps, splits, trips, gaps and a forgery. CI runs 60 seeds, and 360 were run once.

| How it showed | Cause | Fix |
|---|---|---|
| On seed 56, a `contested` bus was 0.18 pu off with a loose bound of 0.11, in a bend after unreported switching. | Its own station was excluded. Such readings widened only the loose bounds of buses that weren't contested yet. | They widen the others' too. |
| The simulator corrupted its heap on seed 55. | A bend within the limits had no limits for a section that had split off. | Sections get theirs from their equipment. |

No bus left its bound. On three seeds a star point was `checked` and 0.020 to 0.027 pu off, in magnitude alone, in runs that move fixed taps by 2.5%. [Its sigma now covers that](star-point-too-sure.md).

**Cost.** Contested buses beside excluded readings have wider loose bounds and sigmas.

**Still open.** Unsigned stations that all replay the time before a trip leave no reading that shows it. A loose bound that held then would have to reach zero volts for nearly every bus.

## The shares of each status

These are mean counts from `checks_bench --seed 701 --seeds 3 --from 6 --seconds 0.3`, for release 0.4 and then with the fixes up to these.

| Grid | `anchored` in calm | In the storm | `checked` in calm | In the storm | Unusable of 24 in the storm |
|---|---|---|---|---|---|
| 11,000 generated buses | 2,434, 2,434 | 2,078, 2,078 | 5,859, 5,834 | 3,215, 3,210 | 0, 0 |
| 3,000 | 685, 685 | 576, 576 | 1,611, 1,610 | 875, 873 | 0, 0 |
| 300 | 65, 65 | 53, 53 | 164, 163 | 38, 38 | 8, 8 |
| case2383wp | 288, 288 | 241, 241 | 730, 704 | 193, 193 | 3, 3 |
