# An unchecked bus was wrong in a short circuit, and outside its loose bound

What was left of [an earlier bug](unchecked-in-a-short-circuit.md), which a model testing the estimate had found. We tried every short circuit of eight generated grids of 100 buses, about 7,000, and read the failures.

| How it showed | Cause | Fix |
|---|---|---|
| A bus was up to 0.11 pu off with a loose bound of 0.013. | The loose bounds started from every bus that the signed solve determines, also across a line that could hide a fault. | They start only from buses that have a circle. |
| A bus's own honest voltage was left out, and it took a value across the faulted line, up to 1.3 pu off. | With one station on each side, nothing says which is right. The status said `unchecked`, but the sigma took the exclusion as sure. | `status/quarrels.cpp`: where fewer than two stations see a bus, its sigma and loose bound cover the reading that was left out. Past 0.25 pu it is `contested`. |
| Nothing was named, as the trip of a branch with no meter would explain the step too. | Both are true states, and only one was covered. | The same widening, by an injection's excess over its limits times the line's impedance. |

| On those eight grids | Before | After |
|---|---|---|
| Faults that leave an `unchecked` bus wrong | 116 | 38 |
| Buses outside their loose bound | 20 | 0 |

The last figures are from just before the cap for stations that are out as a whole. On the tester's own solver, with 1,000 buses and a new seed, 1 of 301 faults left a bus wrong where 2 had.
It also helps under forgery: with every unsigned station of 1,000 buses forged, about 13 `unchecked` buses are wrong where 17 were.

## What failed

| Idea | Why not |
|---|---|
| Any large quarrel contests its buses | An islanding and a load past its limits then cost buses that were right, and three tests failed. |
| So does a whole station that is left out | 5 of 240 estimates of a storm on 300 buses became unusable. |
| Widening only `unchecked` buses (not built) | That status depends on the paths that frames took, which `replay` doesn't know. |

## What is left

A plant behind a zero injection seems to make 3 pu less, which its limits allow. Others are 0.02 to 0.06 pu off, with a second view that agrees within its noise. Those are inside their loose bounds, and the known issue stays.
The trip of an idle spur is [past any fix](small-spurs-trip-missed.md), and its status and loose bound cover both states.

## Tests and cost

`ShortCircuit.BreaksNoLooseBoundOnOneGrid` and `ThatIsTakenForSomethingElseLeavesNoUncheckedBusWrongOnOneGrid`. Without the fixes their faults leave 5 buses outside and 7 wrong.
The median loose bound under the cautious bend is 1.3 to 2.6 times as wide, and `plan` now forecasts from the anchored buses alone.

## Shares of the buses, and storms

`checks_bench --seed 901 --seeds 3 --from 6 --seconds 0.3 quiet storm`, before and after this fix and those for [straddling frames](straddling-frame-with-no-history.md) and [moved taps](moved-tap-blames-others.md). The seeds had no part in them.

| Buses | `anchored`, calm | `checked`, calm | `anchored`, storm | `checked`, storm | Wrong `unchecked`, storm |
|---|---|---|---|---|---|
| Generated, 11,000 | 2,466; 2,466 | 6,025; 6,025 | 2,108; 2,108 | 3,405; 3,402 | 5.2; 4.5 |
| ACTIVSg10k | 1,828; 1,828 | 5,857; 5,857 | 1,566; 1,566 | 3,191; 3,189 | 3.7; 3.7 |
| case9241pegase | 1,616; 1,615 | 4,633; 4,633 | 1,385; 1,384 | 2,482; 2,468 | 18.5; 14.0 |
| case10192_epigrids | 1,084; 1,084 | 5,513; 5,513 | 913; 914 | 2,763; 2,699 | 2.7; 4.4 |

On twelve more seeds of the last grid, 4.9 were wrong before and 3.1 after.

We had hoped that the same rule would cure the storm's wrong buses. It doesn't: a lie that the tests don't catch leaves no quarrel, and a bus that one liar alone sees reads just as it would if its load had changed.
Such buses are `unchecked`, and none left its loose bound. The slow bend is as it was. So are the estimates that are unusable under attack: where every unsigned station is forged, three buses without a value are enough.

The three fixes together cost time. These are medians for a timestamp at 11,000 buses on one thread, in eight runs of each in turn on a crowded machine (`checks_bench --absent 0.003 --from 6 --seconds 1 quiet storm`).

| Milliseconds | Before: best, worst | After: best, worst |
|---|---|---|
| Calm | 14.8, 26.1 | 17.1, 28.4 |
| Storm | 23.6, 41.7 | 31.6, 51.8 |
