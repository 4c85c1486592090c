# A killed restore of a machine refused to run again

**Found by** a model testing other testers' leads.

**How it showed.** `restore --machine` was killed between the estimator's folder and the store's. The next run refused, as a restore replaces nothing.

**Cause.** It puts several folders in place one by one, and didn't know its own.

**Fix.** Each folder gets a stamp of the backup and of its own files' names. A later run passes over a folder whose stamp still fits, and refuses any other as before.

**Test.** `test_a_restore_of_a_machine_that_stopped_between_its_folders_runs_again`.
