"""Open bugs that make a read of the archive mislead."""

import time

from asking import running
from lab import promise, rows_of, soon
from shelves import saved_span


def test_an_archive_whose_disks_were_all_emptied_does_not_read_as_complete(lab):
    site = running(lab)
    span, emptied = saved_span(site), site.role("store", "estimator")
    time.sleep(10)
    site.wipe(*emptied)
    site.start(*emptied)
    promise(not soon(lambda: (done := site.query("export", *span)).returncode == 0 and not rows_of(done), 40),
            "a saved second is gone, and `export` exits with 0")
