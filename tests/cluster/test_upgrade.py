"""Upgrades under load. `make released` builds the program that they start from."""

import csv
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
from harness import BINARY, PATIENCE_S, ROOT, end, read_rows, wait_for, write_rows

sys.path.insert(0, str(ROOT))
from tools.history import frames, site  # noqa: E402

RATE = 60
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


def bytes_for_an_estimate(cluster):
    """What a gateway takes in. Compact ones are far smaller, and a stall only adds other traffic."""
    first = cluster.report("gateway-1")
    wait_for(lambda: cluster.report("gateway-1")["estimates"] > first["estimates"] + 10, "estimates")
    last = cluster.report("gateway-1")
    return (last["bytes_received"] - first["bytes_received"]) / (last["estimates"] - first["estimates"])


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
    cluster = make_cluster("--buses", 400, "--rate", 10)
    config = cluster.folder / "meridian.toml"
    config.write_text(config.read_text().replace("format = 6", "format = 1"))
    stale = shutil.copytree(cluster.folder, tmp_path / "stale")
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    assert not cluster.status()["upgraded"]
    cluster.kill("store-2")
    refusal = cluster.run("upgrade", check=False)
    assert refusal.returncode == 1 and "don't answer: store-2" in refusal.stderr
    cluster.start("store-2")
    plain = min(bytes_for_an_estimate(cluster) for _ in range(3))
    cluster.run("upgrade")
    wait_for(lambda: bytes_for_an_estimate(cluster) < 0.6 * plain, "compact estimates")
    assert all(node["detail"]["site"]["upgraded"] for node in cluster.status()["nodes"])

    # One that only dials and one that only listens, with empty disks and the folder as it was before.
    with ExitStack() as stack:
        for name in "concentrator-1", "store-5":
            cluster.kill(name)
            stack.callback(end, subprocess.Popen([BINARY, "node", stale, name]))
            wait_for(lambda: cluster.node(name)["up"], f"{name} to start")
            wait_for(lambda: cluster.report(name).get("site", {}).get("upgraded"), f"{name} to learn")
        cluster.wait_ready()


