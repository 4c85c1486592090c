# An agent whose clock was ahead went by a model that was still to come

**Found by** a model writing tests of the known bugs.

**How it showed.** A model that gives the station an address was due in half an hour. Its agent started with its clock an hour ahead, and exited. With a model that changes its list, it took the later concentrators and number of paths.

**Cause.** The machine's clock alone chose the model, and loading the site dropped today's by the same clock.

**Fix.** The agent keeps every model since the site's last change, or since its bundle was made. It chooses by the median of its machine's clock, its device's last stamp and a concentrator's word, once it has all three.
If only its machine's clock says that it has no work, it asks a concentrator before it starts.

**Considered and dropped.** Starting at once, and exiting when the time is known: a service would start it again and again, and each start would evict the concentrator of a device that serves its newest client.
Going by the concentrator's word alone: that is told only once on each connection, and one wrong concentrator would move every agent.

**Tests.** In `tests/lab/devices/test_devices.py`, `test_an_agent_that_boots_with_its_clock_ahead_runs_until_its_station_becomes_plain` and `test_an_agent_that_boots_with_its_clock_ahead_keeps_todays_concentrators` fail without the fix.
`test_an_agent_whose_station_has_become_plain_as_scheduled_does_not_start` guards the refusal.

**Wrong guess.** The second test first killed the later model's only concentrator, and passed without the fix, as the agent fell back on another.

**Cost.** Such a start takes up to 3 s longer. With no answer by then the agent runs, even if its clock was right, as one does that was never stopped.
