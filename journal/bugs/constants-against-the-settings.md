# Constants of time that only fitted the default settings

**Found by** models testing the core at the ends of the settings' ranges.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `deadline_ms = 1500` and a stall gave about 130 all-dark estimates, never corrected | Concentrators resend 300 ms, and call older slots complete | Past that span a slot closes only with its usual attendance, and none is asked for | `Estimators.AStallUnderALongDeadlineGivesNoEstimateWithoutItsFrames` |
| Found by reading: at W = 180 ms the last in line asks for frames after 300 ms | The same constant | The span follows W, hop and the deadline | `Feed.ResendsForAsLongAsTheLastReplicaInLineMayAsk` |
| `deadline_ms = 5000` told a prompt subscriber that it read too slowly | The sequencer passed over slots after 2 s. It also kept only 2 s of slots, though 5 s can fall due at once. | Both allow for the deadline | `Sequence.APromptSubscriberIsNeverCalledSlowUnderALongDeadline` |
| `wait_ms = 180` and a silent slow station cost every other timestamp | A slot was skipped 150 ms after its successor, whatever W | Not before the expected age and a takeover | `Sequence.ASlotThatWaitsOutALongWaitIsNotSkippedForItsSuccessor` |
| `deadline_ms = 100`: three estimators skipped for good after two slow ones died | The round trip counted replicas that weren't heard | Only those that are heard; of the last three, the furthest | `Estimators.TwoThatWereSlowAndHaveDiedCostNoSkipUnderAShortDeadline` |
| A subscriber stayed 4 s behind for good, at 240 frames/s or with a slow clock | Past 256 waiting estimates the newest were dropped | The room follows the deadline, and a lone skip is passed on when it runs short | `Merger.DropsNoEstimateThatWaitsBehindALoneSkipByASlowClock` |

Resending as far back as the deadline was considered and dropped: at 10 s, every change of the line would send seconds of frames to a replica that is short of time.

**Cost.** Under a long deadline a concentrator keeps and resends up to 240 ms more, and a gateway can hold a deadline's worth of estimates more for a second.
