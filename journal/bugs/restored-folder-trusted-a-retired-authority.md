# A restored folder put a retired authority back in trust

**Found by** a model testing the operator's tools.

**How it showed.** The folder was backed up between the second and third steps of replacing a stolen authority, and restored after the last. `credential renew` told the operator to copy the bundles over, and then
every machine trusted the stolen authority again. `doctor` passed, and `authority retire` said that there was no older one.

**Cause.** Trust is only the file `authority.crt`, and nothing held it against the site's record of the retirement.

**Fix.** A folder that trusts more than its newest authority after a retirement makes no bundles and renews nothing, and `doctor` fails. Each says to run `authority retire`, which then mends the folder.

**What was dropped.** Mending the file unasked. Release 0.2 could leave a new key whose change was refused, and trusting only that one would lock every node out. For the same reason the check
asks that the user's own certificate is the newest authority's.

**Test.** `test_a_restored_folder_hands_out_no_retired_authority`, which failed without the fix. The tester's script expected the old advice, so it was rerun with either advice allowed.

**What a tester then found.** With a backup from just after the first step, the user's certificate is the old authority's, so the check passed and every command refused in a circle. `authority retire` now gets in
with a certificate made for the call, as `credential renew` does, and the check goes by that one. The test has this backup too.
