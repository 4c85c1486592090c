# Tap changers as unknowns

## The problem

Release 0.3 took every tap as modelled, and tested for a few that had moved ([taps.md](taps.md)). With the Polish grid's winter peak as the model,
honest readings of its off-peak state put trusted buses 0.16 pu off, far outside their bounds, and 16% of the channels were thrown out.
Taps there move by up to 13%. Over half of the broken bounds were at buses whose own signed voltage had been outvoted by views across transformers.

## Options

These were tried in Python first, on three grids.

| Option | Result |
|---|---|
| A complex inner node and a weak row for each tap | No bus wrong. It stays one linear solve on a fixed pattern, with 7 to 20% more operations. Chosen. |
| A real unknown for each tap | It holds under 0.5% more of the buses against a liar, but needs a real solver, twice the operations, and three rounds. |
| Taps learnt over time | Right once settled. But history and unsigned data would supply values, every move fails until it is learnt, and a patient liar can walk it. |
| SCADA's positions as a prior of 0.3% | With one in 20 stale, up to 5 buses were wrong, by up to 22 sigmas. They can't serve the signed solve. |
| The range in the rows' weights | Only 56 to 87% of reversed currents show, and errors reach 8 sigmas. |

## What it gives and costs

`taps_bench --seed 2 [--grid CASE]` moves taps by up to 10%, phase shifters by up to 3°, and shunts anywhere in their ranges. Each cell has revision 0.3, then 0.4.
The figures for 0.4 include the release's other changes to the statuses.

| | Generated, 11,000 | ACTIVSg2000 | ACTIVSg10k | case9241pegase | case2383wp |
|---|---|---|---|---|---|
| Tap changers | 1,217 | 403 | 1,379 | 2,252 | 167 |
| A quarter moved: trusted buses wrong, each timestamp | 1.6, 0 | 4.1, 0 | 6.3, 0 | 6.9, 0 | 0.5, 0 |
| All moved: the same | 16, 0 | 17, 0 | 12, 0 | 34, 0 | 3.7, 0 |
| All moved: outside a bound or loose bound | 16, 0 | 16, 0 | 11, 0 | 34, 0 | 2.8, 0 |
| All moved: findings against readings | 4,501, 0.9 | 1,977, 0 | 4,672, 0 | 4,083, 0 | 298, 1 |
| None moved: `anchored`, % | 22.2, 22.2 | 20.4, 20.4 | 18.3, 18.3 | 17.4, 17.3 | 12.2, 12.2 |
| `checked`, % | 55.6, 53.9 | 43.3, 41.7 | 58.5, 55.8 | 50.5, 49.5 | 31.3, 31.1 |
| Median bound, pu | 0.0134, 0.0134 | 0.0134, 0.0133 | 0.0135, 0.0133 | 0.0138, 0.0137 | 0.0130, 0.0130 |
| Median loose bound, pu | 0.13, 0.24 | 0.15, 0.42 | 0.08, 0.23 | 0.21, 0.43 | 0.11, 0.17 |

A calm timestamp at 11,000 buses took 15.9, 15.3 and 20.6 ms of processor time on one thread by revision 0.3, and 16.0, 16.5 and 22.8 ms by 0.4, run alternately.
The machine was heavily loaded, so only the ratio means much: 0 to 11% more.

Anchors hardly suffer, because a signed station reads both sides of its transformers. Where each station reads one bus, `anchored` goes from 9.4 to 7.1%, and `checked` from 44.6 to 41.7%.
A voltage sensor that is 5% high, and is all that sees a bus behind a tap changer, now reads as a moved tap. With ranges of 15% that was so for 14 of 2,074 channels.

## The turn that an inner node hides

A complex node can turn, and a ratio can't. The prototype had found that testing the angle holds no more buses against a liar, who can use the magnitude instead,
and so we first left it out. That was wrong, because wrong clocks and bends turn voltages. These are means for a timestamp from
`checks_bench --still --buses 4000 --seeds 4`, with ranges of 15%. All but the last row have `--single-bus`.

| | Fixed taps | Inner nodes alone | With a test of views | With held taps | With both |
|---|---|---|---|---|---|
| shifted-clocks: `unchecked` buses wrong | 0 | 15.2 | 14.7 | 0 | 0 |
| bad-clocks: `anchored` buses outside their bounds | 0 | 0.25 | 0.25 | 0 | 0 |
| smooth-bend: `unchecked` buses wrong | 0 | 6.6 | 6.4 | 1.6 | 1.7 |
| gaps-and-bent: the same | 1.0 | 10.6 | 10.6 | 4.2 | 4.2 |
| bad-sensors, whole substations: honest channels flagged | 1.9 | 1.8 | 1.2 | 21.6 | 1.2 |

