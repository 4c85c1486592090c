# An incident named 300 unchanged lines

It was seen once, after three estimators of each cell had restarted, and has never been reproduced.

| Search | Result |
|---|---|
| The seeded cluster's storms and drills, in which no estimate may name a branch | None in about 1,700 seeds. At first a tenth of the seeds failed, but only for the tap that the storm itself moves. |
| Estimators that restart at random on generated grids of 200 buses, in a swing and with flapping links | In 27 of 2,999 seeds an incident named an unchanged line, and never more than two. One more seed had no power flow. |

The first form of the second test allowed no line at all, and failed at seed 133. A line whose flow comes to nothing reads as an open one does, so it is rightly in doubt, and the test now allows a line that carried under 0.02 pu. That covers 24 of the 27. In seeds 1363, 2151 and 2526 one line that carried more was in doubt, which hasn't been traced. The test runs 20 seeds.
