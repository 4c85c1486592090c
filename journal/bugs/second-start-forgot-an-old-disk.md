# An estimator that starts twice forgets that its disk was old

**Found by** a model testing the core.

**How it showed.** Three estimators were cut off from the stores and from the other two, and published alone. One went back to a snapshot, started, and was restarted before it could register. It then registered, and the two that held the estimates stopped. `history` lacked all 76 of them and exited with 0, in two runs of two. With a single start it exited with 3.

**Cause, by reading.** `Fence::take_in` merges the others' word of its own horizon into its ledger, which is saved before it settles. `known-from` is written only once it knows its past. So the second start finds a current ledger beside the snapshot's `known-from`, and vouches for the time between.

**Still open.** No fix was tried. The tester suggests saving no higher horizon for its own seat until `known-from` is on the disk.

**Test.** `test_an_old_disk_hides_no_loss_though_its_estimator_starts_twice` is expected to fail.
