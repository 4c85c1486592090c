# Calibrating instruments and lines

## The problem

With instruments that just meet the standard, few buses are `checked`. `commission` found 4 of 60 planted errors of a few percent, and no wrong line. A prototype that fitted all gains and impedances to 48 means found 54, but its sigmas were too small, and it corrected a CT that it couldn't tell from its line.

## The design

**Relations, and no state.** Each comparison is one linear equation among a few channels, which holds in any state. None passes through a transformer or a shunt, so there is no tap to model. That is also why the fit isn't `commission`'s, which solves one timestamp's state with the lines as given. The two share the readings' options, the table's writer and the solver's ordering, and nothing was deleted.

**Principal components in place of readings.** With a steady load, a fit to the readings takes their noise for variety. So each relation's span is reduced to the components that stand above the noise. The fit's size then doesn't depend on the span's.

**Each unknown is sound or faulty**, with a narrow or a wide prior. The odds of each follow from its fitted value and variance, and one solve gives all the odds with one fault cleared. That finds the fault's rivals. The last fit takes all faults and rivals as faulty, and only what is still surely off is named alone.

**Signed channels get a second fit**, which sees only signed readings. Means are gathered for each relation apart, so even an invented timestamp changes nothing in it. Lines' constants are reported and never applied, since the bounds rest on them.

**Single windows of the archive.** A summary has the sum of a phasor's directions. At 0.02 Hz off nominal, that goes round the circle in 50 s, so the wider summaries are of no use. We take up to 168 single windows.

## What went wrong on the way

These counts are of false findings on seeds 1 to 3. Rough days are described below.

| Change | Before | After |
|---|---|---|
| A component under 0.3% is always noise. Parallel branches give a second direction without signal, whose noise was so small that the relation's own direction passed for signal. | 24 on the Polish grid's plain days | 0 |
| Heating blurs the weak components along the resistive drop only. A resistance that follows the load had looked like a CT's angle of 4 to 9°. | | 12 on the Polish grid's rough days, and 27 of 1,229 reactances beyond three sigmas |
| Heating blurs them in every direction, which is also less code. With it, a component must show in most readings, in place of a limit on leverage. | 12 on the Polish grid and 37 on ACTIVSg2000, rough | 3 and 71, and no reactance beyond three sigmas |
| The noise must hold 97% of the model's relation. We had guessed that glitches made components of their own, but the cause seems to have been parallel branches again. | 3 and 71 | 1 and 2 |

## Results

Stations were at a fifth of the substations, and a tenth signed. Instruments had errors of up to 1%, lines of up to 2%, and 48 readings had noise of 0.02%. Each of the fresh seeds 101 to 110 added ten VTs 2% off, ten CTs 5% off and ten lines 15% off. The CTs and lines carried over 0.5 pu between two metered buses. An independent power flow made the readings. Rough days add moving taps, six outages, resistances that follow the load by 5%, 5% of gaps and 0.5% of glitches.

| | ACTIVSg2000 | Rough | Polish 2383 | Rough |
|---|---|---|---|---|
| VTs at a fitted line, of 100 | 96 | 96 | 76 | 76 |
| Of those, named alone + as a suspect | 86 + 2 | 85 + 2 | 45 + 7 | 45 + 6 |
| CTs, of 100 | 96 + 4 | 96 + 4 | 94 + 6 | 95 + 5 |
| Lines, of 100 | 95 | 96 | 94 | 93 |
| False findings | 1 | 5 | 3 | 3 |
| Channels | 21,108 | 21,108 | 18,543 | 18,543 |
| Beyond three of the table's sigmas | 8 | 10 | 36 | 36 |
| The same among the corrected | 0 of 13,119 | 1 of 16,104 | 0 of 8,623 | 0 of 8,741 |
| Reactances beyond three sigmas | 2 of 5,376 | 1 | 5 of 4,020 | 4 |

On a state that wasn't fitted, the `checked` or `anchored` share at 200 kV and over rose from a median of 44% to 98% on ACTIVSg2000, and from 46% to 93% on the Polish grid. The worst seeds reached 58% and 76%. The median bound fell from 0.034 pu to 0.023 and 0.015, and none was broken.

A file of 168 readings of 3,191 stations on ACTIVSg10k took 15 s of one core and 315 MB. Of 100 errors of each kind, it named 67 of the 69 VTs at a fitted line, 81 + 19 CTs and 68 lines.

## What stands in the way

- The Polish grid's VTs fall short of nine in ten. A planted 2% comes on top of the 1%, so some are hardly off. With exactly 2%, seeds 1 to 5 gave 28 + 1 of 37. The missed ones all kept a sigma near 0.5%, as in a group of two or three, where +1% and -1% read alike. Relations through unmetered zero injections would join such groups.
- A week of a full-size site's archive hasn't been timed, and no storm has been run on a calibrated site. On a busy machine, 52 windows of a site of five stations took 8 s, as each is a query of its own.
- Unbalance needs the single phases, which neither the summaries nor a file of readings has.
