# A bend that had just begun left too many buses trusted

Found by a model comparing the tests with the promises: among loads unlike the case's, 3.2% of the moved buses stayed trusted, against a promise of 2%.

They are at the fringe, where the fit can't tell the bend from none, so the [prior odds](../injection-limits.md) decide. Those had been set to spare honest stations. They now start at 150 to 1 in place of 20 to 1, and reach two branches further.
That is a new balance, and no new evidence. `bend_bench --seed 911 --at 26 slow-bend`, with scattered loads beneath, chose among four settings:

| Grid, seeds | Still trusted: before, after | Honest channels named | Unusable |
|---|---|---|---|
| Generated 1,500, 30 | 1.1%, 0.7% | 0.054%, 0.148% | 1, 3 |
| Generated 3,000, 16 | 3.1%, 0.8% | 0.009%, 0.051% | 0, 0 |
| ACTIVSg2000, 16 | 0.5%, 0.1% | 0.015%, 0.091% | 0, 0 |
| case9241pegase, 6 | 1.0%, 0.6% | 0.026%, 0.065% | 0, 0 |
| ACTIVSg10k, 5 | 0.0%, 0.0% | 0.008%, 0.030% | 0, 0 |

Odds of 55 to 1 left 2.7% on the second grid. Single seeds still leave up to 4%. No setting changed `bend_bench --seed 501 --seeds 2 --at 28 --buses 1500 slow-bend`, whose 6% stay a known issue.

`Injections.GiveAwayABendThatHasOnlyJustBegunAmongLoadsUnlikeTheCases` now asks for the 2%, and fails without this.
