# Cutting the grid into cells

## The problem

At 82,000 buses one replica delivered 19% of its records: it had to take in and check a whole timestamp, 73 ms of processor time in calm.
A prototype ran the unchanged estimator on sub-models. With a halo of two branches it came within 3.9 sigmas of the global solve and
lost buses; with four, 2.5, and an innocent concentrator was accused in 5 runs of 168; with six, 0.6 and neither. Six costs 30% more
frames. An exact solve through the Schur complement would need about nine crossings under a bend, and a distributed form of every check.

## Where the cut lives

| Option | Trouble |
|---|---|
| In the site, changed by a record of its own | Changes race across a partition, so an archived estimate's rows couldn't be told from its slot |
| **In the model, and so in its hash** | A new cut is a new model, of megabytes |

With the second, an estimate's hash names its rows, and a new cut needs no mechanism beyond staging and activating. A model of one cell
is encoded as before and keeps its hash. A concentrator doesn't read the case, so `init` writes it a derived table of stations' cells.

## No cell id in agreement

A replica is handed a view of the site with five estimators, its concentrators and its sub-models, and a gateway has a learner for each.
So ballots, fences and turns are untouched. A store files an estimate under its sender's cell, which the certificate proves.

## When a change is saved

Three estimators in every cell would let one lost cell stop all switching elsewhere. Any three would say "saved" while most cells
lacked it. So it is three in each cell that can be reached, and in at least half of all. A node that admits changes must hear three
estimators in over half of the cells, or all but two of the stores, and so meets a holder.

## Shards

With station modulo shards, each of 298 concentrators wrote to all 30 shards. Runs of neighbouring regions leave it one or two.

## Choosing among cuts

METIS evens out own buses, but the work includes the halo, which on generated grids follows the long lines. Keeping the best of 24 cuts
by the largest cell with its halo gained less than hoped:

| Largest cell with its halo | Least cut weight | Best of 24 |
|---|---|---|
| 82,000 buses in 17 | 8,829 | 8,611 |
| 11,000 in 4, two seeds | 5,282; 4,720 | 4,923; 4,433 |
| ACTIVSg10k in 3 | 5,019 | 4,947 |
| case9241pegase in 3 | 4,810 | 4,515 |

Giving METIS smaller targets for cells with large halos was not tried.

## What went wrong

- A station whose only part in a cell was a breaker at the far end of a rim branch had no channels there, so it was never named as missing,
  and `replay` took its frames for unsaved. A cell now has only the breakers at its own ends.
- The prototype dropped zero injections that determine nothing, as sigmas otherwise grew 46-fold. Since unused rows no longer count toward the allowance for taps, they
  are kept, and in calm no sigma grows by over 1.9 times. Under a bend or an island single buses still grow 13 to 41-fold; the two that were traced are one that is contested in its cell alone, and one that stays anchored.
- The first guess for how much a cell's sigma may exceed the global one was 1.5 times. Single buses reach 1.9 in calm.
- One generated grid of 162,500 buses had no power flow solution in eight drafts. Above 82,000 the generator makes grids of at most 50,000.

## Against the global estimate

`build/cells_bench [--grid CASE | --buses N] --cells N SCENARIO...` gives the same readings to the cells and to one estimator of the whole
grid, with the scenario's bends, trips and islands moved onto a border. A *departure* is a bus's distance between the two, in the global sigmas.
Each figure is of release 0.2, and the worst of its scenarios, over 12 timestamps (6 at 82,000 buses) of one seed.

| | Generated 11,000 in 4 | ACTIVSg10k in 3 | case9241pegase in 3 | Generated 82,000 in 17 |
|---|---|---|---|---|
| Largest cell with its halo, buses | 4,433 | 4,947 | 4,515 | 8,611 |
| More frames, for the halos | 36% | 27% | 25% | 32% |
| Departure in calm: p99.9, worst | 0.07, 0.15 | 0.07, 0.32 | 0.09, 0.35 | 0.05, 0.23 |
| Departure in trouble: p99.9, worst | 0.07, 0.18 | 0.07, 0.33 | 0.24, 34 | 0.06, 0.91 |
| A bus's sigma over its global one, at most: calm, trouble | 1.7, 1.7 | 1.6, 1.7 | 1.4, 15 | 1.8, 41 |
| Tie flows' rms error in calm, MVA: global, cells | 0.59, 0.60 | 0.71, 0.73 | 0.81, 0.85 | 0.52, 0.53 |
| More `contested` buses; more wrong `unchecked` ones | 0; 0 | 0; 0 | 1; 0 | 3.4; 1.7 |

The scenarios were storm, smooth-bend, hidden-bend, slow-bend (`--from 40`), bend-during-swing, honest-swing, line-trip, unreported-trips and island; at
82,000 buses the first two. The 11,000 buses are `--seed 2`. In none did a bus leave its bound, was an `anchored` or `checked` bus wrong, or was an estimate
unusable, in cells or globally. The large figures on case9241pegase are one bus each. The departure of 34 is a bus under smooth-bend that is `anchored` globally and `contested` in its cell.
