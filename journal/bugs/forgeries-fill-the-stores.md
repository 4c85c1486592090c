# An owned concentrator could fill the stores with signed stations' forgeries

**Found by** the developers.

**How it showed.** A store took 600 forged frames of 8 KB for one signed station in 3 s. Only a concentrator's allowance of 4 MB/s limited them.

**Considered.** Checking every signed frame that isn't free. Backfill is never free, and a check takes about 50 µs of the store's own thread. With a tenth of 3,200 stations signed, backfill at three times the live rate would take 1.7 cores of each store. Refusing a failed frame for good would also lose the spool of a station with a wrong key, or from before it signed.

**Fix.** A store checks one frame in about 8 KB, picked by a secret seed, and charges a failure for all 8 KB. That credit grows as fast as the station's live allowance. When it is short, every frame is checked. Honest backfill costs at most 500 checks a second for each concentrator.

**What is left.** An unsigned station's frame has no proof, so a store can't tell what its concentrator made up from a month of backfill. The limit of 4 MB/s stays for those.

**Tests.** `ForgeriesTakeLittleMoreRoomThanGenuineFrames` and `SmallForgeriesComeNoFaster...` in `tests/store/admission_test.cpp`.
