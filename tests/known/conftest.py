"""Every test here asserts the right behaviour where the program has an open bug, and must fail at that check.

One that fails anywhere else fails the run. So does one that passes.
"""

from pathlib import Path

import pytest
from fixtures import lab, pytest_pyfunc_call, own_cores  # noqa: F401
from lab import BugShown


def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.parent == Path(__file__).parent:
            item.add_marker(pytest.mark.xfail(reason="a known issue", raises=BugShown, strict=True))
