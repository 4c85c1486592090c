# An angle between two islands spun as `checked`

Found by a model testing the console. An island parted along two lines with no meter, and the angle between a bus inside and one outside spun through 360° with the status `checked`.

Both voltages were right. Such a line is in no equation, and the test that names it needs the loads at both ends, which an islanding takes away or changes. So nothing
said that the lines might be open, and derived values took the grid as whole.

A line with no meter is now also flagged while its ends are over 60° apart at sound voltages, and for 10 s after, as a slip brings them together again at every turn.
Derived values already count a flagged line as doubted. An island that slips at 0.3 Hz is still unnamed for its first half second, and one that doesn't slip stays so.

`CutOff.ALineWithNoMeterIsNamedWhileItsEndsSlip` failed before the fix. It costs a few multiplications for each such line.
