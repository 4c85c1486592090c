"""make_fixture.py OUT.tar.xz: makes a fixture for test_stored_data.py, with the release at $MERIDIAN_BINARY.

It holds a stopped site of six buses, its backup, `reads.json` with spans, and what that release printed.
A second site, in `devices`, stopped while its plain device's frames were held or waited for the stores.
The site's keys were made for it, and protect nothing.
"""

import json
import shutil
import sys
import tarfile
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path

sys.path[:0] = [str(Path(__file__).parents[2] / folder) for folder in ("cluster", "lab")]
from harness import Cluster, end, wait_for  # noqa: E402
from lab import Lab, let_pass  # noqa: E402

LINES = [(1, 2), (2, 3), (3, 4), (4, 5), (5, 6), (6, 1), (2, 5)]
CASE = "\n".join([
    "function mpc = ring", "mpc.version = '2';", "mpc.baseMVA = 100;", "mpc.bus = [",
    *(f"{bus} {3 if bus == 1 else 1} {10 * bus} {bus} 0 0 1 1 0 230 1 1.1 0.9;" for bus in range(1, 7)),
    "];", "mpc.gen = [", "1 210 0 300 -300 1.02 100 1 400 0;", "];", "mpc.branch = [",
    *(f"{a} {b} 0.005 0.04 0.02 0 0 0 0 0 1 -360 360;" for a, b in LINES),
    "];", ""])
READS = {
    "readings.csv": ["export"],
    "frames.csv": ["export", "--format", "frames"],
    "history.jsonl": ["history"],
    "events.jsonl": ["events", "--json"],
}
LIMITS = "name,kind,bus,low,high\nBus 4 low,voltage,4,1.05,1.2\n"
CONFIGURATION_CHANGING = 0x0400


def now() -> str:
    return datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def simulate(cluster: Cluster, seconds: float) -> None:
    simulator = cluster.simulate()
    cluster.wait_ready()
    time.sleep(seconds)
    end(simulator)


def fill(cluster: Cluster, out: Path) -> None:
    data = cluster.folder / "data"
    deleted_from = now()
    up = cluster.up()
    simulate(cluster, 1)
    wait_for(lambda: len(list(data.glob("*/expired"))) == 5, "retention to delete a window")
    end(up)
    config = cluster.folder / "meridian.toml"
    config.write_text(config.read_text().replace("retention_s = 1 ", "retention_s = 0 "))

    cluster.up()
    start = now()
    cluster.run("switch", 2, 5, "open")
    (out / "alarms.csv").write_text(LIMITS)
    cluster.run("alarms", out / "alarms.csv")
    simulate(cluster, 3)
    events = wait_for(lambda: cluster.run("events", "--from", start, "--json", check=False).stdout, "alarms")
    cluster.run("events", "--acknowledge", json.loads(events.splitlines()[0])["id"], "--note", "Seen")
    sealed = set(data.glob("*/*.segment"))
    wait_for(lambda: set(data.glob("*/*.segment")) - sealed, "a window to be sealed")
    cluster.run("switch", 2, 5, "release", "--at", now())
    simulate(cluster, 0.5)
    time.sleep(1)
    span = ["--from", start, "--to", now()]
    time.sleep(45)  # Until it has receipts. Stores that come back much later can vouch for nothing else.
    simulate(cluster, 0.5)
    time.sleep(1)
    with_logs = ["--from", start, "--to", now()]
    time.sleep(1)
    (out / "with-logs.csv").write_text(cluster.run("export", *with_logs).stdout)
    for name, (command, *options) in READS.items():
        (out / name).write_text(cluster.run(command, *span, *options, check=command != "events").stdout)
    deleted = ["--from", deleted_from, "--to", start]
    plan = {"span": span, "deleted": deleted, "with_logs": with_logs, "reads": READS}
    (out / "reads.json").write_text(json.dumps(plan))
    cluster.run("backup", out / "backup")
    # The last frames are only in the logs.
    cluster.kill(*(node["name"] for node in cluster.status()["nodes"]))


def strand_frames(out: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch, Lab(Path(scratch), False) as lab:
        site = lab.wired(paths=1).begin()
        meter = site.meters[1]
        spans = {"saved": let_pass(1)}
        for name in site.role("store"):
            site.running[name].terminate()
        spans["waiting"] = let_pass(2)
        meter.describes, meter.statuses[1] = lambda streaming: False, CONFIGURATION_CHANGING
        spans["held"] = let_pass(2)
        for process in site.running.values():
            process.terminate()
        for process in site.running.values():
            process.wait()
        for kind in "held-*", "waiting-*":
            assert any(file.stat().st_size for file in (site.folder / "data").glob(f"*/{kind}")), kind
        shutil.copytree(site.folder, out / "site")
        shutil.copy(lab.folder / "model" / "grid.m", out)
        (out / "spans.json").write_text(json.dumps(spans))


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch)
        (out / "ring.m").write_text(CASE)
        cluster = Cluster(out, "--grid", out / "ring.m", "--rate", 30, "--set", "retention_s=1")
        try:
            fill(cluster, out)
        finally:
            cluster.close()
        shutil.rmtree(cluster.logs)
        strand_frames(out / "devices")
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(out, ".")


if __name__ == "__main__":
    main()
