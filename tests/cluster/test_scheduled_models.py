"""A model that waits for its time does nothing before it, and holds exactly from it."""

import csv
import socket
import struct
import subprocess
import time
from binascii import crc_hqx
from datetime import datetime, timezone
from pathlib import Path

from harness import BINARY, PATIENCE_S, end, read_rows, wait_for, write_rows
from test_devices import make_device, make_site, valued  # noqa: F401

DAY_S = 86_400


def iso(seconds):
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat()


def stage(cluster, folder, rows):
    """Stages the active model with these cells of stations.csv, by station. None retires one."""
    cluster.run("model export", folder)
    for table in "stations.csv", "channels.csv":
        kept = [row for row in read_rows(folder / table) if rows.get(int(row["station"]), {}) is not None]
        if table == "stations.csv":
            kept = [row | rows.get(int(row["station"]), {}) for row in kept]
        write_rows(folder / table, kept)
    cluster.run("model stage", folder, folder.name)
    return folder.name


def frames_of(cluster, station, start, stop):
    """The numbers, at 60 a second, of what is archived from `start` up to `stop`."""
    span = "--from", iso(start - 0.005), "--to", iso(stop - 0.005)
    table = cluster.run("export", *span, "--stations", station, check=False).stdout.splitlines()
    return [round(datetime.fromisoformat(row["time"]).timestamp() * 60) for row in csv.DictReader(table)]


def test_each_frame_of_a_device_goes_by_the_model_of_its_own_stamp(
    make_site, make_device, tmp_path  # noqa: F811
):
    # The rate tells whose frames they are.
    fast, slow, third = make_device(1, [1]), make_device(2, [2], rate=20), make_device(3, [3])
    cluster = make_site({id: {"address": one.address} for id, one in enumerate((fast, slow, third), 1)})
    cluster.up()
    watch = cluster.watch("--buses", "all")
    watch.next(lambda record: valued(record) >= {1, 2, 3})
    swap = {1: {"address": slow.address + "&pmu=2"}, 2: {"address": fast.address + "&pmu=1"}}
    swapped = stage(cluster, tmp_path / "swapped", swap)
    tomorrow = stage(cluster, tmp_path / "tomorrow", {1: {"address": "tcp://127.0.0.1:1"}, 3: None})
    cluster.run("model activate", tomorrow, "--at", iso(time.time() + DAY_S))
    at = int(time.time()) + 8
    cluster.run("model activate", swapped, "--at", iso(at))
    start, stop = at - 4, at + 4
    watch.next(lambda record: datetime.fromisoformat(record["time"]).timestamp() > stop + 1)

    def sent(first_step, second_step):
        return [*range(60 * start, 60 * at, first_step), *range(60 * at, 60 * stop, second_step)]

    for station, numbers in {1: sent(1, 3), 2: sent(3, 1), 3: sent(1, 1)}.items():
        wait_for(lambda: frames_of(cluster, station, start, stop) == numbers, f"station {station}'s frames")


def test_queries_see_a_station_that_came_and_went(make_site, make_device, tmp_path):  # noqa: F811
    cluster = make_site({id: {"address": make_device(id, [id]).address} for id in (1, 2)})
    cluster.up()
    without = stage(cluster, tmp_path / "without", {2: None})
    start = int(time.time()) + 6
    for second, name in enumerate((without, "initial", without)):
        cluster.run("model activate", name, "--at", iso(start + 2 * second))
    stop = start + 5
    cluster.watch().next(lambda record: datetime.fromisoformat(record["time"]).timestamp() > stop)
    visit = [*range(60 * (start + 2), 60 * (start + 4))]
    wait_for(lambda: frames_of(cluster, 2, start + 1, stop) == visit, "its frames")
    report = cluster.run("completeness", "--from", iso(start + 1), "--to", iso(stop), check=False).stdout
    assert {row["station"]: row["present"] for row in csv.DictReader(report.splitlines())}["2"] == "120"


