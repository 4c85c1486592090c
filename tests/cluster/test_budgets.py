"""What a node asks of the kernel for each timestamp. These are counts, so they need no quiet machine."""

import signal
import subprocess
import time

import pytest

RATE = 30
# For one node of a site of 120 buses, in calm. Each is about a quarter over what was counted.
SYSTEM_CALLS_MAX = {"concentrator": 54, "estimator": 102, "store": 46, "gateway": 86}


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
    pids = {role: cluster.node(f"{role}-1")["pid"] for role in SYSTEM_CALLS_MAX}
    # Sealing, or a stall of the machine, adds calls now and then. A costlier path adds them every time.
    rounds = [
        {role: calls_for_each_timestamp(pid, tmp_path / role) for role, pid in pids.items()} for _ in range(3)
    ]
    counted = {role: round(min(calls[role] for calls in rounds), 1) for role in pids}
    print(counted)
    assert all(0 < counted[role] <= budget for role, budget in SYSTEM_CALLS_MAX.items()), counted
