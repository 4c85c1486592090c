# A dispute lapsed after a minute, or at a restart

**Found by** the developer of [the earlier fix](silence-cleared-a-signed-station.md).

**How it showed.** A signed voltage read 10% low. A minute after its only opponent fell silent, its bus was `anchored` outside its bound.

**Cause.** A timer ended the dispute, though time is no evidence. Disputes were also only in memory, and were learnt only from estimates that heard the opponent.

**Fix.** The timer is gone. Replicas also learn a dispute from another's `quarantined` flag, and keep it in the file `disputes`. Who was silent during the dispute is now kept by name. Otherwise a new model would make an opponent of a station that never worked, now for good.

**Tests.** `test_a_bad_signed_sensor_is_not_believed_after_its_opponents_long_silence` was an expected failure. `PartialEvidence.ADisputeReachesANewcomerAndEndsWithItsOpponentsReturn` and `Recollection.ADisputeOutlastsARestartUntilAnEstimateEndsIt` fail without the fix. The last line of `AnOpponentsSilenceClearsNoSignedStation` required the lapse, and now forbids it.

**What failed.** The file first held only the channels. After a restart of all estimators, a station that had never worked then counted as an opponent, and kept a mended sensor `contested` for good. `test_a_dispute_outlasts_a_restart_of_all_and_ends_though_a_bystander_stays_silent` shows that on running processes.

**Cost.** A liar that is switched off keeps its victim `contested` until it returns or leaves the model, unless another station bears the victim out. It could do as much by lying on. No mean count changed in 432 timestamps of the storm at 11,000 buses.

**What is left.** A `quarantined` flag doesn't tell who was silent, so once no replica that saw the dispute is left, every silent station nearby counts. Disputes aren't fetched from the stores, so the loss of all five disks forgets them.
