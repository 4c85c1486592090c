# An order to close a line erased SCADA's report of a coupler

Found by a model testing the operator's tools. A line was alone on the second bar, and ordered closed. The coupler opened and was reported, but `/topology` kept it closed, and estimates excluded six honest channels.

The order overruled every reported switch around the section that the line's end was left on, and that section took in a whole bar.

It now overrules only the switches of the line's own bays. A RAW file doesn't mark its bars, so a bay is found by its shape: everything up to the line's breakers, the disconnectors that choose a bar behind those, and whatever is in series. In a RAW file, a bar that has just one bay and the coupler can't be told from that bay. It costs a pass over the switches whenever an ordered line is cut off.

`test_the_operators_order_for_a_line_overrules_no_coupler_and_no_other_bay` fails without the fix.
