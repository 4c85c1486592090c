# Deciding which buses are checked

## The problem

A bus is `checked` if no one station or concentrator can move it by 0.02 pu unnoticed. The exact answer is known: a liar whose
residuals add up to T moves a bus by at most √(T·Δ), where Δ is how much the bus's variance grows without the liar. But that is a
solve for each of 3,200 stations, at every timestamp.

## Options

| Option | Why not |
|---|---|
| Count the stations that see the bus | Says nothing of how far one can move it, and misses buses that zero injections check. |
| Each station's block of the covariance | Covers only the station's own buses, adds fill to every solve, and by a count of operations would take about 8 ms. Not built. |
| Remove many distant stations at once, by colours | 16 to 30 solves. Not built. |
| Witnesses | Chosen. |

A witness is a value for the bus from a few rows that aren't the suspect's. The estimate is tested against it, so the claim needs no
bound on influence: the test is the guarantee. A witness that isn't found only costs the status.

## Results

Brute force found no `checked` bus that could be moved, and 90 to 100% of the deserving buses had the status on each of seven grids.

Finding and testing witnesses at every timestamp was a fifth of all the work at 11,000 buses. A witness is a fixed sum of rows that is
right whatever their weights, so the search now runs when the model is loaded, and again only where a row is missing.

The fault sweep found one wrong `checked` bus: it was dead, and two witnesses agreed on its voltage across an open line. A bus with no
voltage reading and no flowing branch no longer gets the status.

With many stations absent and every unsigned one forged, up to 99 `checked` buses a timestamp were wrong: pockets of liars vouched for
each other. That is within the definition, but of no use to an operator. Asking always for a tie to an anchored bus would cost
case2383wp a third of its `checked` buses, so it is asked for only while two stations stand accused. One or two buses of a smooth bend
still passed with 60% absent, so with a third of the signed channels gone the status is withheld everywhere.

## In a storm

Five `checked` buses were wrong in 1,160 timestamps of the storm, and more on solvers that started during it. Each was traced.

| Kind | Rule | Alone it took |
|---|---|---|
| Two stations at a bend's rim, truthful about their own buses, agreed on a small lie about a third. Nothing was accused within three branches. | Not within six of three accused stations in a row | 4 wrong to 0 |
| One scrambled station was 0.02 pu off, passed its test by luck, and drew the bus by 0.0101 pu. That is within the definition. | While lies are widespread, a witness must agree to 2.5 sigmas | 1 to 0 |
| A bent pocket outvoted the one signed station beside it, so that only the honest party was named | Not within six of a disputed signed channel, or of a bus named for its injection | 3 to 0, in 150 first timestamps on 1,500 buses |

The first two were switched on together, and are told apart by the seeds that they cured. They cost 1 to 5% of the storm's `checked` buses, and none in calm.
Withholding the status everywhere while lies are widespread would also have passed, and saved time. But then 1% of the stations could switch it off for the whole grid.

## Accuracy and real events, as last measured

`pytest -s tests/estimation` compares `meridian estimate --model-error 0` with a solver and an exact rank computation written in
Python, on ACTIVSg10k and case9241pegase with 0, 5, 25 and 50% of the stations absent. No unobservable bus had a value, values
agreed to 2e-5 of a sigma, and the real errors were 0.88 to 1.24 sigmas, root mean square. The open-line rules leave 89 to 91%
of the buses that signed data determines anchored; a model declared exact has no circles.

`estimation_tests --gtest_filter='RealEvents.*'` checks every estimate of the first half second, on 1,500 buses. A line trip, a
generator trip, a fault, three unreported trips and an island that parts along 56 branches leave no bus wrong, every dead bus
marked, and nothing named but the opened branches, their currents and their breakers. Each opened branch that is in any equation is named.

On 3,000 buses, an 8° swing that set in after 40 s of calm and then a generator trip got no station accused in four seeds.
