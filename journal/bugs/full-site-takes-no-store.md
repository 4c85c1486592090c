# A site that had filled up couldn't be given another store

**Found by** a model testing the stores. `roster add store` failed after 30 s, and no store's status said why.

**Cause.** The command waited for repair to finish. Full stores each hold their own parts of the last windows, and have no room to merge them. They said that they lacked room only for windows older than a minute.

**Fix.** They say it for any window. `roster add` then asks only that all have caught up, which already means three copies of what was saved; and a newcomer takes no copy away.

**Test.** `test_a_site_that_has_filled_up_takes_another_store`.

**What is left.** If other files have filled the disks so that no store can seal its log, the newcomer can't catch up until some have room.
