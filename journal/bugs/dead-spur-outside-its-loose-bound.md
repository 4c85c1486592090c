# A dead spur outside its loose bound

The manual admitted it, and a model testing the estimate showed it: 15 of 60 tripped spurs of case2383wp kept about 1.1 pu, with loose bounds of a few hundredths.

A spur that carries next to nothing reads the same whether its line is closed or open, so there are two true states for one set of readings, and the loose bound covered only one.
It now reaches to zero for a bus that no reading ties to the grid, by the same test that withholds `checked`; and to 1.5 pu in any direction if the bus may have a generator. None of the 60 is outside now.
They still keep their `unchecked` value.

`CutOff.AnIdleSpursLooseBoundReachesToNothing` fails without it.

Buses with a loose bound over 0.9 pu rose from none to 5.5% on case2383wp and from 2.6 to 5.7% on case9241pegase. Nothing changed on 3,000 generated buses or on ACTIVSg2000.
