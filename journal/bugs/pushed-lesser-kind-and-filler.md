# A pushing device's change was missed if it came in a lesser kind, or behind filler

**Found by** a model testing the clients and connectors.

**How it showed.** A device that went from CFG-2 to CFG-3 was misread by 4% for good, or lost. Two currents that were exchanged during a PDC's NaN filler were exported 1.45 pu wrong for 10 s, with no remark.

**Cause.** A lesser kind was always passed over. And NaN was kept as a phasor's last value, so the next real one was never a step.

**Fix.** News in a lesser kind holds the frames. It is taken up when it comes again with no better kind between, and an unchanged one once the better kind has stayed away for 130 s. NaN is skipped.

**What didn't do.** Taking the lesser kind at once would misread a device that sends both, whenever one datagram is lost. The first version took any third in a row, and a model testing the fix displaced a CFG-2 with three copies of a CFG-1.

**What is left.** At one configuration a minute, such a device is out of the estimates for a minute.

**Tests.** `APushingDeviceMayGoOverToALesserKind`, `APushingDevicesLesserKindIsPassedOver...` and `FillerDoesNotHide...` in `tests/devices/session_test.cpp`.

**Cost.** A device that sends two kinds far apart, which read differently, is held once until the better one comes.
