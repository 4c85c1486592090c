# A frame that only one configuration fitted was dropped, or archived with no mark

**Found by** a model testing the clients and connectors.

**How it showed.** A pushing PDC's PMU gained a phasor and raised bit 10 for 20 s: all its stations lost 1,200 frames. When a PDC put PMU 16 in 15's place unannounced, 1,199 rows of station 15 held 16's readings and 1,201 rows of 16 held 15's, with no remark. The second half came from handing frames on under both configurations.

**Cause.** The only mark of doubt was a second copy that read differently. A frame or a station that just one configuration fitted could only be dropped or believed.

**Fix.** A station's configuration frame can carry a mark in its stamp, which was always zero. A *guess* marks its own copy, and yields to another reader's sure one. A *retraction* also marks the copy that went on earlier. Exports say `unknown configuration`. Held frames from before a second sign are now kept as guesses, also with no earlier configuration. An announcement that stood when the size changed counts as that change's, unless the data jump as it ends.

A special `delay_ms` was the first idea. It can't work: stores keep the first copy's label, and an old archive may hold that delay.

**What is left.** Until the upgrade is finished such copies are refused, as older readers would export them unmarked. A second change too small to jump, within the announcement of a change of size, goes unseen.

**Tests.** `AChangeOfSizeThatIsAnnouncedAsItIsMadeLosesNoFrame`, `HeldFramesWithNoEarlierConfigurationAreKept` and `AStationThatOnlyOneConfigurationHasIsMarkedAsInDoubt` in `tests/devices/session_test.cpp`; `AGuessIsMarkedUnlessAnotherReaderKnewAndARetractionAlways` in `tests/archive/query_test.cpp`.

**Cost.** Up to 65 s of an exchanged PMU's good frames are marked too, and its successor has as many marked rows from before it came.
