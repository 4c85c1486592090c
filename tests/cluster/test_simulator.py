"""The simulator against a real cluster: parts, the record, the truth, and the demo's disturbances."""

from __future__ import annotations

import cmath
import csv
import io
import math
import re
import struct
from datetime import datetime, timedelta
from pathlib import Path
from typing import Callable

import numpy
import pytest
from harness import Cluster, Json, end, wait_for

ENTRY = numpy.dtype([("what", "u1"), ("", "u1"), ("station", "<u2"), ("concentrator", "<u2"), ("", "<u2"),
                     ("slot", "<i4"), ("after_us", "<i4"), ("hash", "<u8")])
MADE_HONEST, SENT, RESENT, SAVED = 1, 4, 5, 6


def phasor(bus: Json) -> complex:
    return cmath.rect(float(bus["vm"]), math.radians(float(bus["va"])))


def assert_true(cluster: Cluster, estimate: Json, *grid: object) -> None:
    just_after = datetime.fromisoformat(estimate["time"]) + timedelta(milliseconds=1)
    table = cluster.run("truth", "--from", estimate["time"], "--to", just_after.isoformat(), *grid).stdout
    truth = {int(row["bus"]): phasor(row) for row in csv.DictReader(io.StringIO(table))}
    for bus in estimate["buses"]:
        if bus["status"] != "unobservable":
            assert abs(phasor(bus) - truth[bus["bus"]]) < 6 * bus["sigma"], bus


def test_parts_play_one_world_and_record_every_frame(idle_cluster: Cluster, tmp_path: Path) -> None:
    files = [tmp_path / "1.sent", tmp_path / "2.sent"]
    parts = [idle_cluster.simulate("--part", f"{i + 1}/2", "--record", file) for i, file in enumerate(files)]
    idle_cluster.wait_ready()
    assert_true(idle_cluster, idle_cluster.watch().next(lambda record: record["counts"]["unobservable"] == 0))
    for part in parts:
        end(part)
        assert part.returncode == 0

    stations = []
    for file in files:
        assert struct.unpack("<8sII", file.read_bytes()[:16]) == (b"MRDNSENT", 1, 60)
        entries = numpy.fromfile(file, ENTRY, offset=24)
        made, sent, saved = (set(entries["hash"][numpy.isin(entries["what"], kinds)])
                             for kinds in ([MADE_HONEST], [SENT, RESENT], [SAVED]))
        assert saved and saved <= sent <= made
        assert (entries["after_us"][entries["what"] == SENT] > 0).all()
        stations.append(set(entries["station"]))
    with (idle_cluster.folder / "stations.csv").open() as table:
        assert stations[0] ^ stations[1] == {int(row["station"]) for row in csv.DictReader(table)}


def test_three_phase_stations_send_wide_frames_of_the_same_truth(make_cluster) -> None:
    cluster = make_cluster("--three-phase", "--rate", 10)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    estimate = cluster.watch().next(lambda record: record["counts"]["unobservable"] == 0)
    assert_true(cluster, estimate)
    assert not [one for one in estimate["measurements"] if one["verdict"] == "excluded"]
    span = "--from=-5s", "--to=now", "--stations", 1
    table = wait_for(lambda: list(csv.DictReader(io.StringIO(
        cluster.run("export", *span, "--format", "signals", check=False).stdout))), "saved frames")
    phasors = {row["signal"] for row in table if row["kind"] == "phasor"}
    with (cluster.folder / "channels.csv").open() as channels:
        assert len(phasors) == 6 * sum(row["station"] == "1" for row in csv.DictReader(channels))


def test_a_disturbance_changes_the_truth_that_estimates_follow(cluster: Cluster) -> None:
    watch = cluster.watch()
    announced = re.search(r"at (\S+Z): line-trip of (\d+)-(\d+)", cluster.run("disturb", "line-trip").stdout)
    assert announced
    tripped = watch.next(lambda record: record["time"] > announced[1], "an estimate after the trip")
    assert_true(cluster, tripped)


def test_estimates_follow_a_second_case_whose_taps_stand_elsewhere(idle_cluster, tmp_path):
    model = (idle_cluster.folder / "grid.m").read_text()
    table = re.search(r"mpc.branch = \[(.*?)\];", model, re.DOTALL)[1]
    rows = [row.split() for row in table.split(";") if row.strip()]
    for row in (row for row in rows if float(row[8]) not in (0, 1)):
        row[8] = "1.05"
    second = tmp_path / "second.m"
    second.write_text(model.replace(table, "".join(" ".join(row) + ";\n" for row in rows)))
    idle_cluster.simulate("--truth", second)
    idle_cluster.wait_ready()
    estimate = idle_cluster.watch().next(lambda record: record["counts"]["unobservable"] == 0)
    assert_true(idle_cluster, estimate, "--truth", second)
    with pytest.raises(AssertionError):
        assert_true(idle_cluster, estimate, "--still")


def test_disturbances_in_one_second_are_all_kept(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    for name in ("line-trip", "lost-links", "replay"):
        cluster.run("disturb", name)
    assert len(list((cluster.folder / "disturbances").iterdir())) == 3


def test_an_owned_concentrator_is_a_process_and_is_named(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster("--buses", 300)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    pids = {node["name"]: node["pid"] for node in cluster.status()["nodes"]}
    watch = cluster.watch("--buses", "none")
    owned = re.search(r"concentrator-\d+", cluster.run("disturb", "bent-concentrator").stdout)
    assert owned
    watch.next(lambda record: any(owned[0] in entry.values() for entry in record["measurements"]),
               f"{owned[0]} to be named")
    assert wait_for(lambda: cluster.node(owned[0])["pid"], "it to answer") != pids[owned[0]]


@pytest.mark.parametrize("event, cause", [
    ('what = "silence"\nstations = [9999]', "the model has no station 9999"),
    ('what = "fault"\nbus = 9999', "the model has no bus 9999"),
    ('what = "replay"\nregion = "nowhere"', "no station has nowhere as its first concentrator"),
])
def test_a_scenario_that_does_not_fit_is_refused(make_cluster: Callable[..., Cluster], tmp_path: Path,
                                                 event: str, cause: str) -> None:
    file = tmp_path / "wrong.toml"
    file.write_text(f"\n[[event]]\n{event}\n")
    cluster = make_cluster()
    for arguments in (["simulate", "--scenario", str(file)], ["disturb", str(file)]):
        refused = cluster.run(*arguments, check=False)
        assert refused.returncode != 0 and f"{file}:2: {cause}" in refused.stderr
    assert not (cluster.folder / "disturbances").exists()
