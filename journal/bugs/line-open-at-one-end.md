# A line that is open at one end loses its charging current (open)

A lead from a model reviewing the readers, confirmed on a site of four buses from a RAW file. The line drew 63 Mvar at its closed end, and estimates gave it as `open` and `checked`, with no flow. With no station at that end, the bus's zero injection was excluded as `contradicts neighbours`, and its voltage was right to 0.0002 pu. A zero injection that nothing checks would presumably make a voltage wrong; that wasn't run.

Giving the open end a bus, as for CGMES, was tried before and undone: `../cgmes.md` has the published RAW file whose solved voltages treat such lines as out of service. By reading, a breaker that SCADA reports open at one end takes the line out in the same way, in any format. So the fix belongs in the solve, which would need such a line as a shunt at its closed end. That has not been tried.
