"""Upgrades under load. `make released` builds the program that they start from."""

import json
import math
import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import harness
import numpy as np
import pytest
from harness import BINARY, PATIENCE_S, ROOT, end, wait_for

sys.path.insert(0, str(ROOT))
from tools.history import frames, site  # noqa: E402

RATE = 60
RELEASED = Path(BINARY).parent / "released" / "0.5.0" / "build" / "meridian"
OLD_CLIENT = """
import itertools, sys
from meridian import Estimate, Filter, Site, Subscription
with Subscription(Site.load(sys.argv[1]), Filter()) as feed:
    estimate = next(record for record in itertools.islice(feed, 600) if isinstance(record, Estimate))
    print(len(estimate.bus), float(estimate.vm[estimate.vm > 0].mean()))
"""


def install(program, place):
    """As a package does: processes that run the old file go on with it."""
    shutil.copy(program, place.with_suffix(".new"))
    place.with_suffix(".new").rename(place)


def runs(pid, program):
    return os.path.samefile(f"/proc/{pid}/exe", program)


def test_up_follows_its_nodes_into_a_new_program(make_cluster, tmp_path, monkeypatch):
    program = tmp_path / "meridian"
    install(BINARY, program)
    monkeypatch.setattr(harness, "BINARY", program)
    cluster = make_cluster()
    up = cluster.spawn("up", "--restart")
    cluster.wait_up()
    assert "finished" in cluster.run("upgrade").stdout and cluster.run("audit").stdout == ""

    install(BINARY, program)
    cluster.run("restart", "gateway-1", "--pause", 0)
    assert "runs an older program than its nodes" in cluster.run("status").stdout
    assert not runs(up.pid, program)
    cluster.kill(*(node["name"] for node in cluster.status()["nodes"] if node["name"] != "gateway-1"))
    wait_for(lambda: all(node["up"] for node in cluster.status()["nodes"]), "the others to be back")
    pids = [node["pid"] for node in cluster.status()["nodes"]]
    wait_for(lambda: runs(up.pid, program), "up to follow")
    wait_for(lambda: "older program" not in cluster.run("status").stdout, "status to say so")
    assert [node["pid"] for node in cluster.status()["nodes"]] == pids

    cluster.kill("store-1")
    wait_for(lambda: cluster.node("store-1")["up"], "the new up to restart a node of the old one")
    end(up)
    assert not any(map(harness.is_running, pids))


def test_a_node_that_has_not_heard_of_the_upgrade_learns_of_it(make_cluster, tmp_path):
    cluster = make_cluster("--rate", 10)
    config = cluster.folder / "meridian.toml"
    config.write_text(config.read_text().replace("format = 6", "format = 1"))
    stale = shutil.copytree(cluster.folder, tmp_path / "stale")
    cluster.spawn("up")
    cluster.simulate()
    wait_for(lambda: all(node["detail"].get("waiting_for") == "`meridian upgrade`"
                         and node["detail"]["site"]["current"] for node in cluster.status()["nodes"]),
             "every node to wait for the upgrade")
    assert not cluster.status()["upgraded"]
    cluster.kill("store-2")
    refusal = cluster.run("upgrade", check=False)
    assert refusal.returncode == 1 and "don't answer: store-2" in refusal.stderr
    cluster.start("store-2")
    cluster.run("upgrade")
    cluster.wait_ready()
    assert all(node["detail"]["site"]["upgraded"] for node in cluster.status()["nodes"])

    # One that only dials and one that only listens, with empty disks and the folder as it was before.
    with ExitStack() as stack:
        for name in "concentrator-1", "store-5":
            cluster.kill(name)
            stack.callback(end, subprocess.Popen([BINARY, "node", stale, name]))
            wait_for(lambda: cluster.node(name)["up"], f"{name} to start")
            wait_for(lambda: cluster.report(name).get("site", {}).get("upgraded"), f"{name} to learn")
        cluster.wait_ready()


