"""Plain C37.118 devices against a running cluster: read directly, through the agent, and by the probe."""

from __future__ import annotations

import csv
import io
import re
import resource
import signal
import subprocess
import time
import tomllib
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest
from harness import BINARY, Cluster, Json, end, meridian, wait_for
from http_client import Api
from plain_device import PlainDevice

MakeDevice = Callable[..., PlainDevice]
MakeSite = Callable[..., Cluster]


@pytest.fixture
def make_device() -> Iterator[MakeDevice]:
    made: list[PlainDevice] = []

    def make(*arguments: Any, **options: Any) -> PlainDevice:
        made.append(PlainDevice(*arguments, **options))
        return made[-1]

    yield make
    for device in made:
        device.close()


@pytest.fixture
def make_site(tmp_path: Path, make_cluster: Callable[..., Cluster]) -> MakeSite:
    """A chain of buses, where station N measures bus N's voltage. Takes their cells of stations.csv."""

    def make(stations: dict[int, Json], *init_options: object) -> Cluster:
        buses = range(1, max(stations) + 3)  # The last has no base voltage.
        kv = {bus: 230 if bus < buses[-1] else 0 for bus in buses}
        (tmp_path / "case.m").write_text(
            "mpc.version = '2';\nmpc.baseMVA = 100;\nmpc.bus = [\n"
            + "".join(f"{bus} {3 if bus == 1 else 1} 10 1 0 0 1 1 0 {kv[bus]} 1 1.1 0.9;\n" for bus in buses)
            + "];\nmpc.gen = [\n1 0 0 99 -99 1 100 1 99 0;\n];\nmpc.branch = [\n"
            + "".join(f"{bus - 1} {bus} 0.01 0.1 0 0 0 0 0 0 1 -360 360;\n" for bus in buses[1:]) + "];\n")
        with (tmp_path / "stations.csv").open("w") as file:
            table = csv.DictWriter(file, ["station", "address", "signed", "rate", "paths", "concentrators"])
            table.writeheader()
            order = "concentrator-1 concentrator-2 concentrator-3"
            table.writerows({"station": id, "concentrators": order, **cells}
                            for id, cells in stations.items())
        (tmp_path / "channels.csv").write_text(
            "station,channel,kind,bus\n" + "".join(f"{id},V,V,{id}\n" for id in stations))
        return make_cluster("--grid", tmp_path / "case.m", "--stations", tmp_path / "stations.csv",
                            "--channels", tmp_path / "channels.csv", *init_options)

    return make


def valued(record: Json) -> set[int]:
    return {bus["bus"] for bus in record["buses"] if "vm" in bus}


def archived(cluster: Cluster, station: int, rate: int, numbers: list[int]) -> list[int]:
    """The frames that the archive has from the first of `numbers` to the last. Checks their values."""
    start, stop = (datetime.fromtimestamp((number - 0.5) / rate, timezone.utc).isoformat()
                   for number in (numbers[0], numbers[-1] + 1))
    done = cluster.run("export", "--from", start, "--to", stop, "--stations", station, check=False)
    rows = list(csv.DictReader(io.StringIO(done.stdout)))
    for row in rows:
        assert (float(row["magnitude"]), float(row["angle"])) == pytest.approx((1.02, 10), rel=1e-3)
    return [round(datetime.fromisoformat(row["time"]).timestamp() * rate) for row in rows]


def expect_archived(cluster: Cluster, station: int, rate: int, numbers: list[int]) -> None:
    assert len(numbers) > rate
    wait_for(lambda: archived(cluster, station, rate, numbers) == numbers, f"station {station}'s frames")


def expect_marked(cluster: Cluster, first: int, count: int, remark: str = "stamp far from now") -> None:
    """These frames, at 60 a second, are archived as those of a wrong clock."""
    start, stop = (datetime.fromtimestamp((number - 0.5) / 60, timezone.utc).isoformat()
                   for number in (first, first + count))

    def exported() -> list[str] | None:
        rows = cluster.run("export", "--from", start, "--to", stop, check=False).stdout.splitlines()[1:]
        return rows if len(rows) == count else None

    assert all(row.endswith(f",{remark}") for row in wait_for(exported, "the frames"))


