# `doctor` said that retention waits for the upgrade

Found by a model testing the operator's tools. On a site of release 0.4 that ran 0.5, `doctor` said that retention waits for `meridian upgrade`, while the stores went on deleting.

The sentence was printed for any unfinished upgrade, and no store waits for this one. `doctor` now says only that the upgrade isn't finished.

`test_doctor_promises_no_pause_of_retention_during_an_upgrade` fails without the fix.
