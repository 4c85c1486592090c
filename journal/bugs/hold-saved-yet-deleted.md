# A hold said Saved, and stores deleted the span

**Found by** models testing the stores and the operator's tools, at 10f388f.

**How it showed.** Three stores were cut off, or down, while `hold` said Saved. They went on deleting, and 1,800 to 2,600 acknowledged frames of the span were gone
with no machine lost. A store whose file of the hold had a rotten bit deleted its copies at its next start.

**Cause.** A store deleted by the holds that it knew, whether or not it was in touch with anybody. Any three stores make a change Saved.

**Fix.** A store deletes only under a leave of 3 s (`runtime/changes/leave.hpp`). It asks stores and estimators, and needs answers from a set that includes a holder of each
saved change. An answer carries no list: it follows the sender's news on the same link, so the store has only to finish fetching and applying. A hold is called Saved 3.3 s
after enough disks have it. The deleting thread checks leave and holds before each window, not once for a job, and takes back the record of windows that it then spares.
While nodes of 0.2 may run, new stores delete nothing, and both the judging node and the command want the hold on every store's disk.

**Considered and dropped.**

- Answering as soon as every store confirms the hold. It saves 3 s on a rare command, and adds a second way to be Saved that must also wait for deletions under way.
- Asking for leave with the old `ListRequest`, which 0.2 answers. It would keep deletion going during an upgrade, but sends every change's id each time, and a judge of 0.2 doesn't wait.
- Letting a lapse of leave make every window count as kept. Repair would then copy back whatever a slower store still has. The horizon only stands still.

**Found on the way.** `cluster/test_limits.py` failed twice in five runs, with the held window reading as deleted. The marks were right. Its export began a quarter of a slot before the
window, and so rightly reached into the deleted one before, whenever that had had frames. The test now starts inside the window. `hold` had the matching slip: it rounded its start up
to a slot, which left out a faster device's first frames if they were kept with the window before.

**What is left.** No lease covers a thread that is frozen between its check and the removal. That costs one store's copy of one window, which was past the retention time
before the hold was Saved.

**Tests.** `tests/world/holds_test.cpp`, and `world_seeds --holds`. With the leave and the wait patched out, four of the five fixed cases and 7 of the 10 seeds fail. The fifth checks that
deletion goes on with two machines down. Seeds 1 to 70 pass with the fix.

**Cost.** `hold` takes 3.3 s longer. A store out of touch, or on a site in mid-upgrade, deletes nothing and so fills. Each store with retention sends one small message to each store and
estimator every 0.75 s.