@pytest.mark.parametrize("flags, status", [(["--still"], "checked"), ([], "anchored")])
def test_running_estimators_take_up_the_new_method_when_the_upgrade_is_finished(make_cluster, flags, status):
    """The old method takes moved taps for bad readings, so among them it may never check a bus."""
    cluster = make_cluster("--buses", 100, "--rate", 10)
    config = cluster.folder / "meridian.toml"
    config.write_text(config.read_text().replace("format = 6", "format = 3"))
    cluster.up()
    cluster.simulate(*flags)
    cluster.wait_ready()
    watch = cluster.watch("--buses", "all")
    first = watch.next(lambda record: record["counts"][status] > 0)
    assert not first.get("taps")
    cluster.run("upgrade")
    watch.next(lambda record: record.get("taps"), "an estimate with tap settings")
    watch.next(lambda record: record.get("taps") and record["counts"]["checked"] > 50, "checked buses")
    span = "--from", first["time"], "--to", watch.next()["time"]

    def outcomes():
        rows = csv.DictReader(cluster.run("replay", *span, check=False).stdout.splitlines())
        return {(row["release"], row["outcome"]) for row in rows}

    wait_for(lambda: outcomes() == {("older", "confirmed"), ("this", "confirmed")}, "both to be confirmed")


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_a_released_site_is_upgraded_under_load(make_cluster, tmp_path, monkeypatch, release):
    released = Path(BINARY).parent / "released" / release / "build" / "meridian"
    if not released.exists():
        pytest.skip(f"release {release} isn't built: run `make released`")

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

    install(BINARY, program)
    names = [node["name"] for node in cluster.status()["nodes"]]
    cluster.run("restart", *names[::2], "--pause", 1)
    assert [node["version"] != release for node in cluster.status()["nodes"]] == [
        name in names[::2] for name in names
    ]
    refusal = cluster.run("upgrade", check=False)
    assert refusal.returncode == 1 and " ".join(names[1::2]) in refusal.stderr
    # Old and new nodes must build the same model from a change.
    model, candidate = watch.next()["model"], tmp_path / "candidate"
    cluster.run("model export", candidate)
    channels = read_rows(candidate / "channels.csv")
    write_rows(candidate / "channels.csv", [channels[0] | {"sigma": "0.002"}, *channels[1:]])
    cluster.run("model stage", candidate, "second")
    cluster.run("model activate", "second")
    watch.next(lambda record: record["model"] != model, "the second model")
    cluster.run("restart", *names[1::2], "--pause", 1)
    new_watch = cluster.watch("--buses", "all", "--every", 6)
    new_watch.next()
    before = [node["detail"]["started"] for node in cluster.status()["nodes"]]
    cluster.run("upgrade")
    wait_for(lambda: runs(up.pid, program), "`up` to hand itself over to the new program")
    time.sleep(3)
    assert [node["detail"]["started"] for node in cluster.status()["nodes"]] == before
    last = watch.next()["time"]

    use(released)
    old_watch = cluster.watch("--buses", "all", "--every", 6)
    seen = old_watch.next()
    end(old_watch.process)
    [same] = wait_for(lambda: [r for r in new_watch.records() if r["time"] == seen["time"]], "its twin")
    assert (seen["digest"], seen["counts"]) == (same["digest"], same["counts"])
    old_values, new_values = ([bus.get("vm", 0) for bus in one["buses"]] for one in (seen, same))
    assert old_values == pytest.approx(new_values)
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
        assert json.loads(line).items() >= json.loads(as_it_was).items()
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
    told = cluster.run("history", "--from", first, "--to", last, "--buses", "none").stdout.splitlines()
    digests = {(record["time"], record.get("digest")) for record in map(json.loads, told)}
    records = [record for record in watch.records() if first <= record["time"] < last]
    print(f"{len(made)} frames and {len(records)} timestamps")
    assert [site.slot_of(record["time"], RATE) for record in records] == list(slots)
    estimates = [record for record in records if record["type"] == "estimate"]
    assert {(record["time"], record["digest"]) for record in estimates} <= digests
    assert len(estimates) > 0.95 * len(records)
    if skipped := len(records) - len(estimates):
        pytest.xfail(f"{skipped} timestamps were skipped: see docs/known-issues.md")


def test_release_0_3_reads_rightly_or_is_told_why_not(make_cluster, tmp_path, monkeypatch):
    released = Path(BINARY).parent / "released/0.3.0/build/meridian"
    if not released.exists():
        pytest.skip("release 0.3.0 isn't built: run `make released`")

    def old(command, *arguments):
        return subprocess.run([released, command, cluster.folder, *arguments], capture_output=True, text=True,
                              timeout=PATIENCE_S)

    def is_refused(span):
        reads = [old(command, *span) for command in ("export", "history")]
        return all(done.returncode != 0 and "upgrade this program" in done.stderr for done in reads)

    def next_span():
        first = watch.next()["time"]
        time.sleep(1)
        return "--from", first, "--to", watch.next()["time"]

    with monkeypatch.context() as patch:
        patch.setattr(harness, "BINARY", released)
        cluster = make_cluster("--grid", ROOT / "examples/five-buses/grid.raw", "--rate", 120)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    watch = cluster.watch("--buses", "none")
    early = next_span()
    time.sleep(12)  # By then no correction is still to come.
    cluster.run("upgrade")
    # It may exit with 0 only once the stores vouch for the older archive.
    wait_for(lambda: cluster.run("backup", tmp_path / "backup", check=False).returncode == 0, "a backup")
    assert is_refused(next_span())
    done, history = old("export", *early), cluster.run("history", *early).stdout
    assert done.returncode == 0 and done.stdout.count("\n") > 100

    cluster.close()
    shutil.rmtree(cluster.folder)
    harness.meridian("restore", tmp_path / "backup", cluster.folder)
    cluster.up()
    wait_for(lambda: all(cluster.report(name)["caught_up"] for name in cluster.names("store")), "catch-up")
    assert is_refused(early)
    wait_for(lambda: cluster.run("history", *early, check=False).returncode == 0, "a whole history")
    assert cluster.run("history", *early).stdout == history
