# Which cause a misfit has

With exact instruments and one line's impedance 15% off, `commission` said "multiply by 0.85" at both of the line's CTs. For one reversed phase it named only the far end.

## The causes of that

It tried only explanations in channels, so something in a channel always won. It let the estimator's suspects in one station at a time, so each end of the line was judged without the other, and the second then agreed with the mended first. And of several explanations that tied, it named only those of one station.

## The design

The explanations now include each branch's series current, its shunts, and each zero injection. All cost one product with the covariance. Every misfit's suspects are first set aside, and each set is then judged alone against the rest. A remedy needs an explanation with no rival, and must leave no misfit.

`tests/estimation/planted_errors_test.cpp` plants ten kinds of error in grids of 100 buses, half of them in the model.

| 1,500 seeds | Before | After |
|---|---|---|
| Wrong remedies, with one error | 254 | 0 |
| The error isn't named, and something else is | 275 | 1 |
| Wrong remedies, with four errors at once | 1,052 | 4 |
| Reversed channels that are mended, of 112 | 104 | 100 |
| Ratios of 5 or 0.2, of 103 | 96 | 89 |
| Ratios of 0.8 or 1.25, of 109 | 86 | 68 |

The design was chosen on these seeds and on 10,000 to 20,000. On 10,000 fresh seeds with one error there was no wrong remedy, and 3 errors went unnamed while something else was named. With 20 errors in 100 buses, 200 seeds gave 24 wrong remedies.

On public grids, with 5 timestamps, lines whose impedances are 15 to 20% off, and half as many reversed, rotated or mis-scaled channels:

| Grid | Before | After |
|---|---|---|
| ACTIVSg2000, 2,105 channels, 60 lines | 15 right remedies and 35 wrong, in 2.4 s | 13 right and none wrong, in 7.7 s |
| ACTIVSg10k, 23,260 channels, 200 lines | 88 right and 31 wrong, in 26 s | 85 right and none wrong, in 125 s |

Those are single runs on a busy machine.

## What was tried

| Choice | Result |
|---|---|
| Let the estimator's suspects in by station, as before | 85 wrong remedies in 200 seeds with 20 errors each, against 24 with all in at once. A bad station that came in early became the reference. Commissioning no longer runs the estimator. |
| Let a reversal, a turn or an exchange beat every other cause, as before | It mends 91% of reversals, and gave 7 wrong remedies in 10,000 seeds: some model error always happens to look like one. |
| Drop that, and keep ties within 1% of the best gain | No wrong remedy, but only 71% of reversals mended. At a gain of 100,000, a cause that leaves a misfit of 30 sigmas tied. |
| Ties within a log-likelihood of 8 | No wrong remedy in 4,000 seeds, and 83% mended. Chosen. Adding the gain's square root gave 80%. |
| Suspect only the branches of rows that misfit | 16 of 609 wrong impedances went unnamed. The guess was that their rows were too firm to test, and that was wrong. Each of a branch's two zero injections fits, and only their difference doesn't. Every branch is now screened by its slope. |

A reading of a third is also what one reversed phase leaves. A factor would hide that until the grid is unbalanced, so it gets no remedy.

## Mistakes that only look like a factor

A second tester planted five kinds of mistake that no explanation had: a voltage of a neighbouring bus, a current of another branch, an open branch, and a shift or tap outside its range. Some factor fits each at one operating point, so one fleet in six got a wrong remedy.

| Change | Why |
|---|---|
| A factor of no usual kind has no remedy. | Its own text said to check the clock and the model first, while `--out` applied it. |
| A lone channel is tried at the places beside its own, voltages too, and at branches that have a meter already. | Only unmetered branches were tried, and a vague one counted as ruled out. |
| Each suspect branch may also carry any two currents at its ends. That gives way only to plain mistakes in channels. | A shift changes the current at one end and the drop, and an opening takes the charging too. |

| 3,000 seeds with one error | Before | After |
|---|---|---|
| Wrong remedies, with the five kinds | 495 | 3, and 4 on fresh seeds |
| Something else is named, with the five kinds | 332 | 24 on fresh seeds |
| Wrong remedies, with the ten usual kinds | 0 | 0 |
| Reversals that are mended, of 220 | 187 | 187 |
| Ratios of 0.8 or 1.25 that are mended, of 244 | 143 | 131 |

On ACTIVSg2000, with 15 each of reversals, wrong buses and wrong branches, the command mended the same 9 reversals and dropped its 2 wrong remedies, in about the same time.

| What failed | Result |
|---|---|
| Free only the series current | On 600 seeds, 11 of 53 shifts and 16 of 185 openings were put down to something else. |
| Let the free branch give way to any usual cause | A neighbour's impedance was named alone. |
| Leave a dead channel far-fetched | The free branch then tied with it, and 34 of 58 were named alone, against 45 now. |
| The usual test of whether a change shows | It asks for a millionth of the change's weight, which the firm rows of an idle branch don't give. A ten-billionth took the misnamed openings from 37 to 9. |

## The true cause that went unnamed

The seeds of those 24 and 4 weren't kept. Seeds 10,000 to 12,999 gave 19 such fleets, and 6,000 more added seven wrong remedies. In each class the true cause fitted as well as the named one, or better, so none was a limit.