Comparing the angles of views gains little there, as zero injections link most such stations. What works is to notice an impossible move in the solution, hold that substation's
taps, and solve again for the residual test alone. That happened at none of 64 calm timestamps with whole substations, and 5 with single buses.
The views stay because they name a lone sensor without troubling its neighbours. The signed solve holds taps too: without that, two swapped currents outvoted the honest ones.
Bends still leave more `unchecked` buses wrong than with fixed taps. With whole substations, gaps-and-bent goes from 0 to 0.5, and hidden-bend and smooth-bend stay at 0.4 and 0.5.

## Wrong buses in the storm

On a cluster at 11,000 buses, 15 s of the storm left 264 to 668 wrong `unchecked` buses in all, up to 59 sigmas off. Release 0.3 had 0 to 5 on the still grid.
We guessed that false magnitudes were reading as moved taps, and that was wrong. In one process, all 752 wrong values of the second row below were off more in angle than in magnitude,
724 of them by over 2° of the bend's 3°. Only 32 were at a tap changer's bus. They are pockets of the bent region that gaps have cut off from honest stations.

These are wrong `unchecked` buses for a timestamp, from `checks_bench storm`. The first column ran this program at revision 0.3. That, and the sparse turns, took temporary patches.

| Run | 0.3, still | 0.4, still | 0.4, ordinary |
|---|---|---|---|
| 3,000 buses, starting during the attack: `--seeds 4 --from 6 --seconds 0.5` | | 2.2 | 2.2 |
| The same at 11,000, as are all below | 12.3 | 11.5 | 15.7 |
| Starting before the attack: `--from 2 --seconds 8` | 0 | 0 | 0.04 |
| One timestamp in 12: `--seeds 6 --from 3 --seconds 5` | 0.2 | 1.4 | 1.2 |
| Its seed 4 alone | 0 | 7.2 | 6.1 |
| One in 20: `--seeds 2 --from 3 --seconds 10` | 2.2 | | 3.6 |

No `anchored` or `checked` bus was wrong, and none left a bound or a loose bound. There are two causes, and we don't know each one's share on the cluster.

- **A solver with no quarantine misses pockets, at both revisions.** It has none if it starts during the attack, or if its turns are over 250 ms apart, as under overload.
- **An unmetered tap changer hides a turn.** At seed 4, three bent stations are behind the transformer of a silent one. With fixed taps they contradict their neighbours at every timestamp, and now only at some.
  Over 3 s, 6.0 buses were wrong, and none with taps and shunts fixed. Taking out the loads' growth, the rule for slight excesses, or the controls' allowance in the fit of a bend each left 6.0.
  We took it to need a real unknown for each tap. It didn't: see [fringes.md](fringes.md).

In one of the cluster's three runs, the benchmark's recomputation also differed at 1 value of 61,579, by 0.026 pu. In one process none did, of 243,064 at 11,000 buses, and 920,590 at 3,000 with `--absent 0.15`.
Those runs never lose just one of a station's two copies at random, so they don't rule out that the benchmark guesses the wrong copy.

## Smaller decisions

- **The weak row's sigma.** A fifth of the range, 0.03, puts a ratio that is 15% low at 6.4 sigmas at a bus of 1.1 pu. It is 0.039 instead.
  Two views of one star, across taps at opposite ends of their ranges, still conflicted and cost five honest stations. So there the two sigmas are added.
- **The loose bound.** To the model, a moved tap is two opposite currents of its admittance times the move. Adding their sizes to the injections, as planned, is useless
  for a star's leg of 1e-5 pu. Each pair is substituted exactly for a few steps of the factor, where most of it cancels. The median loose bound was 0.326 pu
  after one step, 0.310 after two, 0.304 after four and 0.302 after all, so we take three. The tap also scales its own current, and for that we assume at most twice the case's flow.
- **Flows.** The linear rows leave that scaling out, so the solve's flow can be off by as large a share as the tap has moved. The published setting is worked out afterwards from the meters.
  Without meters we first gave it at a sigma of 10% of the flow, and up to one flow in a thousand was then over a tenth off. The limit is 4%.
- **Resting on flagged readings.** A weak row keeps a bus observable without its flagged voltage, so observability is also decided without weak rows. We first took any bus with a small sigma
  to owe nothing to them. But through a stiff branch a weak row gives a sigma of 0.002 pu, and 24 of 96 estimates had too many `contested` buses. It takes two analyses, with the flagged rows and without.
- **Shunts in the fit of a bend.** With no allowance, switched shunts were taken for part of a hidden bend, and 66 of 160 estimates were unusable. A sigma of a third of the range left none so.
  Excusing only the reactive surprise left one, and subtracting it got many more honest stations excluded. The allowance blurs some rims: with no signed station, 12 bends cost 133 honest channels, against 62 with fixed taps and shunts.
- **Defaults are not stored.** A model of release 0.3 keeps its bytes and its hash, and gets its ranges when it is loaded. So the defaults belong to the estimator's revision, which each estimate records.
