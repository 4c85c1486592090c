"""Gives each test a lab of its own, and a limit of time."""

import ctypes
import subprocess
import threading
from concurrent.futures import Future
from inspect import signature

import cores
import pytest
from lab import Lab

TIME_LIMIT_S = 90
CLONE_NEWNET = 0x4000_0000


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


@pytest.fixture(autouse=True)
def own_cores(request):
    """These sites are tiny and mostly wait, so they share cores, unless their tests are timed."""
    with cores.reserved(alone=request.path.parent.name == "timed"):
        yield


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
