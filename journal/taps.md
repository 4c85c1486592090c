# Fixed taps that move unreported

From release 0.4 this holds only for taps that are taken as fixed. [Tap changers](tap-changers.md) are unknowns.

## The problem

Five taps moved by 1.25% at 11,000 buses left up to three buses wrong, `anchored` and `checked` ones among them. On one seed
236 honest channels were thrown out. There were two causes:

- Most transformers are checked by one voltage sensor with a sigma of 0.22%. The move is then at the very threshold, the
  transformer outweighs the sensor, and the bus is 0.0125 pu off with a sigma of 0.0005.
- In a loop, the currents and zero injections at both ends vouch for each other. Honest rows round the loop scored higher and went first.

## Options

Errors and sigmas are means over the anchored buses of a quiet grid. The sweep is `fault_sweep --seed 11`, on 1,000 buses.

| | As it was | Taps in the weights | A tap test, and taps in the sigma |
|---|---|---|---|
| Real error, pu | 0.00018 | 0.00035 at 0.25%; 0.00050 at 0.5% | 0.00018 |
| Published sigma, pu | 0.00037 | 0.00063; 0.00077 | 0.0018 |
| `checked` buses | 4,650 | 4,510; 4,385 | 4,650 |
| Of 297 moves of 1.25%: named | 162 | 18 (at 0.3%, as below) | 236 |
| They leave a bus wrong | 56 | 0 | 0 |
| Of 297 moves of 2.5%: leave a bus wrong | 0 | 7 | 0 |
| Reversed channels missed | 3 | 64 | 3 |

Weights are one line ([experiments/taps-in-weights](../experiments/taps-in-weights)), and their sigmas stay near the real errors.
But a tap's error is 0.3 pu of current on a stiff transformer, which blinds every zero injection beside it.

We chose the test. Its price is a sigma that is ten times the real error behind a transformer while no tap has moved. The value of
such a bus after an unseen move is as far off as before; the sigma now says that it may be.

## How

Each transformer's test needs the share of a move that the estimate can't follow. That comes from one solve when the model is loaded.
Sixteen more, with every tap moved in a random phase, give each bus's share in the taps. One for each tap would be 3,000.

## Rows that no solve uses, and gaps

The shares were worked out from every row, those too that say nothing of any observable bus. Their pull then met the arbitrary
covariance of unobservable buses, and on a model with such buses sigmas grew 46-fold. Those rows are now dropped first.

We had capped a bus's share at one whole tap. But with 14% of the stations absent and five taps moved by 1.25%, 3 of 40 grids of 2,000
buses had an `unchecked` bus 0.08 to 0.22 pu off, at 12 to 14 sigmas. Only zero injections showed them, and those turn a stiff
transformer's error into a current. Probing at each timestamp would add several solves, so the variance that gaps add beyond a
plain reading's now counts tenfold. That factor is fitted to these three cases, which it brings under six sigmas.

We looked for a `checked` bus that a tap move leaves wrong, and found none: 10 grids of 11,000 buses, 80 runs at 2,000, and every single move on six grids.
