# A dialled device's unannounced change went unmarked if its readers went

**Found by** the developers.

**How it showed.** A device changed its scale by 1.5% with no sign, and its concentrators were killed before they next asked for its configuration. Those frames were exported wrong, with no remark. So they were when its only reader was drained.

**Cause.** Only the next configuration shows such a change, and only to a reader that has the last one and the frames since. Those were kept on disk only for pushing devices, and dropped at a hand-over.

**Fix.** They are kept for every device. Before a hand-over the reader asks once more, and waits up to a second for the answer.

**It caused three bugs**, which a model testing the fix found.

- A concentrator that had stopped in good order put its last 5 s of good frames in conflict, if the device changed while it was down. It now asks once more as it stops, and forgets the frames that the answer confirms.
- On a slow disk an orderly stop waited for all streams' syncs with the devices' connections open, until the watchdog killed it: 2 s were lost, for 0.4. Dialled devices' frames are no longer synced, each file is a job of its own, and the connections close before the last saves.
- With a hung disk, each stream kept up to 64 MB of writes waiting. They now share 16 MB, which only the tester's script has checked: 60 streams levelled off at 61 MB in all. The process then [couldn't end](hung-disk-kept-a-concentrator.md) until the disk answered.

**What is left.** The frames aren't synced, so a power cut of all readers can lose the marks. Syncing each frame would take 60 syncs a second for each stream. A device with one client can also change in the 50 ms between that last answer and the hand-over.

**Test.** `test_a_dialled_devices_unannounced_change_is_marked_though_its_readers_go`. Both its cases were seen to fail without the fix, and so were the two tests after it in its file without theirs.

**Cost.** A write for each frame of a stream, on another thread. A hand-over begins 50 ms later, and a stop takes up to 0.5 s longer. A concentrator that was killed, and is down across a change, marks the last 5 s that it read, though another path saw that they were good.
