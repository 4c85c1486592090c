# A restart of the gateways split an incident

**Found by** a model using the console in a browser.

**How it showed.** An incident from which some stations had recovered became two cards with one start, one ended and one going on.

**Cause.** A gateway restores its incidents as ended. When the archive showed that a trouble had gone on, the gateway moved that trouble to a new incident, and left the recovered ones behind.

**Fix.** The restored incident is opened again, with its id, its kind and its acknowledgement.

**Test.** `IncidentsTest.WithItsDiskAnIncidentThatHasPartlyRecoveredStaysOne`.
