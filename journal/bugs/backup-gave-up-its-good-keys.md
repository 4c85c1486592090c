# A backup gave up its good keys, and a sound one didn't restore

**Found by** a model testing the operator's tools.

**How it showed.** After a key in the site's folder was deleted or overwritten, the next run exited with 0 and deleted its good copy. A tar file beside a user's bundle, or a renewed certificate that was revoked by its serial number, also spoilt the restore. `verify` called each backup sound.

**Cause.** A run copied the site's files without looking at them, `verify` checked only digests, and a restore threw everything away if one bundle failed.

**Fix.** One inspection serves `backup`, `verify` and `restore`. It loads the site, checks certificates against the authority, stations' keys against the site's record, and MAC secrets against each other and the earlier backup. A faulty file gives way to the earlier copy, and the run exits with 3. A restore issues anew what is lost or ended, passes over stray files, and survives a failed bundle. Parsing alone wouldn't do, as a key with one wrong digit parses. Rehearsing a whole restore was rejected, as it would leave keys in the temporary folder after a kill.

**Tests.** `test_a_backup_keeps_its_good_keys_and_restores_beside_stray_files`.

**Cost.** Each run loads the site once more, and checks a signature for each certificate.

**A gap that a model found on testing the fix.** A retired `authority.key` passed the inspection, as former authorities counted, and replaced the good one. The key must now be the newest trusted authority's, and `authority.crt` mustn't go back behind the earlier backup's. `test_an_earlier_authority_replaces_nothing_in_a_backup` shows both.
