# The STTP reader ignored openPDC's time quality

**Who found it.** It stood in the README, with an expected failure.

**How it showed.** Frames of a PMU whose QF signal said that its clock had failed were exported as good.

**Cause.** openPDC publishes the time quality of a C37.118 header as the signal QF, and the reader didn't subscribe to it.

**Fix.** It is read, and judged by the rule for a C37.118 header. openPDC's source makes one QF for a whole stream, so a device with none takes its parent's. A QF begins no frame, or a silent device would get empty ones.

**Wrong guess.** The first fix and its tests took the code from the lowest byte. A model testing it read openPDC's source, which leaves the code in bits 24 to 27, so the fix did nothing there. The reader and the tests now have it in that place.

**Rejected.** In the frame's header, it would put healthy frames in conflict with a copy that lacks it, such as release 0.4's. As the status bit "not synchronised", it changes only a bad clock's frames, and the other copy is a part of those.

**Cost.** A frame waits for its QF as for any signal. The code itself and its leap second flags aren't archived. It wasn't tried against openPDC itself.

**Tests.** `test_the_time_quality_in_a_publishers_quality_flags_is_heeded`, and the two with `TimeQuality` in their names in `tests/devices/sttp_frames_test.cpp`.
