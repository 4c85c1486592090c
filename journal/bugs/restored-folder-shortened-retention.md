# A restored folder put an old `retention_s` in force

**Found by** a model testing the operator's tools.

**How it showed.** `retention_s` was raised from 20 to 0 after the backup. The folder was restored, `doctor` said that the stores ran with other settings, and the manual said to copy the bundles out and restart. 17,400 of 17,400 saved frames were deleted.

**Cause.** Settings aren't changes, so a restored folder doesn't fetch them, and nothing told an old setting from a new one.

**Fix.** The folder records when `retention_s` was changed, bundles carry that, and each store keeps the newest that it has run with. An older one never shortens it. `doctor` names both values, and the manual says to copy `meridian.toml` back.

**A hole in the fix.** A model that tried to break it raised `retention_s` in a 0.2 folder's first new bundles. That first record had no date, and a restored backup deleted 8,700 frames. A first record now compares with the bundle that it replaces.

**Rejected.** Asking the stores while bundling: a backup has old bundles in it, which can be copied out as they are. Refusing to start: one reboot of every machine would then stop all saving.

**What is left.** An old `meridian.toml` that is copied to a machine alone counts as an edit there. A store with a new disk has no record, but deletes nothing while three others keep a longer time. A change that only release 0.2 bundled has no date. Other settings still go back, which destroys nothing.

**Tests.** `tests/site/retention_date_test.cpp`, and `test_a_restored_folder_does_not_shorten_retention`.