def test_a_mixed_fleet_loses_nothing_to_a_change_or_a_dead_concentrator(make_site: MakeSite,
                                                                        make_device: MakeDevice) -> None:
    devices = [make_device(1, [1], rate=120), make_device(2, [2], rate=20), make_device(60, [3, 4, 99]),
               make_device(5, [5], push=True, rate=240)]
    by_station = {id: device for device in devices for id in device.stations if id != 99}
    cluster = make_site({id: {"address": device.address, "rate": device.rate}
                         for id, device in by_station.items()})
    nodes = tomllib.loads((cluster.folder / "meridian.toml").read_text())["node"]
    devices[-1].push_to = [node["c37118_port"] for node in nodes if node["role"] == "concentrator"][:2]
    cluster.up()
    cluster.wait_ready()
    watch = cluster.watch("--buses", "all")
    estimate = watch.next(lambda record: valued(record) == {1, 2, 3, 4, 5})
    assert [bus["vm"] for bus in estimate["buses"][:5]] == pytest.approx([1.02] * 5, rel=1e-3)
    wait_for(lambda: cluster.report("concentrator-2")["stations"] == 5, "the second path")

    def wait_a_second_of_frames() -> None:
        counts = {device: len(device.delivered) + device.rate for device in devices}
        wait_for(lambda: all(len(one.delivered) > counts[one] for one in devices), "a second of frames")

    starts = {device: len(device.delivered) for device in devices}
    for device in devices:
        device.change_scale()
    wait_a_second_of_frames()
    cluster.kill("concentrator-1")
    wait_for(lambda: cluster.report("concentrator-3")["stations"] == 4, "a third to stand in")
    wait_a_second_of_frames()
    for id, device in by_station.items():
        expect_archived(cluster, id, device.rate, device.delivered[starts[device]:])

    cluster.start("concentrator-1")
    wait_for(lambda: cluster.report("concentrator-3")["stations"] == 0, "the third to stand down")


def test_a_device_that_takes_one_client_fails_over(make_site: MakeSite, make_device: MakeDevice) -> None:
    device = make_device(1, [1], clients_max=1)
    cluster = make_site({1: {"address": device.address, "paths": 1}})
    cluster.up()
    cluster.wait_ready()
    watch = cluster.watch("--buses", "all")
    watch.next(lambda record: valued(record) == {1})
    for _ in range(2):
        reader = wait_for(lambda: next((node["name"] for node in cluster.status()["nodes"]
                                        if node["role"] == "concentrator" and node["up"]
                                        and node["detail"]["stations"] == 1), None), "a reader")
        cluster.kill(reader)
        killed = datetime.now(timezone.utc)
        watch.next(lambda record: datetime.fromisoformat(record["time"]) > killed and valued(record) == {1})


def test_a_device_of_one_cell_among_several_fails_over(make_site: MakeSite, make_device: MakeDevice) -> None:
    devices = {id: make_device(id, [id], rate=10, clients_max=3) for id in (1, 40)}
    cluster = make_site({id: {"address": device.address, "paths": 1} for id, device in devices.items()},
                        "--cells", 2, "--rate", 10)
    cluster.up()
    cluster.wait_ready()
    # A stand-in that starts before the first would rightly keep a device that takes one client.
    wait_for(lambda: [cluster.report(f"concentrator-{n}")["stations"] for n in (1, 2, 3)] == [2, 0, 0],
             "the first alone to read both")
    for device in devices.values():
        device.clients_max = 1
    cluster.kill("concentrator-1")
    wait_for(lambda: sum(cluster.report(f"concentrator-{n}")["stations"] for n in (2, 3)) == 2, "a stand-in")
    starts = {id: len(device.delivered) for id, device in devices.items()}
    for id, device in devices.items():
        wait_for(lambda: len(device.delivered) > starts[id] + 12, "a second of frames")
        expect_archived(cluster, id, 10, device.delivered[starts[id]:])


