"""What a node asks of the kernel for each timestamp. These are counts, so they need no quiet machine."""

import signal
import subprocess
import time

import pytest

RATE = 30
# For one node of a site of 120 buses, in calm. Each is about a quarter over what was counted.
SYSTEM_CALLS_MAX = {
    "concentrator-1": 54,
    "estimator-1": 102,
    "store-1": 46,
    "gateway-1": 86,  # It also runs the detectors of events.
    "gateway-2": 71,
}


def calls_for_each_timestamp(pid, report):
    tracer = subprocess.Popen(["strace", "-fqc", "-Ucalls,name", "-o", report, "-p", str(pid)])
    began = time.monotonic()
    time.sleep(1.5)
    if tracer.poll() is not None:
        pytest.skip("strace may not attach here")
    tracer.send_signal(signal.SIGINT)
    tracer.wait()
    calls, total = report.read_text().split()[-2:]
    assert total == "total"
    return int(calls) / (RATE * (time.monotonic() - began))


def test_system_calls_stay_within_their_budgets(make_cluster, tmp_path):
    cluster = make_cluster("--buses", 120, "--rate", RATE, "--seed", 1)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    cluster.watch("--two-gateways").next()
    pids = {name: cluster.node(name)["pid"] for name in SYSTEM_CALLS_MAX}
    # Sealing, or a stall of the machine, adds calls now and then. A costlier path adds them every time.
    rounds = [
        {name: calls_for_each_timestamp(pid, tmp_path / name) for name, pid in pids.items()} for _ in range(3)
    ]
    counted = {name: round(min(calls[name] for calls in rounds), 1) for name in pids}
    print(counted)
    assert all(0 < counted[name] <= budget for name, budget in SYSTEM_CALLS_MAX.items()), counted
