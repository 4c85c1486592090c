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