def test_a_device_that_serves_its_newest_client_is_left_to_one(make_site: MakeSite,
                                                               make_device: MakeDevice) -> None:
    device = make_device(9, [9], clients_max=1)
    device.serves_newest = True
    cluster = make_site({1: {"address": device.address + "&pmu=9"}})
    cluster.up()
    cluster.wait_ready()
    watch = cluster.watch("--buses", "all")

    def settled() -> bool:
        before = device.connections
        time.sleep(2)
        return device.connections == before

    wait_for(settled, "the evictions to end")
    expect_archived(cluster, 1, 60, device.delivered[-100:])
    cluster.kill("concentrator-1")
    killed = datetime.now(timezone.utc)
    watch.next(lambda record: datetime.fromisoformat(record["time"]) > killed and valued(record) == {1})


def test_a_frozen_concentrator_lets_go_of_a_device_that_takes_one_client(make_site: MakeSite,
                                                                         make_device: MakeDevice) -> None:
    device = make_device(1, [1], clients_max=1)
    cluster = make_site({1: {"address": device.address, "paths": 1}})
    cluster.up()
    cluster.wait_ready()
    watch = cluster.watch("--buses", "all")

    def find_reader() -> str | None:
        """The first on the list, unless it was so slow to start that a stand-in has the connection."""
        names = ("concentrator-1", "concentrator-2", "concentrator-3")
        return next((name for name in names if cluster.report(name)["stations"] == 1), None)

    cluster.pause(wait_for(find_reader, "one to read it"))
    watch.next(lambda record: not valued(record))
    watch.next(lambda record: valued(record) == {1})


def test_a_device_that_hangs_up_at_once_may_have_another_id(make_site: MakeSite,
                                                            make_device: MakeDevice) -> None:
    cluster = make_site({1: {"address": make_device(1, [1], clients_max=0).address}})
    cluster.up()
    wait_for(lambda: "its stream id may not be 1" in str(cluster.report("concentrator-1")), "the cause")


def test_bad_status_and_a_clock_that_jumps_are_named(make_site: MakeSite, make_device: MakeDevice) -> None:
    devices = {id: make_device(id, [id]) for id in (1, 2, 3)}
    cluster = make_site({id: {"address": device.address} for id, device in devices.items()})
    cluster.up()
    cluster.wait_ready()
    watch = cluster.watch("--buses", "all")
    devices[2].status = 0xE1F0
    devices[3].clock_error_s = 1800
    named = {2: ("excluded", "device error"), 3: ("excluded", "stamp far from now")}
    estimate = watch.next(lambda record: valued(record) == {1} and named == {
        entry["station"]: (entry["verdict"], entry["reason"]) for entry in record["measurements"]})
    assert abs(datetime.fromisoformat(estimate["time"]).timestamp() - time.time()) < 60

    time.sleep(1)  # Concentrators judge no clock before they have compared their own.
    devices[1].clock_error_s = -600
    span = "--from=-12m", "--to=-8m"
    old = wait_for(lambda: cluster.run("export", *span, check=False).stdout.splitlines()[1:], "old stamps")
    assert all(row.endswith(",stamp far from now") for row in old)


def test_a_lone_devices_wrong_clock_is_marked_though_it_is_read_before_any_estimator_is_up(
        make_site: MakeSite, make_device: MakeDevice) -> None:
    device = make_device(1, [1])
    device.clock_error_s = -600
    cluster = make_site({1: {"address": device.address}})
    nodes = [node["name"] for node in tomllib.loads((cluster.folder / "meridian.toml").read_text())["node"]]
    cluster.start(*(name for name in nodes if not name.startswith("estimator")))
    wait_for(lambda: len(device.delivered) > 60, "a second of frames")
    first = device.delivered[0] - 600 * 60
    cluster.start(*(name for name in nodes if name.startswith("estimator")))
    expect_marked(cluster, first, 60, "time unconfirmed")  # No station bears the site's own clocks out.


