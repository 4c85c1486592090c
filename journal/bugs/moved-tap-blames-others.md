# A moved tap got honest stations excluded

Known from `checks_bench tap-moves`. On one grid in eight, sound transformers were put in doubt, then honest stations went, and a dozen buses were dark.

## Cause

A tap's score is the residuals' pull on it, over what the solve would leave of a move. That was worked out once, with the case's flows. But a move of 1.25% on a transformer of 0.0002 pu
drives tens of pu round its loops, and the rows there get variances to match. The scores were then far off: in one trace two sound transformers had 3,872 and 3,820, and the moved one wasn't blamed until the next round.

## Fix

The 24 best are scored again with the covariance of the solve in hand.

| Five taps move, on 1,000 buses | Unusable: before, after | Honest channels excluded | Buses lost |
|---|---|---|---|
| Seeds 1 to 8 | 6, 0 of 48 | 11.2, 3.5 | 1.7, 0 |
| Seeds 101 to 160 | 24, 12 of 360 | 12.5, 6.2 | 2.0, 0 |
| Seeds 301 to 360, which had no part in it | 28, 4 of 360 | 12.5, 4.9 | 1.8, 0 |

`test_estimates_stay_usable_while_taps_move` was the expected failure. The known issue stays, with other seeds.

The sharper score then named two sound transformers of ACTIVSg2000 in 7 of about 170 draws of errors at the standard's limit, which we saw just after it had gone in. A tap's score now allows for the errors that
a station's channels share, as a single row's does. None of 1,500 draws names a tap. `Instruments.ErrorsThatStationsShareAreNoMovedTap` has two of the draws that did.

## What failed

| Idea | Why not |
|---|---|
| Correct the score by the transformer's own rows alone | 24 unusable became 32. The other rows of the loop count as much. |
| Test the taps even if no single row is near failing | It named none of the 7 moves in 88 that `fault_sweep` misses. |

Those 7 leave no bus wrong, as a published sigma allows for a tap that moved unseen.

## Islandings

Where 25 to 37 branches of 1,000 buses open at once, their currents are over 1% of all channels. They show the branches open, but are in no equation, and the grade counts them as left out.
In the five such seeds of eight, every channel named is a current of a branch that is open or in doubt, and at most half a bus is lost needlessly. No estimate could pass that grade, and we left it as it is.
