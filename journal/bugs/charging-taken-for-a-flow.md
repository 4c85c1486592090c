# Charging was taken for a flow, and a moved tap for a load

**Found by** models testing switching and the estimate.

**How it showed.** A line's voltage was published as its bus's, `anchored` and 0.23 pu off, after that line's breaker had opened. A dead bar got honest stations excluded. Beside a moved tap, a dead bus stayed `unchecked` at 1 pu.

**Cause.** Each current was judged against its station's first voltage, even a dead one. A current at a line's far end counted as proof that the near end was joined. The current left over at a zero injection made no allowance for taps.

**Fix.** A small current flows only if none of its station's voltages at that bus explains it as charging, and one is live. In a substation it proves only its own end. What is left over must exceed what the taps may have scaled away.

**Test.** `PartialEvidence.ChargingIsNoFlowBesideADeadOrDetachedVoltage` and `AMovedTapFeedsNoDeadBus`, which also show the mistakes in release 0.4's method. So does `ACurrentProvesOnlyItsOwnEndJoined`.

**Cost.** The count of anchored and of contested buses didn't change on the generated grid. With substations it wasn't measured.
