# Events that were false, too sure or untold

**Found by** the project's own list of known issues, and a model that wrote tests for it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An unseen split was a `confirmed` loss of 123 MW. | A machine's answer was recognised only beside a branch that was seen open. | Where a branch has come into doubt or closed, a loss must have turned its own bus further than the buses around that branch. | `test_an_unseen_split_is_not_told_as_a_loss`, `test_a_plants_answer_to_an_unseen_trip_and_reclosing_is_no_loss` |
| An island's rejoining raised six `confirmed` losses. A model testing replay saw this. | Angles leap by any amount then, and only opened branches counted as something to make up for. | Closed ones count too, so only a whole unit's loss is told at that moment. | `test_a_plant_that_a_rejoining_island_relieves_has_lost_nothing` |
| A doubted branch's trip was untold. | Any step of an injection nearby was taken for a loss. | It is told if its ends leapt further apart than the flows around it explain, and no loss was found. | `test_the_trip_of_an_unmetered_branch_is_told` |
| So was that of a branch that no estimate doubts. | Nothing looked for it. | Its ends seem to trade just the flow that the model gives it. The opposite step ends the event. | `Trips.OneThatNoEstimateDoubts…` |
| A unit's second trip was untold. | It was taken for an edge of an oscillation. | It is held for 7 s, and told if it lasts. | `test_a_units_second_trip_is_told` |
| 13 Hz was told as 2 Hz. | Means over a fifteenth of a second fold it down. | The last 3 s of single estimates are kept, and searched for a faster tone that makes the slow one. | `test_a_fast_oscillation_…` |
| 2.9 Hz was 14% too small among gaps. | The correction assumed whole ticks and no bridged gaps. | A unit wave is put through the same means and gaps. | `Oscillations.AFastOneHasItsSizeDespiteGaps` |
| `bus` named one source of several that fit. | Only the text hedged. | It is left out, and the rivals are listed. | `Oscillations.NoBusIsGiven…` |
| A loss's size had no error. | | `mw_error` | `test_the_size_of_a_loss_is_within_its_stated_error` |

**How it was checked.** ANDES couldn't be installed, so its grades were not run again. In their place a throwaway simulator of classical machines made 109 cases on the IEEE 57 and 118 bus grids, each graded with all stations and thinly measured. No count of right answers fell. One more line trip was right, and three false or misplaced losses went. The shipped scenarios on two seeds, and 400 s each of repeated generator and line trips, gave the same events before and after. The grader now reads an oscillation's first source from `buses`, which is what `bus` used to be.

**The error's figures.** It is 5% of the size, or 50% if a machine runs on in the same place, plus the injection's stray and the correction for sagging loads. That held the truth in 36 of 37 losses with all stations, and 22 of 28 thin ones. All seven misses were in places of more than two buses, so there it now reaches to the largest plant or load. It then held in 37 of 37 and 27 of 27, which are not fresh figures. It is often far wider than the true error.

**What failed.** The first fix of the split did nothing. A step is judged again in each later window, and once the window's first part held the onset, the branch no longer counted as newly doubted.

**Cost.** Eight bytes a branch for each estimate of the last 3.2 s. In the storm on 2,000 buses the detectors took 0.019 of a core against 0.018, in one run side by side. Stored events have more fields at their end, which release 0.4 passes over.

**Still wrong.** In thinly measured cases a loss "at or near" a bus was often at another bus of its group, and one small oscillation of 13 had a wrong source with no rivals.