@pytest.mark.skipif(not RELEASED.exists(), reason="release 0.5 isn't built: run `make released`")
def test_a_released_site_is_upgraded_under_load(make_cluster, tmp_path, monkeypatch):
    released, release = RELEASED, "0.5.0"

    def use(program):
        monkeypatch.setattr(harness, "BINARY", program)

    program, record = tmp_path / "meridian", tmp_path / "sent"
    install(released, program)
    use(program)
    cluster = make_cluster("--buses", os.environ.get("MERIDIAN_UPGRADE_BUSES", 600), "--rate", RATE)
    up = cluster.up()
    simulator = cluster.simulate("--record", record)
    cluster.wait_ready()
    watch = cluster.watch("--buses", "none")
    first = watch.next(lambda record: record["counts"]["checked"] > 0)["time"]
    time.sleep(2)
    early = "--from", first, "--to", watch.next()["time"]
    time.sleep(12)  # By then no correction is still to come.
    readings, history = (cluster.run(command, *early).stdout for command in ("export", "history"))
    assert readings.count("\n") > 1000 and history.count("\n") > RATE
    cluster.run("user add", "ana", "--role", "viewer")
    audit = cluster.run("audit").stdout
    assert "ana" in audit

    refusal = subprocess.run([BINARY, "upgrade", cluster.folder], capture_output=True, text=True)
    assert refusal.returncode == 1 and "nothing was changed: install 0.6" in refusal.stderr
    install(BINARY, program)
    cluster.run("upgrade", "--note", "To 0.6")
    cluster.wait_ready()
    assert {node["version"] for node in cluster.status()["nodes"]} == {"0.6.0"}
    wait_for(lambda: runs(up.pid, program), "`up` to hand itself over to the new program")
    new_watch = cluster.watch("--buses", "all", "--every", 6)
    new_watch.next(lambda record: record["counts"]["anchored"] > 1)
    last = watch.next()["time"]

    use(released)
    old_watch = cluster.watch("--buses", "all", "--every", 6)
    seen = old_watch.next()
    end(old_watch.process)
    [same] = wait_for(lambda: [r for r in new_watch.records() if r["time"] == seen["time"]], "its twin")
    assert (seen["digest"], seen["counts"]) == (same["digest"], same["counts"])
    old_values, new_values = ([bus.get("vm", 0) for bus in one["buses"]] for one in (seen, same))
    assert old_values == pytest.approx(new_values)
    for command in "export", "history", "replay":
        refusal = cluster.run(command, "--from", last, "--to", seen["time"], check=False)
        assert refusal.returncode != 0 and "upgrade this program" in refusal.stderr, refusal.stderr
    old = dict(os.environ, PYTHONPATH=released.parents[1] / "python", PYTHONDONTWRITEBYTECODE="1")
    python = {"env": old, "text": True, "timeout": PATIENCE_S}
    printed = subprocess.check_output([sys.executable, "-c", OLD_CLIENT, cluster.folder], **python)
    count, mean = printed.split()
    assert int(count) == len(new_watch.next()["buses"]) and 0.9 < float(mean) < 1.1
    anchored = [bus for bus in new_watch.next()["buses"] if bus["status"] == "anchored"]
    turn = anchored[0]["va"]
    anchored.sort(key=lambda bus: math.remainder(bus["va"] - turn, 360))
    guard = released.parents[1] / "examples" / "angle_guard.py", cluster.folder
    ends = str(anchored[0]["bus"]), str(anchored[-1]["bus"])
    assert "TRIP" in subprocess.check_output([sys.executable, *guard, *ends, "0.1"], **python)

    use(program)
    cluster.kill("estimator-1")
    use(released)
    straggler = cluster.spawn("node", "estimator-1")
    use(program)
    wait_for(lambda: "refused estimator-1: it runs an older release" in cluster.log_tails(), "the refusal")
    assert f"estimator-1 runs {release}, which the others refuse" in cluster.run("status").stdout
    watch.next()
    end(straggler)
    cluster.start("estimator-1")
    cluster.wait_ready()

    assert cluster.run("audit").stdout.startswith(audit)
    assert cluster.run("export", *early).stdout == readings
    stored = cluster.run("history", *early).stdout.splitlines()
    for line, as_it_was in zip(stored, history.splitlines(), strict=True):
        # Names have come beside the numbers.
        unnamed = json.loads(line, object_hook=lambda entry: {k: v for k, v in entry.items() if k != "name"})
        assert unnamed.items() >= json.loads(as_it_was).items()
    slots = range(site.slot_of(first, RATE), site.slot_of(last, RATE))

    def all_acknowledged():
        sent = frames.StationRecord(record).within(slots)
        places, what = frames.places(sent), sent["what"]
        return np.isin(places[what == frames.HONEST], places[what == frames.ACKNOWLEDGED]).all()

    wait_for(all_acknowledged, "the last resent frames to be acknowledged")
    end(simulator)
    sent = frames.StationRecord(record).within(slots)
    exported = cluster.run("export", "--from", first, "--to", last, "--format", "frames").stdout
    archived = frames.read_export(exported.encode().splitlines(), slots, RATE)
    made = sent[sent["what"] == frames.HONEST]
    assert len(made) > 100 * len(slots)
    assert np.array_equal(np.sort(frames.identities(made)), np.sort(frames.identities(archived)))
    span = "--from", first, "--to", last, "--buses", "none"
    wait_for(lambda: cluster.run("history", *span, check=False).returncode == 0, "a whole history")
    told = cluster.run("history", *span).stdout.splitlines()
    digests = {(record["time"], record.get("digest")) for record in map(json.loads, told)}
    records = [record for record in watch.records() if first <= record["time"] < last]
    assert [site.slot_of(record["time"], RATE) for record in records] == list(slots)
    estimates = [record for record in records if record["type"] == "estimate"]
    assert {(record["time"], record["digest"]) for record in estimates} <= digests
    print(f"{len(made)} frames, {len(records)} timestamps, {len(records) - len(estimates)} skips")
    assert len(records) - len(estimates) < 10 * RATE


def test_a_restart_of_every_estimator_leaves_no_history_unknown(cluster):
    watch = cluster.watch("--buses", "none")
    first = watch.next()["time"]
    cluster.run("restart", *cluster.names("estimator"), "--pause", 0)
    span = "--from", first, "--to", watch.next()["time"], "--buses", "none"
    wait_for(lambda: cluster.run("history", *span, check=False).returncode == 0, "a whole history")
