# Errors within the standard got honest stations excluded

Found by a model testing the estimate at the default sigmas. With each station's clock off by up to 24 µs, most timestamps had dozens of honest channels excluded and
buses dark. With a shared error of 0.9% in any direction it was about 400 findings in every one.

Two tests took a station's channels as independent. The test for a common turn averaged n of them, and so tripped at 1/√n of a channel's limit. The signed solve's sigma shrank
in the same way, and the distance test then blamed the unsigned neighbours for the signed station's error.

Whatever a station's `sigma_rel` has beyond a calibrated instrument's 0.2% now counts as shared: in the turn test's variance, and as a floor under the signed solve's. We had expected to need correlated
weights in both solves. The turn test alone cured the clocks, and left findings in 3 of 20 draws with errors in any direction. With the floor that was 1 of 100 on five grids, of one channel.

That left findings in 3 of the tester's own 40 draws of 0.9% in any direction. Both solves still average a large station's voltages, so a current between two such stations could fail its test.
Correlated weights would have changed every value, and `replay` with them. Instead, a row that only just fails now gets the variance that shared errors add to its residual, worked out exactly.
That takes a pass over the grid for each row, so it is skipped when over 12 rows are suspect or one is ten sigmas off. It is now 1 of those 40, where the distance test still blames a station, and 0 of 120 on three other seeds, which had 2.

`Instruments.ErrorsThatAStationsChannelsShareRaiseNoFindings` and `TwoLargeStationsWithOppositeErrorsKeepTheCurrentBetweenThem` failed before their fixes.

The cost falls on tables at the default sigmas: however many channels a station has, its clock must be about 1.3° off to be named, and the two solves 0.023 pu apart. Stations that state 0.2% are tested as before.

**Still open.** With shared errors of 0.99%, 3 of about 1,050 draws on four placements of ACTIVSg2000 had findings, and none of 3,200 draws on generated grids of up to 1,000 buses, half of them with shared errors. `Instruments.DISABLED_NoDrawWithinTheStandardRaisesAFinding` has one of those three.
