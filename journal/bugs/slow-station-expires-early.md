# Retention deleted a slow station's frames early

**Found by** a model testing the stores, at 10f388f. The half second after a step back was known from the random test of retention.

**How it showed.** With 60 s of retention and a third of the stations' clocks 45 s behind, all their live frames were gone within 41 s.

**Cause.** The retention clock goes by the median station's stamps, so that any frame behind the median counted as backfill.

**Fix.** `RetentionClock` also keeps the same kind of record for the oldest stamp of any frame that was saved and came live, and deletion goes by the earlier of the two times. Refusal still goes by the median.
With one time for both, a station that stayed just inside the horizon would push it back for ever. As it is, the archive is at most twice as long. A store with a new disk starts from the earlier time.

Counting backfill too would not need the concentrator's word for what is live, but one agent back from a long outage would then nearly double every disk's use.

The record first had a file of its own. That second sync, on the thread that shelves, made `Repair.ALongOneKeepsNoLiveWindowInMemory` fail, so it went into `clock`.

**What is left.** That only its own stores kept such a frame was [a bug of its own](successor-skips-a-slow-stations-frames.md).
The record is saved within half a second of a fall; all three holders crashing within that time, with the station silent afterwards, would forget it.

**Tests.** Three in `tests/store/retention_test.cpp`: two that fail without the fix, and one that bounds what is kept.

**Cost.** A live frame that is behind makes its stores keep all windows that much longer, for one retention time. `clock` has format 2. Ordinary deletion comes up to a second later.
