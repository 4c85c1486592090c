# `commission` passed a wrong ratio on a current that nothing checks

Known from its own sweep: of 369 faults it missed 11 and misnamed one.

| Cause | Fix |
|---|---|
| A current with no redundancy leaves no residual. Only one that mirrored the case was named. | It is also named, with no remedy, if it is over 2.5 times the case's or under a quarter, by 0.1 pu or more, and no current beside it bears that out. |
| A current five times too large fitted its neighbour's branch, and was called exchanged and then turned. | An exchange that leaves one of its two wrong is reported as undecided. |

`Wiring.NoWrongRatioIsMissedOrMisnamed` was the expected failure. On three grids of 150 buses, two of them new, 1 of 1,198 ratios of 5 or a fifth is missed, and none is misnamed.

We also tried naming any such current that is 25° from the case's. That named a sound one in the first test, so a turn still passes, and stays a known issue: 15 of 1,797 turns and dead sensors were missed there, and one misnamed.
A load with that power factor gives the very same readings.

The cost: with each load anywhere from 30 to 150% of the case's, 12 of about 40,000 sound channels on five grids were named as undecided.
