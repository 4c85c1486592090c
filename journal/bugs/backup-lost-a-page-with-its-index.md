# One damaged index cost a backup a page of summaries

**Found by** the backup's author, who listed it as a limit, with the side files below.

**How it showed.** With one byte of each index changed, a restored site had no trend of a span whose frames were deleted. A side file that was rewritten at the same size came back as it had been before.

**Cause.** Tables can't be found without their index, which had one copy. A side file counted as unchanged while its size and identity were.

**Fix.** Each index is also kept among the pieces. A restore falls back on that, and a run puts it back if it is the current one. Every run reads side files of under 1 MiB again, and `--mend` reads them all.

**Test.** `test_a_backup_outlasts_damaged_indexes_and_sees_a_file_rewritten_in_place`. An earlier test spoilt an index to get damage that can't be mended, and now spoils a table.

**Cost.** The indexes take twice their room. A larger side file that was rewritten in place would still wait for `--mend`; no store writes one so.
