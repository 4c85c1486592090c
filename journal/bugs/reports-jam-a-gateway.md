# Four scans at once jammed a gateway for good

Found by a model testing the guards. After a few scans had waited at a gateway, it never saved another report, though every node was ready. A model testing switching found its twin: with one group's stores down, `meridian scada` sent its first 2,500 rows for ever, and the healthy cells missed later rows while their feed looked alive.

`Mirror` kept every put, and sent them all at each dial. A store closes a link on which over 1,024 requests wait, so the same burst followed every closing. In `meridian scada` a failed batch went back into a set that was ordered by row, ahead of newer changes, and every request was a heartbeat.

The outbox is now a `Book`, so what waits is merged by key and is bounded by the points. Each link has a window of 128 kB. Events share the code. Their outbox used to drop its oldest entry at 20,000 with only a log line, and now overflows at 64 MB with the book's own note of the loss, which reaches the stores. Rows wait in the order in which they came, and a failed batch goes to the back. A request that leaves rows behind carries no heartbeat. A gateway no longer waits out its 2 s for a shard that it knows to be lost, once another has saved.

My first design counted a put as saved once three stores had synced its number. That is wrong after a merge, which moves the put to a later number. So a link vouches for all puts only when it has synced what was the last entry at the time of sending. Shortening the heartbeat's life was no use either: its least is 1 s, and retries come twice a second.

The cost is that a scan now takes two or more syncs at each store, and that a feed of over 2,500 rows reads as stale in every cell while one group is lost.

`test_scans_that_waited_out_an_outage_are_saved_and_jam_nothing` and `RowsThatFailAgainAndAgainKeepNoOtherWaiting` fail without the fix.
