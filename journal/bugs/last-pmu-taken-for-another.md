# A PDC's last PMU was archived as another station

**Found by** a model testing the clients and connectors.

**How it showed.** Stream 1 carried PMUs 1 and 4, and PMU 1 was taken out. Station 1 then had PMU 4's readings with no remark, and behind an agent its bus was `anchored` and 0.088 pu off.

**Cause.** A stream of one PMU is taken for the station that has the stream's id, whatever the PMU's own. Many lone devices need that.

**Fix.** It isn't if that PMU's id is another wanted station's, or if the stream has ever had several. The session's file keeps that.

**What is left.** A reader that has never seen the stream with several, and doesn't read the other station, sees just what a lone device sends. Dropping the rule would stop such devices at an upgrade. The manual says to give a PDC a stream id of its own.

**Tests.** `APdcsLastPmuIsNotTakenForTheStationThatHasTheStreamsId` and `ASuccessorKnowsThatTheStreamWasAPdcs` in `tests/devices/session_test.cpp`, both seen to fail without the fix.

**Cost.** A PDC that is replaced by a lone device with another PMU id needs `pmu=`, and the log says so.
