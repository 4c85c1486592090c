"""The archive's commands, against real processes."""

from __future__ import annotations

import csv
import io
import json
import math
import shutil
import subprocess
import time
from collections import Counter
from datetime import datetime, timezone
from operator import itemgetter
from pathlib import Path

from comtrade_reader import read_record
from harness import BINARY, Cluster, wait_for

Row = dict[str, str]


def span_of(cluster: Cluster, seconds: int) -> tuple[list[str], int]:
    """Lets frames flow and be saved. Returns the span as options, and how many of its slots have frames.

    A simulator that falls behind leaves whole slots out, for all stations alike.
    """

    def present(begin: datetime, end: str) -> set[int]:
        rows = table(cluster, "completeness", "--from", begin.isoformat(), "--to", end)
        return {int(row["present"]) for row in rows}

    called = datetime.now(timezone.utc)
    wait_for(lambda: min(present(called, "now")) > 0, "every station to have begun")
    start = datetime.now(timezone.utc)
    time.sleep(seconds)
    wait_for(lambda: min(present(start, "now")) >= 60 * seconds, "frames of every station")
    end = datetime.now(timezone.utc)
    wait_for(lambda: min(present(end, "now")) >= 60, "later frames")
    counts = wait_for(lambda: len(found := present(start, end.isoformat())) == 1 and found,
                      "all stations to have as many frames")
    return ["--from", start.isoformat(), "--to", end.isoformat()], counts.pop()


def table(cluster: Cluster, command: str, *arguments: object, check: bool = True) -> list[Row]:
    return list(csv.DictReader(io.StringIO(cluster.run(command, *arguments, check=check).stdout)))


def stores_that_say(cluster: Cluster, claim: str) -> int:
    """On a busy machine a store may be too slow to answer, which must not pass for a yes."""
    nodes = cluster.status()["nodes"]
    return sum(node["detail"][claim] for node in nodes if node["role"] == "store" and node["up"])


def test_every_form_of_export_holds_each_frame_once(cluster: Cluster, tmp_path: Path) -> None:
    span, slots = span_of(cluster, 2)
    readings = table(cluster, "export", *span)
    counts = Counter((row["station"], row["channel"]) for row in readings)
    assert len(counts) == len(list(csv.DictReader((cluster.folder / "channels.csv").open())))
    assert set(counts.values()) == {slots}
    assert {row["quality"] for row in readings} == {""}

    frames = table(cluster, "export", *span, "--format", "frames")
    identity = itemgetter("time", "station")
    assert set(map(identity, frames)) == set(map(identity, readings))
    assert len(frames) == slots * len({row["station"] for row in readings})
    assert {row["judgement"] for row in frames} == {"verified", "unsigned"}

    station, channel = next(iter(counts))
    magnitudes = [float(row["magnitude"]) for row in readings
                  if (row["station"], row["channel"]) == (station, channel)]
    point = table(cluster, "trend", *span, "--stations", station, "--channels", channel, "--points", 1)[0]
    assert abs(float(point["mean"]) - sum(magnitudes) / slots) < 1e-6
    assert abs(float(point["maximum"]) - max(magnitudes)) < 1e-6

    for _ in range(2):  # The second run replaces the first one's files.
        cluster.run("export", *span, "--stations", station, "--format", "comtrade", "--out", tmp_path)
    samples = {sample.time: sample for sample in read_record(tmp_path / f"station-{station}.cfg")}
    assert len(samples) == len((tmp_path / f"station-{station}.dat").read_text().splitlines()) == slots
    for row in (row for row in readings if row["station"] == station):
        sample = samples[datetime.fromisoformat(row["time"])]
        for quantity in ("magnitude", "angle"):
            assert math.isclose(sample.analogs[f"{row['channel']} {quantity}"], float(row[quantity]),
                                rel_tol=1e-6, abs_tol=1e-7)
        assert not sample.statuses["conflict"] and abs(sample.analogs["frequency"] - 60) < 0.1

    for wrong, cause in ((["--stations", "60000"], "no station 60000"), (["--channels", "nope"], "'nope'")):
        done = cluster.run("export", *span, *wrong, check=False)
        assert done.returncode != 0 and cause in done.stderr and not done.stdout
    assert "not a time" in cluster.run("export", "--from", "01/02/2027", "--to", "now", check=False).stderr
    assert cluster.run("forecast").stdout.count("store-") == 5


def test_history_and_replay_agree_with_what_was_published(cluster: Cluster, tmp_path: Path) -> None:
    watch = cluster.watch("--corrections")
    watch.next()
    span, slots = span_of(cluster, 1)
    start, end = (datetime.fromisoformat(text) for text in span[1::2])
    published = {(record["time"], record["version"]): record for record in watch.records()
                 if record["type"] == "estimate" and start <= datetime.fromisoformat(record["time"]) < end}
    assert published

    def archived() -> dict[tuple[str, int], dict[str, object]] | None:
        records = map(json.loads, cluster.run("history", *span).stdout.splitlines())
        found = {(record["time"], record["version"]): record for record in records}
        return found if found.keys() >= published.keys() else None

    history = wait_for(archived, "the published estimates to be archived")
    for key, record in published.items():
        assert (history[key]["digest"], history[key]["buses"]) == (record["digest"], record["buses"])
    confirmations = table(cluster, "replay", *span, check=False)
    assert len(confirmations) >= len(history)
    assert {row["outcome"] for row in confirmations} == {"confirmed"}

    cluster.run("replay", *span, "--out", tmp_path / "afresh")
    states = list(csv.DictReader((tmp_path / "afresh" / "states.csv").open()))
    assert len(states) == slots * 120
    best = min(published.values(), key=lambda record: len(record["measurements"]))
    again = {int(row["bus"]): row for row in states if row["time"] == best["time"]}
    for bus in best["buses"]:
        if "vm" in bus:
            assert abs(float(again[bus["bus"]]["vm"]) - bus["vm"]) <= 5 * bus["sigma"]


def test_two_stores_are_destroyed_twice_and_nothing_is_lost(cluster: Cluster) -> None:
    span, _ = span_of(cluster, 1)
    before = cluster.run("export", *span).stdout
    wait_for(lambda: stores_that_say(cluster, "caught_up") == 5, "the stores to catch up")

    def destroy(*names: str) -> None:
        cluster.kill(*names)
        for name in names:
            shutil.rmtree(cluster.data_folder(name))

    destroy("store-1", "store-2")
    assert cluster.run("export", *span).stdout == before
    wait_for(lambda: stores_that_say(cluster, "three_copies") == 3, "three copies")
    destroy("store-3", "store-4")
    done = cluster.run("export", *span, check=False)
    assert done.stdout == before
    assert done.returncode == 3 and "may be incomplete" in done.stderr


def test_an_export_to_a_stalled_reader_disturbs_nothing_and_loses_nothing(cluster: Cluster) -> None:
    span, _ = span_of(cluster, 2)
    command = [str(BINARY), "export", str(cluster.folder), *span]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as slow:
        assert slow.stdout is not None
        first_line = slow.stdout.readline()
        span_of(cluster, 1)
        assert slow.poll() is None
        assert first_line + slow.stdout.read() == cluster.run("export", *span).stdout
        assert slow.wait() == 0
