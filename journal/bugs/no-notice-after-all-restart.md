# No notice of missed corrections if the estimators restarted meanwhile

**Found by** the developer who added the notices, by reading.

**How it showed.** A gateway was cut off for 2 s, and all five estimators restarted before it was back. Its subscribers lacked what had been decided, and got no notice.

**Cause.** A returning gateway learns what it missed from the replicas' memory.

**Fix.** For each replica the gateway keeps the span from when it last heard it vote to its present floor. Where three spans overlap, something may have been decided that nobody remembers. Subscribers that hold an earlier estimate
get a notice with a count of 1. No message changed.

**Test.** `Estimators.ASubscriberIsToldIfAllRestartedWhileItsGatewayWasAway`.

**Cost.** The notice also comes when three replicas die together and nothing was missed. A gateway can't tell that from a cut just before. Comparing the last horizons would leave half a second unnoticed.
