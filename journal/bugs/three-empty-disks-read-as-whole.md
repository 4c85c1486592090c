# Three disks replaced at once read as whole

**Found by** a model fixing the stores' losses, which left it open, and shown by a model writing tests of open bugs.

**How it showed.** The three holders of a station's frames were given empty disks. All five stores caught up, and `export` exited with 0 without the frames.

**Cause.** The answers of all five count as proof, because at most two machines are lost at a time. Nothing checked that.

**Fix.** `storage/store/coverage/origins.cpp`. A disk gets a random id, and is *new* from an empty start until its store has caught up. The store then notes the other disks' ids, so that it can tell a new site's slow starters from
replacements. Three new disks in a shard that an older member didn't begin with are a wipe, which every store records: reads of anything up to then are incomplete. A new store answers no reader until it
has heard the others, for up to 3 s. Three data volumes that weren't mounted look the same, so if one of the former disks comes back and has been copied, the record shrinks to what came after its last window.

**Considered.** Remembering which windows of a shard had data: a stand-in's few frames hide the loss. Comparing the times at which disks were made: a step of a clock, or backfill into a new site, gives a false loss for good.

`Repair.ALongOneKeepsNoLiveWindowInMemory` failed with this change. The first guess was that writing the disk's id put off the store's start, so that moved to the background. But the test also failed on 12 of 24 seeds
without the change, with the same peak of memory: its measure of a second's frames depended on when the store began to take them. It now takes the median growth.

**Tests.** `Losses.OfThreeDisks*` and `Losses.AreNotSeenInDisksThatAreReplacedTwoAtATime`, and `test_frames_that_went_with_three_disks_are_known_to_be_lost` on real programs.

**What is left.** All five disks of a shard replaced at once, or three put back from old backups, leave no witness. Nor is it noticed before the upgrade to 0.3 is finished.

**Cost.** The whole past of all shards reads as incomplete, even where the three held nothing that the other two lack, and `doctor` fails until retention has passed it.
