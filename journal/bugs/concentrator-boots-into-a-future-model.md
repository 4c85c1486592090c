# A concentrator that booted with its clock ahead left today's devices unread

**Found by** the project's own list of known issues.

**How it showed.** With no estimator in reach, it didn't dial a device that was to retire in half an hour.

**Cause.** It chose its roster by a clock that nothing had borne out, and the site had dropped today's model by the same clock.

**Fix.** If neither stations nor estimators bear its clock out within 2 s of its start, it reads the devices of every model since the site's last change was made, which is surely past. Each frame goes by its own stamp meanwhile.

**What didn't do.** Doing so at every start was ruled out: it would evict the present reader of a device that serves its newest client.

**What is left.** The first 2 s.

**Tests.** `test_a_concentrator_that_boots_with_its_clock_ahead_reads_todays_devices`.

**Cost.** Such a concentrator may dial a device that a scheduled model has taken from it.
