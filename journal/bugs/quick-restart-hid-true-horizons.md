# After an orderly outage under 2 s, a complete history was marked as unknown

**Found by** a model testing [the fix for disks that are replaced in turn](rolling-disks-hid-a-loss.md).

**How it showed.** An estimator missed one orderly restart of the other four, and came back at the next. It marked everything between the two as unknown, for good.

**Cause.** The first joint start had raised its horizon, so it took its disk for old. That does no harm if three others outlived it. But a joint start ignores recent horizons, as they may be another replica's floor, and after a short outage the true ones are as recent.

**Fix.** A recent horizon counts if its owner told it before settling, in a ledger that still has the asker's older one. A floor would have replaced all five.

**Test.** `History.IsWholeAfterAQuickRestartWithAReplicaThatMissedTheOneBefore`. No cost was seen.

**Left open.** By reading, the mark can still come if two of the others settle before they answer.
