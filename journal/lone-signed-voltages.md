# A signature doesn't confirm a voltage

## The problem

[Recent moves](recent-moves.md) measured every bus against the nearest signed voltage, and that voltage against nothing. With the sweep's errors put at signed stations, about one in fifty left a wrong value or a broken bound. Some storms on case118 left a `checked` bus 0.05 pu off.

We printed each miss with its findings, and with the chi-square that the error adds to a solve with the true network. Of 346 misses, 225 added under 25, so that no test of one timestamp could have seen them.

| Class | Example | Change |
|---|---|---|
| Nothing checks the voltage. | It is behind a tap changer, and reads 10% low. Its bus and those that it shows were wrong. | It is *lone*, and no reference. Its own move then widens its sigma. |
| Its one line took the blame. | A wrong voltage at the end of a single line spoils the views from both ends, as a wrong impedance does. The bus stayed `anchored`, up to 2 pu off. | The voltage is flagged too, if an ordinary current is read at both ends and the bus is not seen to have split. |
| It was contested, with a tight bound. | Its opponents were all out, so the full solve only repeated it, and the quarrel seemed to be nothing. | A solve that rests on flagged rows gauges no quarrel. |
| The quarrel showed only at the next bus. | A reversed voltage was 2.09 pu off, with a bound of 2.06. | Such a quarrel grows by a fifth, for the branch's ratio. |
| Two stations bend together, and one other is accused. | The `checked` cap of 0.004 pu held, as it took two accused to lift it. | One lifts it. |

## Results

| Errors at signed stations, on six grids | Events | Wrong values before | After | Outside a bound before | After |
|---|---|---|---|---|---|
| Sensors, seeds from 5000 | 14,552 | 3,657 | 0 | 2,923 | 2,361 |
| Clocks, seeds from 5000 | 2,472 | 506 | 0 | 503 | 497 |
| Sensors, fresh seeds from 7000 | 14,520 | | 0 | | 2,325 |
| Clocks, fresh seeds from 7000 | 2,472 | | 33, in 3 events | | 509 |

The seeds from 5000 led to the last two changes, so only those from 7000 are a fair test. The command is `event_sweep sensor clock --signed`, on generated grids of 100 and 400 buses, case57, case118, case300 and ACTIVSg2000.

In 300 fresh storms on case118, wrong values fell from 3,857 in 22 storms to 24 in one.

These shares are percentages, from `checks_bench SCENARIO --seed 701 --seeds 3 --from 6 --warm 5 --seconds 1`. The later ones include the rules for sags and for buses with no past, which came at the same time. No status changed, except that in the storm 0.04% more of the 3,000 generated buses are contested.

| Sigmas over 0.005 pu, before and after | Calm | Bad sensors | Generator's trip | Storm |
|---|---|---|---|---|
| 3,000 generated buses | 0.06, 0.09 | 1.29, 1.36 | 0.94, 1.44 | 13.09, 13.24 |
| case2383wp | 5.47, 5.50 | 7.64, 7.66 | 8.94, 9.69 | 21.22, 22.15 |
| case118 | 4.54, 4.78 | 10.86, 11.06 | 38.12, 43.55 | 32.89, 39.40 |

case118 pays most, as only 6% of its buses are anchored. Over its 300 storms the share rose from 43% to 48%.

## What stays, and why

| What | The other situation with the same readings |
|---|---|
| A bound breaks where nothing checks a signed sensor. | The tap has moved, or the load on the spur has changed, and the sensor is sound. A bound that covered both would have to cover every voltage behind a tap changer. |
| A bound breaks where the error reads as a new load at a zero injection, or as a bend by all the neighbours. | That load or that bend. Siding with the signed reading is what a bound is for. |
| A clock is 0.011 or 0.012 pu off, with a sigma under 0.002 (two of the three events). | Instruments at the edge of the standard, and a small real change of flows. |
| A grid's only signed station drifts, and gets several others accused (the third). | A forger turns all the others. |
| Several stations bend a `checked` bus while nobody is accused (the one storm, for six estimates). | A real change of loads. |

## What failed

| Idea | Result |
|---|---|
| A voltage is borne out from a redundancy of 0.3, which one neighbour gives. | Clocks left 29 wrong values of 0.010 to 0.014 pu, against 4 at 0.55. |
| No lone reference, even under attack | Half of case118's sigmas were wide in the storm, against 43%. |
| A lone reference whenever one station is accused | The faulty sensor gets its opponent accused, and so becomes the reference. |
| Lift the `checked` cap for any move over 0.02 pu | Bends with nobody accused left 315 wrong values in place of 961. But after a generator's trip, 55% of case118's sigmas were wide in place of 43%. |
| Flag lone voltages beside any branch in doubt | A bus split doubts all its branches, and cost every voltage behind them its anchor. |
| Flag them beside a line that only one end meters | A short circuit on the line to a plant can read like an ordinary flow there, and a sound bus lost its anchor. Dropping this let about 6% more values leave their bounds. |
