"""Open bugs that stop or refuse sound work, or doubt sound data."""

import time

from asking import running
from lab import promise, soon
from operating.test_restores import back_up, lose_and_restore
from shelves import WINDOW


def test_a_restore_doubts_only_the_last_twenty_seconds_before_its_backup(lab):
    site = running(lab)
    start = time.time()
    if (left_s := -start % (WINDOW / site.rate)) < 20:  # The backup must fall in or just after its window.
        start += left_s + 0.1
    time.sleep(start + 1 + 23 - time.time())
    back_up(site)

    def doubts():
        reads = [site.query(command, start, start + 1) for command in ("export", "history")]
        return [done.stderr for done in reads if done.returncode]

    assert not doubts()
    lose_and_restore(site)
    promise(soon(lambda: not doubts(), 10), doubts())