def test_a_new_stations_first_frames_are_not_taken_for_forged(make_site: MakeSite, make_device: MakeDevice,
                                                              tmp_path: Path) -> None:
    cluster = make_site({1: {"address": make_device(1, [1]).address}})
    cluster.up()
    cluster.wait_ready()
    (tmp_path / "stations.csv").write_text(f"station,address\n2,{make_device(2, [2]).address}\n")
    tables = "--stations", tmp_path / "stations.csv", "--channels", tmp_path / "channels.csv"
    (tmp_path / "channels.csv").write_text("station,channel,kind,bus\n2,V,V,3\n")
    refusal = cluster.run("station add", *tables, check=False)
    assert refusal.returncode == 1 and "station 2 is at bus 3, whose baseKV is 0" in refusal.stderr
    (tmp_path / "channels.csv").write_text("station,channel,kind,bus\n2,V,V,2\n")
    cluster.run("station add", *tables)
    cluster.watch("--buses", "all").next(lambda record: valued(record) == {1, 2})
    for number in range(1, 6):
        with Api(cluster, f"estimator-{number}").open("/metrics") as page:
            assert '{fate="not_its_station"} 0\n' in page.read().decode()


def test_the_agent_signs_and_outlasts_an_outage_and_its_own_death(make_site: MakeSite,
                                                                  make_device: MakeDevice) -> None:
    device = make_device(60, [1, 7], rate=120, noisy=True)
    cluster = make_site({1: {"signed": "yes"}})
    agent = cluster.spawn("agent", 1, device.address)
    wait_for(lambda: len(device.delivered) > 60, "the agent to read the device")
    assert "another agent" in cluster.run("agent", 1, device.address, check=False).stderr
    device.change_scale()
    wait_for(lambda: len(device.delivered) > 240, "frames to pile up")
    spooled = device.delivered[:]
    wait_for(lambda: len(device.delivered) > 360, "the last of them to be read")
    agent.kill()
    agent.wait()

    cluster.up()
    agent = cluster.spawn("agent", 1, device.address)
    cluster.wait_ready()
    watch = cluster.watch("--buses", "all")
    watch.next(lambda record: record["buses"][0]["status"] == "anchored")
    expect_archived(cluster, 1, 120, spooled)

    start, connections = len(device.delivered), device.connections
    agent.send_signal(signal.SIGUSR2)
    environment = Path(f"/proc/{agent.pid}/environ")
    wait_for(lambda: b"MERIDIAN_DEVICE_SOCKETS" in environment.read_bytes(), "the agent to start afresh")
    afresh = len(device.delivered)
    wait_for(lambda: len(device.delivered) > afresh + 130, "more frames")
    expect_archived(cluster, 1, 120, device.delivered[start:])
    assert device.connections == connections

    cluster.run("key rotate")
    cluster.run("key retire")
    retired = datetime.now(timezone.utc) + timedelta(seconds=6)
    watch.next(lambda record: datetime.fromisoformat(record["time"]) > retired
               and record["buses"][0]["status"] == "anchored", "an estimate under the new key")
    end(agent)
    assert agent.returncode == 0


def test_one_agent_serves_several_stations_in_shared_packets(make_site: MakeSite, make_device: MakeDevice,
                                                             tmp_path: Path) -> None:
    device = make_device(60, [1, 2, 77, 99], noisy=True)
    cluster = make_site({1: {"signed": "yes"}, 2: {}, 3: {"signed": "mac"}})
    cluster.up()
    cluster.wait_ready()
    rest = device.address, "--spool", str(tmp_path / "spools")
    agent = subprocess.Popen([BINARY, "agent", cluster.folder, "2,1,3=77,99", *rest], stderr=subprocess.PIPE,
                             text=True)
    try:
        cluster.watch("--buses", "all").next(lambda record: valued(record) == {1, 2, 3})
        wait_for(lambda: len(device.delivered) > 120, "two seconds of frames")
        for station in 1, 2, 3:
            expect_archived(cluster, station, device.rate, device.delivered[:120])
    finally:
        agent.terminate()
        log = agent.communicate()[1]
    datagrams, packets = map(int, re.findall(r"(\d+) datagrams have shared (\d+) packets", log)[-1])
    assert datagrams > 2.5 * packets and "going on without station 99" in log
    for stations, cause in ("1,1", "listed twice"), ("1,2=1", "PMU 1"), ("1,x", "ID=PMU"), ("2", "station-2"):
        assert cause in cluster.run("agent", stations, *rest, check=False).stderr


