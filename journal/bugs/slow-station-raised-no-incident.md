# A station that is slower than the site raised no incident

**Found by** a model testing the clients.

**How it showed.** On a site of 60 frames a second, a station of 15 fell silent for 8 s. Every estimate in which it was due named it, and no gateway listed an incident.

**Cause.** Incidents sample the estimates every 50 ms, and took `not due` for no trouble. The search of the archive for a trouble's start looked at single timestamps in the same way.

**Fix.** A slow station's findings are carried from one of its frames to the next, once two frames in a row have them. The search looks at the last timestamp at which the station was due.

**What was dropped.** Not counting `not due` as a missed sample is simpler, but at 20 frames a second two gateways in three never sample a timestamp at which the station is due.

**Tests.** `test_a_slow_stations_trouble_is_an_incident_that_outlasts_the_gateways_disks`, which failed without the fix, and `IncidentsTest.ASlowStationsTroubleCountsThoughNoSampleMeetsItsFrames`.

**Cost.** The HTTP thread passes twice over every estimate's findings.

**What a tester then found.** The search let one frame stand for its whole period, so stray lost frames dated an outage 24 s too early. It now asks for two frames in a row too. Only that tester's script checks this.
