# The trip of a load that is small in the case was forgotten

**Found by** a model testing the core.

**How it showed.** A load of 0.2 or 1.5 MW in the case drew 60 MW, and its line tripped. Estimates named that. After one `tap` elsewhere the dead bus was `unchecked` at 1.01 pu for good. So it was in a restarted estimator's turns, and in corrections.

| The line | Cause | Fix |
|---|---|---|
| Has a meter | A new solver took the others' word for a line that is idle in the case only if it led to a generator. | It does so for any bus that isn't a zero injection. It doubts the line and doesn't call the bus dead, as the others may only have doubted it. |
| Has none, and hangs on a zero injection whose other lines have | Only the solvers that saw the flow fall knew of it. | `DoubtMemory` keeps what estimates doubt. A solver that hasn't judged that line since it started, or last paused for 6 s, takes its word while the meters leave the line nothing. |

Why the first one hid: on a grid of under 64 buses the grid's own side counts as a pocket with a generator, and every test had such a grid.

**Considered.** Keeping the second in `BranchMemory`. An unmetered branch stays there until the operator switches it, so every passing doubt would have been for good.

**Tests.** `test_the_trip_of_a_load_that_is_small_in_the_case_outlasts_a_change_of_model` and `ALoadThatIsIdleInTheCaseStaysOutForASolverThatDidNotSeeItTrip`.

**What is left.** The second isn't kept on disk or handed to another cell, and covers only that rule.

**Cost.** A line that reads as nothing, and is in doubt for any reason at a change of model, can stay in doubt until it carries a flow or is switched.

## Both fixes first kept live buses out for good

**Found by** a model testing the fixes. A light load's spur is doubted while a line beside it is open. After a change of model every solver took that doubt over, and it outlasted the reclosing.
We had seen that risk, and took it for rare. A doubt is now left alone if another branch has tripped there: `test_a_doubt_that_came_from_a_neighbours_trip_ends_with_it`.
A station's silence through the reclosing did the same, as solvers then counted as not having watched. Only their own pause counts now.
A third model then had the reclosing fall in such a pause. So the memory itself now notes whether a doubt began beside an open branch, which we should have done first.
The first bug is left where such a spur trips together with a neighbour.

The same model found that a second without one of the currents beside the unmetered line ended the doubt for good. What the meters' sum showed now stands while there is none, unless the solve shows a flow. [Its own entry](gap-beside-an-unmetered-trip.md) names the test.

The third model also kept a metered spur out, beside lines that are idle in the case. That now goes by the memory's note too: `ADoubtBesideAnotherBranchsTripIsNotTakenOver`.
A standing plant's line sticks in the same way, and did before. That is left, as its trip matters more: `test_a_standing_plants_line_is_not_doubted_for_good`.
And while a current beside a reclosed unmetered line is out, its bus lacked a value in 8 and 20% of estimates.
