# Waiting frames were judged by today's model

**Found by** a model testing the operator's tools. A scheduled model moved or removed a station during an outage of the stores. Its earlier frames, which waited on disk, were then refused.

**Cause.** A store knew only the routes of the last 30 s of models.

**Fix.** Stores read the replaced models of the last 30 days on a thread of their own. A former route serves for timestamps up to 30 s after its model's end. Bans hold as before.

**Test.** `HonestFrames.GoByTheConcentratorsOfTheirOwnModel`.

**Cost.** A store unpacks those models at its start and at each activation. A concentrator can write a former station's past, within its usual allowances.
