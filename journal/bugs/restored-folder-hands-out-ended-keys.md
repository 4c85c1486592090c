# A restored folder could issue nothing, or handed out what the site had ended

**Found by** two models testing the operator's tools.

**How it showed.** With a backup from before the users' certificates were renewed, every node refused the folder. With one from before a new MAC secret, the next bundles took
the current secret from all stores and concentrators. With one from before a rotation, the manual's first step gave the stations their ended keys, and 1,500 to 1,750 saved
frames were `bad signature` for good. Each command exited with 0.

**Cause.** Bundles copied whatever files the folder had, though it had fetched the changes that ended them. Issuing needed a link as a user in force. The stores' and
concentrators' secrets are derived from the estimators', and weren't derived again when that was copied back.

**Fix.** One function finds what the folder has lost. No bundle is made while there is any, and `credential renew` replaces it all in one change, so the order of the steps no
longer matters. If no node lets the folder's user in, it signs a certificate with the authority's key for the length of the call; a user who was removed stays out. Derived
secrets are written again before bundling.

**Dropped.** Leaving the ended file out of the bundle: `rsync --delete` would then take the working key from the station.

**Tests.** `test_a_restored_folder_hands_out_no_ended_key` and the two tests of a backup beside it, in `lab/operating/test_procedures.py`.

**Left.** The bundles that come back with the backup are as old as it is until that command has run. The manual says to copy none before.