def test_an_agent_signs_and_is_forwarded_until_the_model_that_ends_that(
    make_site, make_device, tmp_path  # noqa: F811
):
    device, other = make_device(1, [1], noisy=True), make_device(2, [2])
    lists = "concentrator-1 concentrator-2", "concentrator-3"
    cluster = make_site({1: {"signed": "yes", "concentrators": lists[0]}, 2: {"address": other.address}})
    cluster.up()
    ended = stage(cluster, tmp_path / "ended", {1: {"signed": "no"}, 2: None})
    moved = stage(cluster, tmp_path / "moved", {1: {"concentrators": lists[1], "paths": "1"}})
    cluster.run("model activate", ended, "--at", iso(time.time() + DAY_S))
    bundle = Path(cluster.run("bundle", "--stations", 1).stdout.strip())
    agent = subprocess.Popen([BINARY, "agent", bundle, "1", device.address])
    try:
        watch = cluster.watch("--buses", "all")
        watch.next(lambda record: record["buses"][0]["status"] == "anchored", "a signed frame")

        told = tmp_path / "forward.txt"
        cluster.spawn("forward", "--stations", 2, "--port", 0, "--wait-ms", 2000, output=told)
        port = int(wait_for(told.read_text, "the stream").rpartition(":")[2])
        assert first_valid_status(port) == 0

        # Only the model in the middle lists the third concentrator for this station.
        model = cluster.run("model activate", moved).stdout.split("use the model ")[1].split()[0]
        watch.next(lambda record: record["model"].startswith(model)
                   and record["buses"][0]["status"] == "anchored", "frames through the new concentrator")
    finally:
        end(agent)


def first_valid_status(port):
    """Of the first station in a C37.118 stream."""
    with socket.create_connection(("127.0.0.1", port), PATIENCE_S) as link, link.makefile("rb") as stream:
        start = struct.pack(">BBHHIIH", 0xAA, 0x41, 18, 1, 0, 0, 2)
        link.sendall(start + struct.pack(">H", crc_hqx(start, 0xFFFF)))
        for _ in range(600):
            _, kind, size = struct.unpack(">BBH", stream.read(4))
            [status] = struct.unpack_from(">H", stream.read(size - 4), 10)
            if kind >> 4 == 0 and status & 0x8000 == 0:
                return status
    return None


def test_commands_change_todays_model_and_carry_over_to_those_that_wait(make_cluster, tmp_path):
    cluster = make_cluster("--buses", 100, "--rate", 10)
    cluster.up()
    cluster.simulate()
    watch = cluster.watch("--buses", "none")
    first = watch.next()["model"]

    def run_and_wait(*command):
        words = cluster.run(*command).stdout.split()
        assert datetime.fromisoformat(words[-1].rstrip(".")).timestamp() < time.time() + 15
        return watch.next(lambda record: record["model"].startswith(words[-3]))["model"]

    def names_in(*model):
        folder = tmp_path / f"export-{time.monotonic_ns()}"
        cluster.run("model export", folder, *model)
        return {int(row["station"]): row["name"] for row in read_rows(folder / "stations.csv")}

    today = names_in()
    for days in 1, 2:
        name = stage(cluster, tmp_path / f"day-{days}", {1: {"name": f"day {days}"}})
        cluster.run("model activate", name, "--at", iso(time.time() + days * DAY_S))
    assert names_in() == today

    assert run_and_wait("model activate", stage(cluster, tmp_path / "bad", {1: {"name": "bad"}})) != first
    assert run_and_wait("model rollback") == first

    run_and_wait("station remove", 2)
    cluster.run("roster remove", "concentrator-3")
    del today[2]
    assert names_in() == today
    listed = [line.split(maxsplit=2) for line in cluster.run("model list").stdout.splitlines()]
    waiting = [name for _, name, state in listed if "without-concentrator-3" in name and "active" in state]
    assert [names_in("--model", name) for name in waiting[1:]] == [today | {1: f"day {n}"} for n in (1, 2)]
