# `restart` couldn't give full stores a shorter retention time

**Found by** a model testing the operator's tools. With three disks full, the manual's remedy failed at the first store every time, and nothing was acknowledged.

**Cause.** Two fixes met. A shorter time acts only once all but two stores have it, and `restart` waited for each store to take writes before it touched the next.

**Fix.** A store that was full counts as back once it runs and says so again. While it has no leave to delete, it holds up no other's restart. That also covers one or two full stores, where a working one has to restart before they get room.

**Test.** `test_a_restart_gives_full_stores_a_retention_time`.

**Cost.** With two stores full, acknowledgements pause while the third restarts.
