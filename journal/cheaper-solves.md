# Making the solves and their tests cheaper

## The problem

A storm's check was to take half of release 0.3's time. It waits for memory, so we counted the passes over the grid first. In 174 timestamps of six storms at 11,000 buses:

| Extra work | Timestamps |
|---|---|
| A second round of the residual test | 11 |
| A held tap, which costs two solves | 82 |
| A solve after the tests on injections and branches | 37 |
| A fit of a bend, 29 of them finding nothing in one storm | 34 |

Each also asked for about 50 covariances outside the factor's pattern, at a walk to the root each.

## Changes

Builds shared one crowded core, so only the ratios count. They are single runs, and differences under about 5% are noise.

| Change | Gain | Same digest |
|---|---|---|
| Packed circles, and no residuals for the signed solve without its disputed rows | 19% of the anchor stage | Yes |
| Weights are worked out again only round the rows that changed, and the solver is told which. With prefetching, and no links between sides in calm unless a step has jumped. | 3% of the solve stage and 13% of the test stage in the storm. Nothing measurable in calm. | Yes |
| One search of a plot's fringe in place of two, with a plain queue; no tap held for a turn under 0.007 pu near a plot | 3% of a storm's check | No |
| Every branch is in the pattern; no such hold unless a row is suspect | 40% of the test stage in calm and 12% in the storm. 15% of the whole check on case9241pegase. | No |

The small turns were 0.003 to 0.006 pu, lasted for seconds, and seldom led to a suspect. Ignoring them always was wrong: two swapped signed currents then got seven other stations blamed, where three are allowed.

## What failed

- We guessed that bends were fitted again and again because retrials released their stations. Holding those changed no count. It was one standing group of excesses with no bend.
- Half is not reached. The largest function, the selected inverse, is now 8% of a check, and no other is over 4%.
- Hearing the sides at one timestamp in four was not built. It saved 12% in a prototype, but a forgery's end is found by the sides at every timestamp.
