# A cell's sigma is tens of times the global estimate's

Known from `cells_bench`, and shown on the real program by a model testing the estimate. It is still open.

We had blamed the halo's depth, and tried deeper ones on the test's grid of 3,000 buses in six cells:

| Halo, branches | More frames | Worst departure, sigmas | Worst growth of a sigma | `contested`: global, cells |
|---|---|---|---|---|
| 6 | 121% | 0.90 | 28.3 | 27, 38 |
| 8 | 230% | 0.90 | 28.3 | 27, 38 |
| 10 | 331% | 0.03 | 28.3 | 27, 30 |
| The whole grid | 500% | 0 | 1 | 27, 27 |

So no halo that is worth having cures it. The values agree. What differs is a verdict at a bend's fringe, and a bus that is `contested`, or seen only by accused stations, takes its sigma from its bound.
The tests that give those verdicts weigh the whole of what a solver sees, such as how far today's loads are from the case's. A cell sees less, so a bus near a threshold can fall on the other side.
In the tester's 120 timestamps on case9241pegase, 10 had a bus with a sigma over five times as large in its cell. In each of those that we read, the cell had claimed less or given no value, and no value of its was wrong.

Making the two agree would take either every cell hearing the whole grid, or a small sigma on a bus that rests on flagged readings. The second would be a wrong answer, so we left it.

The tester's case still shows it after the later fixes. Its worst bus is `unchecked` with one cell and `contested` with three, where its sigma is 181 times as large and its value is 0.002 pu off.
[Wider sigmas at a bend's fringe](start-during-an-attack.md) brought the test's grid down to 1.3, but six of seven other grids still show 8 to 106. So the expected failure now takes the worst of those.
