# Buses as a view of switches, and what the estimator believes

**Problem.** A utility's model is nodes and switches, and SCADA moves those thousands of times a day. Release 0.3 made each move a new model, and rebuilt every solver for it. SCADA is also late, sometimes wrong and unsigned, so the bounds must not depend on it.

## The design

- Rows never change. A structure appends its sections after the model's buses, and the estimator hides that. So memories, findings and subscribers keep the model's indices.
- The operator's word is the baseline of a `Selection`. With no state, `checks_bench --digest` gave the same digests as before on eight scenarios.
- SCADA's word takes equations away. A finer division into buses is right whether or not the split is real, if the zero injections of both parts go. A *tie* in doubt between the parts does that with the code that was there. A moved feeder is the exception: it adds an equation that may be false, so what rests on it is `unchecked`.
- The signed solve runs on the unsplit model, and drops the rows that join nodes which no signed reading shows joined. Its circles are the same to the bit under any feed.

Options that were argued and not built:

| Option | Why not |
|---|---|
| Every switch as a tiny branch | 48,000 more unknowns. An unmetered one between two loads gives no equation, so it joins nothing. |
| The signed solve on SCADA's layout | A forged split could take anchors away, and a stale join would break a bound. |
| Merge buses on SCADA's word | A false join would set two signed readings against each other. |
| Loose bounds that hold under any split | Every bus with two unread bars would count as any voltage, and so would the pocket round it. Only the buses whose own value rests on an unconfirmed end get that now. |

## What the seeded trials found

`LyingFeeds` draws true states and right, stale and forged feeds on 250 buses, for four kinds of metering. The simulator wires the truth with code of its own. The first 80 trials had 61 wrong claims. None was a broken `bound`.

| Cause | Count | Mended by |
|---|---|---|
| A voltage channel on a line was taken for its bus's, with the line's breaker open | Most of 56 | It counts only while a current flows there, or a far station bears it out. |
| A false section was held against its first node, which was elsewhere | 2 | A section with no channel at that node claims nothing. |
| Two bars 0.015 pu apart passed as agreeing, and the signed least squares joined them rigidly. It then outvoted the bar's own voltage and threw out a dozen honest stations, even with SCADA right. | 3 | Only one bar's channel is used, and the branch ends are joined with the gap as a variance. |

My wrong guess was that widening the circles by the gap would be enough. Circles decide the bounds, but the least squares decides who is accused.

With every unsigned station forged and a switching that no feed reports, 6 values in 360 trials left their loose bounds. Trips had that limit already, and it stays.

## A late report is the usual case

Every split is unreported for a second or more. At first the tests took one section's readings for lies. Putting the bus's branches in doubt before any test, on 30 single splits at 3,000 buses:

| | Unusable timestamps | Solves | Honest channels excluded, flagged | Buses lost |
|---|---|---|---|---|
| Left to the tests | 26 of 240 | 1.46 | 19, 20 | 3.7 |
| In doubt first | 1 of 240 | 1.03 | 8, 4 | 0.7 |

The rim of a forgery looks the same from outside. A storm at 3,000 buses was unusable in 18 of 48 timestamps, against 9 without substations. Now, while lies are about, only a station's own two bars show a split, and nothing is contested for it. That gave 2 of 48; the two changes were not measured apart. At 11,000 buses 20 unreported splits left none of 160 timestamps unusable, at 1.14 solves. The extra solves are for splits too small for the voltages to show.

## Flows between two solves

A running site with eight unreported splits gave an `anchored` flow of 73,000 MVA for 248, with every bus inside its bound. The trials above had held only voltages against the truth. Where the checks don't finish, a bus takes the signed solve's value, and across a stiff branch that and its neighbour's make no flow. Such a branch is now flagged if its meter disagrees, which released clients read as `contested`. On six grids of 400 buses, that took the wild trusted flows in 48 timestamps from 772 to none.

Neighbouring splits also took each other for signs of a forgery. Leaving the quarrels at every suspect bus out of that test took the buses with no value from 88 a timestamp to 19.

## Building a solver for a split

At 11,000 buses, in processor time on a quiet core. Runs on a crowded one took up to twice as long.

| | First solver | Each further one |
|---|---|---|
| Sharing only the signed part | 360 to 400 ms | 70 to 90 ms |
| Now | 180 to 200 ms | 15 to 18 ms |

The changes were timed together. By instruction counts before them, fixed taps' exposures were 18% of a build and fault feeds 12%; both now come from the unsplit model. Laying out the normal equations was 56%, those two included, and is now done once for a pattern. Powers of two modulo the prime were 6%, and are a table.

This did little for memory. Three solvers and their analysis are about 200 MB of an estimator's 600, and most of that is written at every timestamp. In a heap profile of a storm at 3,000 buses, solvers were 46%, readings kept for corrections 22%, and signature tables 6%.
