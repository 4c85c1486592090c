# Incidents went with the gateways' disks

**Found by** the project's own list of known issues.

**How it showed.** With every gateway on a new disk, no ended incident was listed. A site has two gateways, so losing two machines was enough.

**Cause.** Incidents were only in each gateway's file.

**Fix.** Each gateway also writes each of its incidents to the logbook, under its own name, as gateways group troubles a little differently. After a start or missed estimates it merges all gateways' entries, as it does their files. It writes nothing before it has read a whole logbook, or it could replace an entry of its earlier life with a poorer one.

Incidents are filed at time zero, so that readers of events don't get them. They have an eighth of the book, so that forged trouble can't crowd out events. A large one is written in parts of 4,000 subjects.

**What was dropped.** One entry for a gateway's whole file is simpler, but 200 incidents of 3,200 stations are far over an entry's 900 KB.

**Tests.** `test_incidents_outlast_the_gateways_disks` and `test_incidents_and_their_acknowledgements_outlast_two_stores_disks_as_well`, which failed without the fix; `Book.IncidentsCrowdOutOnlyOlderIncidents` and `IncidentsTest.ALargeOneIsWholeAgainFromItsPartsInTheLogbook`.

**Cost.** A new topic, used once the upgrade to 0.5 is finished. Each gateway has five more links, and writes an open incident every 5 s. Events can have up to 8 MB less room.

Trouble that came and went while no gateway ran is still only in the archive's estimates.
