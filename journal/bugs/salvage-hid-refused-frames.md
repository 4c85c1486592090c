# `roster salvage` reported success for frames that the stores refused

**Who found it.** A model testing the day's fixes, by reading.

**How it showed.** The frames were past the retention time. The command said that it had handed them over and exited with 0, so an operator would wipe their only copy.

**Cause.** It waited for the carrier's spool to empty, and a frame that is refused for good leaves the spool too. A frame that needed a verdict on its time even left the spool before the stores had answered.

**Fix.** A frame that comes out of the spool is marked so until the stores answer, and the concentrator is `spooling` until then. Its status counts such frames that were given up, by station and cause, in `spool_losses`. The command tells how many those grew by, and exits with 1. With a hold, a second run saves frames that are past the retention time.

**Limits.** If the carrier gives up waiting frames of its own for the same station meanwhile, they count too. Refused sightings don't count. Frames older than 30 days stay only in the folder.

**Tests.** `test_a_salvage_tells_of_the_frames_that_the_stores_refuse_as_too_old` and `ThoseThatHaveJustGotAVerdictCountAsSpooledUntilTheStoresAnswer`.
