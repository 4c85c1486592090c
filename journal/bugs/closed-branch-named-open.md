# A closed branch was named open after a generator's trip

The manual admitted it, and a model testing the estimate showed it in 2 of 60 trips. Over four grids it was 12 branches in 448.

A generator's trip can bring a flow of up to 0.16 pu to within the noise of nothing. A closed line that carries nothing reads just like an open one, and its ends have the same voltages. We had called it open because a flow doesn't fall to nothing by chance.

Such a branch now stays `branch open` only if the solve shows its ends to differ, or another has opened nearby. Otherwise it is in doubt. None of the 448 is named open now.

We first meant to excuse it when a larger flow had stepped elsewhere, but on a large grid one always has. A line that lacks its charging at the metered end is no proof either: one of the 12 was fed all of it from the other end.
Without the exception for other openings, an island's edge was put in doubt.

The cost is that some real trips are named only as in doubt, and lose the zero injections at their ends. `test_a_generators_trip_gets_no_closed_branch_named_open` fails without the fix.
