# An old id acknowledged an incident that had spread

**Found by** a model testing the operator's tools.

**How it showed.** A program read an incident of one station. Three more joined it, and the program then acknowledged the id that it had read. The console showed all four as acknowledged.

**Cause.** An acknowledgement lapsed only if the incident grew after it was *sent*. The id has the time of the last growth that its reader saw, and that wasn't compared.

**Fix.** It lapses too if one of the incident's troubles began over 2 s after the time in the id.

**Wrong guess.** We first compared when the gateway had *seen* the growth. A model testing the fix paused one for 4.8 s, and that one never showed the acknowledgement. A gateway now also takes a trouble's earlier beginning from another.

**Considered.** An exact match of that time, or a count of members in the id. Gateways group on their own, and differ a little in both, so one wouldn't honour another's id. The 2 s are the span within which they already take two troubles for one.

**Tests.** `test_an_acknowledgement_from_before_an_incident_spread_does_not_cover_it`, which fails without the fix, and `AnIdFromBeforeTroubleSpreadAcknowledgesNothing`.

**Cost.** A gateway that dates a trouble over 2 s later than another shows the incident as not acknowledged until it is acknowledged there too.
