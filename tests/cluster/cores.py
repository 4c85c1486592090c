"""Shares the machine's cores out among the processes of pytest-xdist, one process to a core.

Each four processes have four cores. Spread more thinly, a site's threads keep waking idle cores. A virtual
machine waits for its host each time, and with a busy host several sites together come to a standstill.
"""

import fcntl
import os
import tempfile
from contextlib import contextmanager
from pathlib import Path

GROUP_SIZE = 4
ALL = sorted(os.sched_getaffinity(0))


@contextmanager
def reserved(alone):
    """Waits until the group's cores are free, or else only until nobody has them alone."""
    if "PYTEST_XDIST_WORKER" not in os.environ:
        yield
        return
    groups = max(1, len(ALL) // GROUP_SIZE)
    group = int(os.environ["PYTEST_XDIST_WORKER"].removeprefix("gw")) % groups
    os.sched_setaffinity(0, ALL[group * len(ALL) // groups:(group + 1) * len(ALL) // groups])
    name = Path(tempfile.gettempdir()) / f"meridian-cores-{os.environ['PYTEST_XDIST_TESTRUNUID']}-{group}"
    with name.open("w") as lock:
        # Those who share would otherwise keep one who doesn't waiting for ever.
        with name.with_suffix(".queue").open("w") as queue:
            fcntl.flock(queue, fcntl.LOCK_EX)
            fcntl.flock(lock, fcntl.LOCK_EX if alone else fcntl.LOCK_SH)
        yield
