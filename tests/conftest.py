"""All Python tests run from one queue, the long ones first."""

import functools
from pathlib import Path

import pytest

TESTS = Path(__file__).parent
FIRST = "test_upgrade.py", "test_stored_data.py"


@functools.cache
def shares_a_site(file):
    return 'scope="module"' in (TESTS.parent / file).read_text()


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: (item.path.name not in FIRST, item.path.parent.name != "cluster"))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    """It hands out one test at a time, or a whole file whose tests share a site."""
    from xdist.scheduler import LoadScopeScheduling

    class OneAtATime(LoadScopeScheduling):
        def _split_scope(self, nodeid):
            file = nodeid.partition("::")[0]
            return file if shares_a_site(file) else nodeid

    return OneAtATime(config, log)
