# An area's frequency came from the wrong stations

Two bugs, found by a model testing a running site.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two unsigned stations made an area 57.2 Hz, `anchored`, against a signed one. One of two made its rate of change -10 Hz/s. | The median took the status of the stations' buses, though no test of phasors bears on a frequency. Only the frequency had a test for a split. | An `anchored` value is the signed stations' alone, and `contested` if the rest disagree. The rate of change has the test too. | `OnlySignedStationsGiveAnAnchoredFrequency` |
| One station in a cell's halo replaced the frequency of its area's other 14. | Each cell gave a frequency for every area that it touched, and subscribers keep the first of equal status. | A cell gives none for an area in which it has no station of its own. | `ACellGivesNoneForAnAreaThatIsOnlyInItsHalo` |

Both tests failed before the fix. One case is left: where an area has stations in two cells, subscribers may still get the median of the cell that has fewer. A record doesn't say how many stations are behind a frequency.

A subscriber to one cell no longer gets the frequencies of its neighbours' areas.
