# Branches were settled on part of the evidence

**Found by** models testing switching, events, the estimate and a full-size site.

**How it showed, and why.** Each of these called a closed line open, or a live bus dead.

| Trigger | Cause | Fix |
|---|---|---|
| A wrong "open" from SCADA, and a split nearby | Any doubt let the report settle the branch, though 128 MW was read on it. | A current that flows overrules the report. |
| A line fell idle beside other trips | The guess that branches open together ignored its closed bit. | A closed bit leaves it in doubt. |
| A radial load's breaker opened, and SCADA said so | A flow that stops was taken for a trip. | A load behind an open switch explains it, and the bus is `contested`. |
| A false flow ended | The memory of flows learnt readings that the tests had excluded. | An excluded reading begins no flow there. |

**Test.** `tests/lab/estimates/test_unshown_switching.py`, and `PartialEvidence.AClosedBitOutweighsAGuessedTrip`.

**Cost.** A line that trips at its far end only, between live buses, stays in doubt until its ends differ. A spur that really trips while one of its loads is switched off is `contested` and not `dead`, unless a voltage or the lack of charging shows it.

With no report and no bit, a radial load that fell to nothing at once was still taken as cut off, until [a later fix](../names-need-evidence.md#a-spur-whose-flow-stops).
