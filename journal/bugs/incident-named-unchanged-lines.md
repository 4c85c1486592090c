# An incident named 300 unchanged lines

It was seen once, after three estimators of each cell had restarted. Two searches didn't reproduce it.

| Search | Result |
|---|---|
| The seeded cluster's storms and drills, in which no estimate may name a branch | None in about 1,700 seeds. At first a tenth of the seeds failed, but only for the tap that the storm itself moves. |
| Estimators that restart at random on generated grids of 200 buses, in a swing and with flapping links | In 27 of 2,999 seeds an incident named an unchanged line, and never more than two. One more seed had no power flow. |

**Cause.** Until the stores have answered, an estimator that has started doubts every unmetered branch with a silent breaker. The second search left that out, as its estimators had no shared memory. With three of five so, and 15% of the stations of 2,000 buses silent, a model incident named 174 lines and zero injections. The first sighting left no record, so this is its likely cause and no more.

**Fix.** The estimate's doubt is right, but it says nothing against the model. A doubt of a branch that only silent stations watch now keeps an incident going, and begins none.

**The one or two lines.** In 24 of the 27 seeds the line carried under 0.02 pu. It then reads just as an open one does, so it is rightly in doubt. In the other three, the detector of short circuits took a swing for a fault. Its low threshold is for a draw that comes at once, but it compared with a sighting of up to 2 s before. That threshold now applies only between sightings at most 0.25 s apart.

**Tests.** `IncidentKinds.SilentStationsAreOnlyLostLinksToEstimatorsThatHaveRestarted`, and seeds 1363, 2151 and 2526 of `NoneNamesALoadedLineThroughRestartsAndLostLinks`.
