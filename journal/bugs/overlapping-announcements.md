# One PMU's new configuration passed for another's

**Found by** a model testing the clients and connectors.

**How it showed.** Two PMUs of a pushing PDC were rescaled 15 s apart, each with bit 10. The second was misread in 500 of 500 estimates, until the next configuration.

**Cause.** One flag for the whole stream said that the announced configuration had already come. And the bits were only counted, so a rise hid a fall in the same frame.

**Fix.** Each PMU's bit is followed. A fall holds nothing only if a PMU whose bit fell then has had a new configuration while it was up.

**Test.** `OnePmusNewConfigurationExplainsNoOthersAnnouncement` in `tests/devices/session_test.cpp`, seen to fail without the fix.

**Cost.** None.
