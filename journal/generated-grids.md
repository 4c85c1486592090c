# Generating grids

The solver's cost depends on a grid's sparsity, and the checks' difficulty on its zero injections and short branches.
A random graph has none of these right, and no power flow solution. So the generator copies proportions measured on
ACTIVSg10k, and then does a planner's work on the result. The comparison is in [docs/start/grids.md](../docs/start/grids.md).
Two further measures, taken once with SciPy: the mean path is 22.9 branches against 22.0, and the Cholesky factor of the
graph has 3.7 entries a bus against 4.0.

Measuring first corrected a guess. Zero injections are mostly not lonely junctions: 2,463 of ACTIVSg10k's branches are
ties of 0.001 pu inside substations, and a load on a busbar section of its own leaves a zero injection behind. The
smallest and the negative impedances come out of three-winding stars. Building both brought 41% without further tuning.

| Step | What went wrong | Change |
|---|---|---|
| Units given to plants by a power law | One station had 322 channels at 11,000 buses, and 663 at 82,000; the real grid's most is 67. | Capped log-normal odds. |
| Shunts sized to hold the voltage at the usual load | The 82,000-bus grid and 2 of 240 small ones collapsed with 10% more load. | Branches are sized at 125% load, and the supports with most to add there stay condensers. |
| Any Delaunay edge could be a line | Lines of 800 km ran along the outline. At 82,000 buses most trial power flows failed, and generating took 29 s. | Lengths are capped, and the hardest-worked supports are kept from the start: 8 to 18 s. |

What is still off: twice the shunts, and voltages tidier than real ones.

## The power flow's start

A DC power flow gives the angles. With all magnitudes at 1, a four-bus public case didn't converge: it has a star leg of
next to no impedance behind a tap of 1.09, which starts with an enormous current. Solving the same linear system for the
logarithms of the magnitudes, with taps in the place of phase shifts, fixed it (3 steps), and took case9241pegase from 13
steps to 9. Old factors are reused while each step gains a factor of 8, so a small drift of load needs no factorisation.
