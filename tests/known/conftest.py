"""Every test here asserts the right behaviour where the program has an open bug, and is expected to fail.

No outcome fails the run, since many of the bugs are races. The summary tells the tests that showed their bug
from those that never reached their check, and from those that passed. Files named test_fixed_* only
share the lab: their tests must pass.
"""

import ctypes
import os
import subprocess
import threading
from concurrent.futures import Future
from inspect import signature
from pathlib import Path

import pytest
from lab import BugShown, Lab

TIME_LIMIT_S = 90
CLONE_NEWNET = 0x4000_0000
SHOWN, UNREACHED, PASSED = "showed its bug", "didn't reach its check", "passed"


def is_known(path):
    return path.parent == Path(__file__).parent and not path.name.startswith("test_fixed_")


def pytest_collection_modifyitems(items):
    for item in items:
        if is_known(item.path):
            item.add_marker(pytest.mark.xfail(reason="see docs/known-issues.md", strict=False))


def pytest_pyfunc_call(pyfuncitem):
    """Gives up on a test that takes too long. Its thread then fails by itself, as its sites are gone.

    An alarm wouldn't do: pytest-xdist doesn't always run tests on the main thread.
    """
    test, outcome = pyfuncitem.obj, Future()
    arguments = {name: pyfuncitem.funcargs[name] for name in signature(test).parameters}

    def run():
        try:
            outcome.set_result(test(**arguments))
        except BaseException as error:  # Skips too.
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    outcome.result(TIME_LIMIT_S)
    return True


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if not is_known(item.path):
        return
    if call.excinfo is None:
        if call.when == "call":
            report.known = PASSED, "its bug is fixed, or didn't show this time"
    elif not call.excinfo.errisinstance(pytest.skip.Exception):
        shown = call.excinfo.errisinstance(BugShown)
        why = str(call.excinfo.value) if shown else call.excinfo.exconly()
        report.known = SHOWN if shown else UNREACHED, " ".join(why.split())[:300]


def pytest_terminal_summary(terminalreporter):
    reports = [one for kind in terminalreporter.stats.values() for one in kind if hasattr(one, "known")]
    for outcome in SHOWN, UNREACHED, PASSED:
        chosen = sorted((one for one in reports if one.known[0] == outcome), key=lambda one: one.nodeid)
        terminalreporter.section(f"{outcome}: {len(chosen)}", "-")
        for one in chosen:
            terminalreporter.line(f"{one.head_line} ({one.duration:.0f} s): {one.known[1]}")


@pytest.fixture(scope="session", autouse=True)
def two_cores():
    """As in tests/cluster, but these sites are smaller."""
    if worker := os.environ.get("PYTEST_XDIST_WORKER"):
        first = 2 * int(worker.removeprefix("gw"))
        if len(cores := sorted(os.sched_getaffinity(0))) >= 2 * int(os.environ["PYTEST_XDIST_WORKER_COUNT"]):
            os.sched_setaffinity(0, cores[first:first + 2])


def isolate():
    """Gives this thread a new network namespace, so that its ports and its cuts touch nobody else."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        return False
    subprocess.run("ip link set lo up".split(), check=True)
    return True


@pytest.fixture
def lab(tmp_path):
    with Lab(tmp_path, isolate()) as made:
        yield made
