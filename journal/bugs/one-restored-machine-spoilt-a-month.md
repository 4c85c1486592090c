# Restoring one machine made a healthy site doubt a month

**Found by** a model testing the operator's tools.

**How it showed.** One machine got its data back with `restore --machine`. From then on, every read of a gap in the last 30 days exited with 3.

**Cause.** Every store took one disk's word that the site had been restored, and doubts are kept for ever.

**Fix.** The others ignore that word until the restored store has judged its start. It keeps the word only if the backup's last window turns out to be doubted, which takes the loss of three disks.

**Test.** `test_one_restored_store_brings_no_doubt_to_a_healthy_site`.

**Cost.** Until that store has caught up, its own answers still carry the doubt.
