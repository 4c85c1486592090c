# Claim only what readings show

## The problem

Release 0.3 took a thing for good unless a rule found it bad. Each of these was seen on that program:

| Case | Result |
|---|---|
| Every unreported trip of case2383wp | 120 of 2,896 left a trusted bus wrong, mostly dead spurs at 1 pu |
| A tripped spur, and then a restart or a new model | The dead bus was `unchecked` again. Several patches had each handed one more kind of doubt from solver to solver. |
| A signed station frozen for 10 s | 1.22 pu off, with a bound of 0.027 |
| 40 MW at a bus that is empty in the case; one phase of a signed station | `anchored`, and outside the bound |
| A split along a line with no meter | An `anchored` angle across it |
| The Polish peak as the model, and readings off peak | 12 closed branches called open, and honest stations excluded for a bend |

## What was built

- A bus is `contested` unless this timestamp's readings show it connected. That needs no memory, so `DoubtMemory` and the taking of other solvers' word went.
- `verdict_on` alone decides whether a suspected branch is open, closed or in doubt. `Memory` holds all that replicas share, and a lone solver uses the same class.
- No circle rests on a frozen channel, one phase, an unconfirmed zero injection, or a current that hasn't been watched for a second.
- A flow needs a current in use, and an angle needs a way of such flows.
- A load may grow by 10 MW, and excesses under 0.1 pu start no bend.

## Options

| Question | Tried or weighed | Chosen |
|---|---|---|
| A bus that nothing shows connected | No value: that made every storm estimate unusable. | Keep the value, as `contested`. |
| Flag its branches too | Not built. About 280 such buses in the storm would add some 600 findings, all on healthy lines, and older nodes would remember them as switched. | No finding |
| A branch that is loaded in the case and has only been read idle | In doubt: 6.8 buses lost on the Polish grid in calm, of the 13 that a usable estimate may lose. | It stays closed and is flagged `model mismatch`: 1.7 lost. |
| Small loads | The 10 MW alone took `checked` from 363 to 851 buses there. With wandering loads, five neighbours that were 1 to 5 MW over still passed for a bend. | Both rules. The second changed no share of trusted buses in `bend_bench`, on two grids. |
| Confirming zero injections | A table of its own, which `init` and `plan` would draft. But confirming none costs only 7 of 2,444 anchors at 11,000 buses, and 1, 12 and 1 on ACTIVSg10k, case9241pegase and case2383wp. | A row of zeros in limits.csv, and no drafts |
| Who may say that a signed channel is frozen | Signed data alone misses a lone signed station that froze before the solver started. Letting unsigned data exclude it gives a forger a say in the signed solve. | Signed data excludes it. Unsigned data only flags it, and widens the bounds. |
| The rule that names an unmetered line whose ends are 60° apart | No status needs it now. | Kept, as nothing else tells the operator which line parted. |
| A cell whose last estimates don't reach a new cut | Waiting 30 s and then trusting the model | Doubt the branches of each silent station until it is heard. |

## Cost

These changes alone, before taps became unknowns, with `checks_bench --seed 701 --from 6 --seconds 0.3` on a still grid:

| Grid | `anchored` in calm | With `checked` | `contested`: calm; storm |
|---|---|---|---|
| Generated, 11,000 | 2,444 → 2,437 | 8,534 → 8,534 | 0 → 0; 49 → 325 |
| ACTIVSg10k | 1,829 → 1,828 | 7,659 → 7,659 | 0 → 2; 50 → 344 |
| case9241pegase | 1,617 → 1,605 | 6,244 → 6,243 | 0 → 308; 65 → 515 |
| case2383wp | 291 → 290 | 1,029 → 1,030 | 0 → 125; 12 → 146 |

In a solver's first second the four anchor 2,121, 1,590, 926 and 175 buses. A calm solve at 11,000 buses took 16.3 to 19.3 ms in three runs, against 17.1 in one of release 0.3, on a machine too crowded to tell them apart.
Unreported trips of case2383wp that leave a trusted bus wrong fell from 120 to 3, by 0.012 pu at most. Putting a line in doubt at a misfit of three sigmas made that 2. But noise then named healthy branches, so the limit is 3.5 sigmas, with which the sweep wasn't repeated.

Together with movable taps, three seeds at 11,000 buses went from 2,439 to 2,435 `anchored`, and from 8,472 to 8,296 with `checked`. The median loose bound at 3,000 buses went from 0.12 to 0.20 pu. The loads' growth alone added 0.003 at 1,500.

This is what attacks did with both changes, at 3,000 buses and seeds 11 to 13, in one process. No bus left a bound, and every estimate was usable.

| Attack | Forged channels named, % | Wrong `checked` buses | Wrong `unchecked` buses |
|---|---|---|---|
| replay, shifted-clocks, scrambled | 100, 100, 99.8, as before | 0 | 0 |
| bent-concentrator, forged-breakers | | 0 | 0 |
| blame | 90 → 88 | 0 | 0.8 → 1.3 |
| smooth-bend | 92 → 93 | 0 | 7.9 → 7.0 |
| hidden-bend | 97 → 97 | 0 | 0.6 → 0.6 |
| gaps-and-bent | 94 → 95 | 0 | 4.6 → 2.7 |
| storm | 97 → 98 | 0 | 3.8 → 4.2 |
| all-unsigned-forged | 98 → 97 | 0 | 47 → 64 |
| cautious-bend | 0 → 0 | 47 → 49 | 30 → 33 |

## Wrong guesses

- That the old test of a bus's tie would serve. It looks through one zero injection only, and leaves the meters' noise out of what is left there.
- That a gap between two ends needs only the solve's variance. A long line of the 240-bus WECC case, which carries little but its charging, was then called open in calm.
- That any repeat while most channels change shows a freeze. One step in a computed file then flagged the unchanged channels for good.
- That a head start could note its frames in the memory. Its result then changed later timestamps.

## What is left

- With 5% of the Polish grid's links lost and a region bent, one seed in eight is unusable: 15 buses are needlessly `contested`, where 12 may be. A solver that starts during that attack is unusable in four of six.
- A new solver takes a load that is over 1 pu past its limits for a short circuit, for 2 s.
- Parallel circuits with no meter count as one way, so the trip of one leaves its bus trusted.
- The detectors of lost flows and short circuits keep histories of their own. Without the last, a short circuit that only one end shows is judged by the limits alone.