| Class | Of the 19 | Of the 7 | Cause | Change |
|---|---|---|---|---|
| A current that reads little | 7 | 1 | A row is weighted by what it reads. It was too firm to have a score, so it was never tried. | Rows with no score are screened by their slope. The branches and currents at the buses of every good cause are tried, until none is new. |
| An open coupler | 2 | | With 0.00001 pu of impedance, only 1e-11 of its change shows. | The least share that counts is 1e-12. |
| An open branch that leaves a sound CT dead | 6 | | The free branch gave way to the dead channel. | An opening is a usual cause. |
| A shift, a tap or an opening against a loose factor | 2 | 4 | A factor of 0, or a turn with a ratio, counted as usual. | The free branch gives way only to one plain mistake, and a shift is a usual cause. |
| A current of a vaguely known branch | 1 | 1 | That place fitted, but counted only against unusual factors. | It is a rival to every factor. |
| A current that is nearly the opposite of its own | 1 | 1 | A reversal beat any metered branch, which is safe only at a zero injection between two branches. | It does so only there. |

| Seeds that had no part in the design | Before | After |
|---|---|---|
| Only another cause is named, in 12,000 fleets with the five kinds | 74 | 0 |
| Wrong remedies in those | 10 | 0 |
| Currents that are moved to their branch, of 4,632 | 355 | 353 |
| Usual mistakes that are mended, in 6,000 fleets with one | 2,079 | 2,049 |
| Of those, reversals, of 484 | 424 | 403 |
| Mended, in 900 fleets with four usual errors | 1,245 | 1,228 |
| Wrong remedies in those | 2 | 0 |

Where I read the lost remedies, a second cause fitted and is now named. On ACTIVSg2000, 7 of the 15 reversals are mended in place of 9, and one run took 8.3 s against 8.6 s. Two earlier sweeps of 21,000 seeds each left one open line unnamed. Both were fixed, and are among the test's seeds.

Three guesses were wrong. Keeping the free branch beside every dead channel left 32 of 58 named alone, against 45. Keeping it beside a current that fits another branch moved 409 of 5,691 currents, against 449. The third was that a factor is loose if its sigma is over a tenth of it. A reading of five times the truth inflates its own sigma, and 6 of 122 ratios lost their remedy. It is now loose if it can't be told from 0.

## Two mistakes side by side

Seed 400,459 had two exchanged currents at the far end of a suspect branch. Only single currents were tried there, and now exchanges are too.

The wrong remedies among four errors were of three kinds.

| Kind | Change |
|---|---|
| Two mistakes agreed with each other, and the sound channels between them were blamed. What spoke for those was then put down to the model. | A remedy near two unexplained misfits is tried again with its channels taken for sound. It is withheld if that leaves fewer unexplained, or, for several channels, needs no more causes. Both sides are then named. |
| One ratio on several currents fitted a little better than a wrong impedance, thanks to a second, slight error. | It needs a lead of 50, in place of 8. |
| Two mistakes give the readings of one other. | None |

| Seeds that had no part in the design | Before | After |
|---|---|---|
| Wrong remedies in 6,000 fleets with four errors | 8 | 6 |
| Mended in those | 7,924 | 7,900 |

The three wrong remedies of seeds 20,000 to 20,449 are gone. At first a remedy was withheld whenever the rival needed at most one more cause. With 20 errors in 100 buses, that mended 233 in place of 343. The present rule mends 807 in place of 828 on 150 such fleets, with 4 wrong remedies in place of 7. Under the first rule, 6,000 fleets with one error lost one remedy of 1,138, and had no wrong one.

## Pairs as rivals

Seeds 40,000 to 48,999 had eight wrong remedies among four errors. We had taken such cases for a limit. But seven of them scaled a current, and for each of those two other mistakes nearby fitted just as well. So a remedy that scales is now tried against every pair of nearby series currents and zero injections, each within what a usual mistake can do. If a pair fits, all are named and none is corrected. A pair costs no further solve, only the overlap of two responses.

| The pairs are drawn from | Wrong remedies | Ratios of 5 or 0.2 mended, of 2,875 | Of 0.8 or 1.25, of 2,900 |
|---|---|---|---|
| Nothing, as before | 8 | 2,281 | 1,565 |
| Branches | 5 | 2,252 | 1,494 |
| Branches and zero injections | 1 | 2,040 | 1,400 |
| The same, with no margin for a tie | 1 | 2,085 | 1,434 |
| Those and other currents' ratios | 1 | 1,737 | 991 |

In all but the first row, other currents do count against one ratio on several channels. Seeds 60,000 to 68,999 then had six wrong remedies. Two were a slight ratio where the true causes were another CT's and an impedance. So other currents now count against a ratio of under 1.5 too, as slight errors are common enough to meet so. With that, seeds 70,000 to 78,999 had two wrong remedies. Of their ratios of 5 or 0.2, 2,032 of 2,901 were mended, and of the slight ones 915 of 2,790.

## What is left

A turn is not tried against pairs. Seed 47,943 has two stations that are both turned by 30°, and the sound voltage between them gets the remedy. Seeds 65,784, 67,180 and 67,228 also have a wrong turn, beside an error in the model. Any single mistake has the readings of enough others together, so the fewest causes are still named.

Nor can one operating point tell a tap far outside its range from two ratios behind it. There the usual mistake is named.
