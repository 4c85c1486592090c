# An owned concentrator can fill the stores

**Found by** the developers. It is still open, and no fix was built.

**Why it stays.** An unsigned station's frame has no proof, so a store can't tell what its concentrator made up from what a large device sent, live or as 30 days of backfill. Both must be saved, and any limit
that stops the one refuses the other. The limit of 4 MB/s for each concentrator is that trade.

**Considered.** Checking the signature of every outsize frame of a signed station. That would pass the test and change nothing: the same concentrator can spend the same allowance on backfill of ordinary size, or on an unsigned station. And a large device with a wrong key would have none of its frames archived.
Refusing all such traffic in a disk's last tenth. Plain devices with large frames would then lose them while there was room.

**Test.** `Admission.DISABLED_ForgeriesTakeLittleMoreRoomThanGenuineFrames`.
