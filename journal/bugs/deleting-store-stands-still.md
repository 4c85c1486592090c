# A store that stood still deleted a window after its hold was Saved

**Found by** the developer of [the leave](hold-saved-yet-deleted.md), and shown by delaying `unlink` with strace.

**Cause.** The leave was checked, and then the file removed. Any time can pass between the two.

**Fix.** The files are renamed first, and the leave and holds are checked after that. If they still allow it, the window had left the archive before any hold on it could be called Saved. If not, or if the store dies first, the files are put back.

**Tests.** `Deleting.*` in tests/store/retention_test.cpp. They have a stub for the leave and no hold, as a model checking replaced tests found. So `test_a_store_that_stands_still_as_it_deletes_respects_a_hold` is back, on real programs.
It stalls the rename, or the unlink after it, until a hold is Saved. Whatever is in the archive then must stay. The first fails without the second check of the leave, and the other without the rename.

**What is left.** A disk so full that it refuses the rename has its file removed directly, or it could never get room.

**Cost.** One rename for each segment.