def test_frames_that_were_ahead_stay_marked_through_an_agents_restart(make_site: MakeSite,
                                                                      make_device: MakeDevice) -> None:
    device = make_device(60, [1])
    device.clock_error_s = 2
    cluster = make_site({1: {"signed": "yes"}})
    agent = cluster.spawn("agent", 1, device.address)
    wait_for(lambda: len(device.delivered) > 120, "frames to pile up")
    end(agent)
    first, device.clock_error_s = device.delivered[0] + 2 * 60, 0
    time.sleep(2.5)  # Every stamp is then past, and no concentrator has seen one early.
    cluster.up()
    cluster.spawn("agent", 1, device.address)
    expect_marked(cluster, first, 60)


def test_an_agents_bundle_tells_nothing_of_the_grid_or_other_devices(make_site: MakeSite,
                                                                     make_device: MakeDevice) -> None:
    device, other = make_device(60, [1], noisy=True), make_device(2, [2])
    cluster = make_site({1: {"signed": "yes"}, 2: {"address": other.address}})
    cluster.up()
    bundle = Path(cluster.run("bundle", "--stations", 1).stdout.strip())
    cluster.run("roster add", "concentrator")  # Its change holds the whole model.
    cluster.run("ban", "concentrator-1")
    cluster.run("bundle")
    held = b"".join(file.read_bytes() for file in bundle.rglob("*") if file.is_file())
    assert other.address.encode() not in held and b"concentrator-4" in held
    assert "230" not in (bundle / "grid.m").read_text() and len(list((bundle / "changes").iterdir())) == 1
    agent = subprocess.Popen([BINARY, "agent", bundle, "1", device.address], stderr=subprocess.PIPE)
    try:
        cluster.watch("--buses", "all").next(lambda record: record["buses"][0]["status"] == "anchored")
    finally:
        end(agent)
    assert agent.stderr and b"concentrator-1" not in agent.stderr.read()


def test_a_real_device_needs_its_buss_base_voltage(make_site: MakeSite, tmp_path: Path) -> None:
    cluster = make_site({1: {"address": "tcp://127.0.0.1:4712"}})
    assert "bus 3's baseKV is 0" in cluster.run("output", "--buses", "1,3", check=False).stderr
    case = tmp_path / "case.m"
    case.write_text(case.read_text().replace(" 230 ", " 0 ", 1))
    refusal = meridian("init", tmp_path / "new", "--grid", case, "--stations", tmp_path / "stations.csv",
                       "--channels", tmp_path / "channels.csv", check=False)
    assert refusal.returncode == 1 and "station 1 is at bus 1, whose baseKV is 0" in refusal.stderr


def test_an_agent_whose_disk_takes_no_writes_goes_on(make_site: MakeSite, make_device: MakeDevice) -> None:
    device = make_device(60, [1], noisy=True)
    cluster = make_site({1: {"signed": "yes"}})
    cluster.up()
    # It keeps Python's deafness to SIGXFSZ, so a write past the file size limit fails as on a full disk.
    agent = subprocess.Popen([BINARY, "agent", cluster.folder, "1", device.address], restore_signals=False)
    try:
        watch = cluster.watch("--buses", "all")
        watch.next(lambda record: valued(record) == {1})
        resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, (0, 0))
        first = len(device.delivered)
        wait_for(lambda: len(device.delivered) > first + 120, "two seconds of frames")
        expect_archived(cluster, 1, 60, device.delivered[first:])
        watch.next(lambda record: valued(record) == {1})
    finally:
        end(agent)


def test_the_probe_shows_a_device_and_drafts_its_rows(make_device: MakeDevice) -> None:
    device = make_device(60, [61, 62], rate=30)
    report = meridian("probe", device.address, "--seconds", 1).stdout
    for expected in ("30 frames/s stated, 30.00 seen", "0 missing", "59.9800 Hz", "135445.00 V at   10.00°",
                     f"62,'=Sub 62,{device.address}&pmu=62,30\n", "61,V,V,,,\n"):
        assert expected in report


def test_the_probe_says_why_nothing_comes(make_device: MakeDevice) -> None:
    without_id = make_device(60, [61]).address.partition("?")[0]
    for address, cause in ((without_id, "?id=1 was tried"), ("localhost:4712", "must begin with tcp://")):
        done = meridian("probe", address, "--timeout", 1, check=False)
        assert done.returncode != 0 and cause in done.stderr
