"""The Python client, and the example that rests on it."""

import dataclasses
import importlib.util
import itertools
import json
import math
import random
import struct
import subprocess
import sys
import time
import tomllib
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest
from harness import PATIENCE_S, ROOT, wait_for
from http_client import Api, start_real_site

sys.path.insert(0, str(ROOT / "python"))

from meridian import Estimate, Filter, Gateway, Refused, Site, Skipped, Status, Subscription  # noqa: E402
from meridian import Archive, Incomplete  # noqa: E402
from meridian.merger import Merger  # noqa: E402
from meridian.pieces import Part, best_frequencies, frequencies_by_cell, join_frequencies  # noqa: E402
from meridian.records import Cell, Frequency, Island  # noqa: E402
from meridian.roster import Roster  # noqa: E402
from meridian.wire import MALFORMED, Kind, Reader, Skip  # noqa: E402

EXAMPLE = ROOT / "examples" / "angle_guard.py"


def until(feed, wanted, seen=None):
    for record in itertools.islice(feed, int(60 * PATIENCE_S)):
        if seen is not None:
            seen.append(record)
        if wanted(record):
            return record
    raise AssertionError("the record never came")


def is_whole(record):
    return isinstance(record, Estimate) and record.counts[Status.UNOBSERVABLE] == 0


def assert_consecutive(records, every=1):
    assert [one.slot for one in records] == list(range(records[0].slot, records[-1].slot + 1, every))


def made_up(slot=0, version=1, status=(0, 0), va=(10, 0), bound=(0.01, 0.01), age_s=0.05):
    arrays = map(np.array, ((1, 2), status, (False, False), (1, 1), va, (0, 0), bound))
    return Estimate(
        slot, datetime.now(UTC) - timedelta(seconds=age_s), version, "", "", "", {}, [], [], *arrays
    )


def test_it_reads_what_watch_prints_and_keeps_corrections_apart(cluster, tmp_path):
    watch = cluster.watch("--corrections")
    watch.next()
    scenario = tmp_path / "late.toml"
    scenario.write_text('[[event]]\nwhat = "delay"\nstations = "20%"\ndelay_ms = 130\nfor_s = 10\n')
    cluster.run("disturb", scenario)
    corrections, firsts = [], []
    with Subscription(Site.load(cluster.folder), on_correction=corrections.append) as feed:
        until(feed, lambda _: any(one.version > 1 for one in corrections), firsts)
    assert_consecutive(firsts)
    estimates = [one for one in firsts if isinstance(one, Estimate)]
    assert {one.version for one in estimates} == {1}

    for ours in (next(one for one in estimates if one.findings), corrections[-1]):
        theirs = wait_for(lambda: [r for r in watch.records() if r.get("digest") == ours.digest], "watch")[0]
        assert (datetime.fromisoformat(theirs["time"]), theirs["version"]) == (ours.time, ours.version)
        assert [bus["bus"] for bus in theirs["buses"]] == ours.bus.tolist()
        assert [bus["status"] for bus in theirs["buses"]] == [Status(one).name.lower() for one in ours.status]
        for column in ("vm", "va", "sigma", "bound", "loose_bound"):
            printed = np.array([bus.get(column, np.nan) for bus in theirs["buses"]], np.float32)
            np.testing.assert_array_equal(getattr(ours, column).astype(np.float32), printed)
        named = [(one.get("station"), one["verdict"], one["reason"]) for one in theirs["measurements"]]
        assert named == [(one.station, one.verdict, one.reason) for one in ours.findings]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_it_fails_over_and_then_reports_its_own_skips(cluster, fault):
    seen = []
    wanted = Filter(buses=[7, 8], every=2)
    corrections = [].append if fault == "kill" else None  # With them, it resumes by another message.
    site = Site.load(cluster.folder)
    with Subscription(site, wanted, first_gateway="gateway-1", on_correction=corrections) as feed:
        assert until(feed, is_whole, seen).bus.tolist() == [7, 8]
        getattr(cluster, fault)("gateway-1")
        later = datetime.now(UTC) + timedelta(seconds=2)
        until(feed, lambda record: record.time > later and isinstance(record, Estimate), seen)
        cluster.kill("gateway-2")
        until(feed, lambda record: isinstance(record, Skipped) and record.by == "client", seen)
        cluster.spawn("node", "gateway-2")
        until(feed, lambda record: isinstance(record, Estimate), seen)
    assert_consecutive(seen, every=2)


def test_on_a_site_of_cells_every_interface_agrees_and_a_lost_cell_is_skipped_by_itself(make_cluster):
    cluster = make_cluster("--buses", 400, "--cells", 2, "--rate", 10)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    watch = cluster.watch()
    watch.next()
    site = Site.load(cluster.folder)
    with Subscription(site) as feed:
        whole = until(feed, lambda record: is_whole(record) and len(record.bus) == 400)
    theirs = wait_for(lambda: [r for r in watch.records() if r.get("digest") == whole.digest], "watch")[0]
    assert [one["digest"] for one in theirs["cells"]] == [one.digest for one in whole.cells]
    assert [bus["bus"] for bus in theirs["buses"]] == whole.bus.tolist()
    np.testing.assert_array_equal(np.float32(whole.va), np.float32([bus["va"] for bus in theirs["buses"]]))
    of_first = whole.cells[1].far_bus[:1].tolist()

    def read_http(query):
        with Api(cluster).open(f"live?{query}") as answer:
            return next(record for record in map(json.loads, answer) if record["type"] == "estimate")

    assert all("mw" in flow for flow in read_http("flows=true")["flows"])
    nodes = tomllib.loads((cluster.folder / "meridian.toml").read_text())["node"]
    cluster.kill(*[node["name"] for node in nodes if node.get("cell") == 2][:3])
    with Subscription(site) as feed:
        rest = until(feed, lambda record: isinstance(record, Estimate) and record.cells[1].skipped)
    with Subscription(site, Filter(cells=[1])) as feed:
        assert until(feed, is_whole).bus.tolist() == rest.bus.tolist()
    with Subscription(site, Filter(buses=of_first)) as feed:
        assert [one.cell for one in until(feed, is_whole).cells] == [1]
    assert "skipped" in read_http("buses=none")["cells"][1]
    assert [one["cell"] for one in read_http(f"buses={of_first[0]}")["cells"]] == [1]
    assert len(watch.next(lambda record: "skipped" in record["cells"][1])["buses"]) == len(rest.bus)


def test_a_relay_takes_in_the_cells_that_are_wanted_and_outlives_a_gateway(make_cluster):
    cluster = make_cluster("--buses", 400, "--cells", 2, "--rate", 10, "--gateways", 3)
    file = cluster.folder / "meridian.toml"
    file.write_text(file.read_text().replace('name = "gateway-3"', 'name = "gateway-3"\nrelay = true'))
    cluster.up()
    cluster.simulate()
    wait_for(lambda: cluster.node("gateway-3").get("ready"), "the relay")
    detail = cluster.report("gateway-3")
    assert detail["cells"] == [1] and not any("estimator" in name for name in detail["links"])

    watch = cluster.watch("--gateway", "gateway-1", "--buses", "none")
    watch.next()
    site = Site.load(cluster.folder)
    # It would learn of the others, and might be served by them.
    site = dataclasses.replace(site, gateways=site.gateways[2:], changes=1000)
    with Subscription(site, first_gateway="gateway-3") as feed:
        relayed = until(feed, lambda record: is_whole(record) and len(record.bus) == 400)
        wait_for(lambda: any(r.get("digest") == relayed.digest for r in watch.records()), "the same digest")
        cluster.kill("gateway-1")
        since = datetime.now(UTC)
        until(feed, lambda record: record.time > since and is_whole(record) and len(record.bus) == 400)


def test_it_refuses_an_unknown_bus_and_a_gateway_under_another_name(cluster):
    site = Site.load(cluster.folder)
    with Subscription(site, Filter(buses=[99999])) as feed, pytest.raises(Refused, match="no bus 99999"):
        next(feed)
    impostors = [gateway._replace(name="gateway-9") for gateway in site.gateways]
    with Subscription(dataclasses.replace(site, gateways=impostors)) as feed:
        assert next(feed).by == "client"


def test_it_learns_of_a_new_gateway_and_shuns_a_revoked_one(cluster, caplog):
    def is_fresh(record):
        return isinstance(record, Estimate) and record.time > since

    seen = []
    with Subscription(Site.load(cluster.folder), Filter(buses=[7], every=6)) as feed:
        until(feed, is_whole, seen)
        cluster.run("roster add", "gateway")
        wait_for(lambda: cluster.node("gateway-3")["ready"], "the new gateway")
        since = datetime.now(UTC) + timedelta(seconds=2)
        until(feed, is_fresh, seen)
        cluster.kill("gateway-1", "gateway-2")
        since = datetime.now(UTC)
        until(feed, is_fresh, seen)
    assert_consecutive(seen, every=6)

    # The gateway is alive and well, as a thief's would be: only the folder says that it is revoked.
    serial = cluster.report("gateway-3")["serial"]
    site = dataclasses.replace(Site.load(cluster.folder), revoked_serials={serial})
    with Subscription(site) as feed:
        assert {record.by for record in itertools.islice(feed, 30)} == {"client"}
        until(feed, lambda _: "gateway-3: it has left the roster, or its certificate" in caplog.text)
    cluster.run("credential revoke", "gateway-3")
    assert serial in Site.load(cluster.folder).revoked_serials


def test_a_stream_of_old_records_does_not_put_off_its_own_skip(make_cluster, monkeypatch):
    turns = itertools.count()

    def read_the_same_skip(_wait_s):
        assert next(turns) < 1000
        time.sleep(0.001)
        stripe, = feed._stripes.values()
        stripe.on_message(stripe._active, Reader(struct.pack("<BqqI1sI", Kind.SKIP, 1, 2, 1, b"g", 0)))

    with Subscription(Site.load(make_cluster().folder)) as feed:
        monkeypatch.setattr(feed, "_serve_links", read_the_same_skip)
        assert [(skip.slot, skip.by) for skip in itertools.islice(feed, 2)] == [(1, "g"), (2, "client")]


def test_the_roster_keeps_revocations_and_ignores_an_older_list():
    one, two = Gateway("one", "host", 1), Gateway("two", "host", 2)
    roster = Roster(Site([one], None, None, 60), None)
    roster.learn(5, [two], ["AB"])
    roster.learn(4, [one], [])
    assert [roster.next_apart_from([]), roster.next_apart_from([two])] == [two, None]
    assert roster.admits(two, "CD") and not roster.admits(two, "AB") and not roster.admits(one, "CD")


def test_bent_messages_are_read_or_refused():
    text, column = struct.Struct("<I1s").pack(1, b"x"), struct.Struct("<I")
    sound = (struct.pack("<BBqI32s", 0x85, 0, 9, 1, b"") + text + bytes(52) + column.pack(1) + bytes(13)
             + column.pack(1) + bytes(5) + text
             + b"".join(column.pack(1) + bytes(n) for n in (1, 4, 4, 2, 2)))
    assert Reader(sound).estimate(60, ["why"], np.array([7])).findings[0].reason == "why"
    dice, refused = random.Random(1), 0
    for _ in range(20_000):
        bent = bytearray(sound[: dice.choice([len(sound), dice.randrange(1, len(sound))])])
        bent[dice.randrange(len(bent))] = dice.randrange(256)
        try:
            Reader(bytes(bent)).estimate(60, ["why"], np.array([7]))
        except MALFORMED:
            refused += 1
    assert 0 < refused < 20_000


def test_the_merger_joins_only_the_parts_of_one_model():
    def part(cell, model):
        made = dataclasses.replace(made_up(100), model=model, counts=dict.fromkeys(Status, 0),
                                   cells=[Cell(cell, 1, "", "estimator-1", None)])
        return Part(made, np.zeros(0, int), (1, 2))

    late = []
    merger = Merger(10, 0.25, 1, late.append)
    merger.cells = [2]  # As a later timestamp's model has it.
    merger.add(part(2, "new"))
    assert merger.release(10.1, True) is None
    merger.add(part(1, "old"))
    record = merger.release(10.1, True)
    assert record.model == "old"
    assert [cell.skipped for cell in record.cells] == [None, "its cells changed their model"]
    assert merger.release(10.1, True) is None and [one.model for one in late] == ["new"]


def test_a_lone_skip_is_held_only_until_an_estimate_shows_that_its_deadline_has_passed():
    merger = Merger(10, 0.25, 1, None)
    merger.add(Skip(100, 102, "gateway-1", "no majority"))
    merger.add(made_up(102))
    assert merger.release(-50, True) is None
    merger.add(made_up(103))
    assert merger.release(-50, True).slot == 100


def test_an_areas_frequency_is_contested_if_its_cells_disagree():
    sure, other = Frequency(1, Status.ANCHORED, 60, 0), Frequency(2, Status.CHECKED, 50, 0)
    assert best_frequencies([other, Frequency(1, Status.CHECKED, 60.05, 0), sure]) == {1: sure, 2: other}
    for rival in Frequency(1, Status.CHECKED, 59.5, 0), Frequency(1, Status.UNCHECKED, 60, -3):
        assert best_frequencies([rival, sure]) == {1: sure._replace(status=Status.CONTESTED)}


@pytest.mark.parametrize("hz", [60.01, 60.09])
def test_cells_that_see_nothing_of_a_split_share_no_frequency(hz):
    near, far = Frequency(1, Status.CHECKED, 60, 0), Frequency(1, Status.CHECKED, hz, 0)
    none = Frequency(1, Status.UNOBSERVABLE, math.nan, math.nan)
    parts = [Island(none, []), Island(near, [1]), Island(far, [2])]
    cells = [dataclasses.replace(made_up(), frequencies=[own], islands=islands)
             for own, islands in ((near, []), (near, parts), (far, []))]
    assert join_frequencies(cells)[1] == [Island(near._replace(status=Status.CONTESTED), []), *parts[1:]]
    cells = [dataclasses.replace(one, bus=np.array([10 + number])) for number, one in enumerate(cells)]
    for some in cells, cells[::2]:
        areas, islands = join_frequencies(some)
        joined = dataclasses.replace(made_up(), frequencies=areas, islands=islands,
                                     cell_frequencies=frequencies_by_cell(some))
        assert [joined.frequency_at(bus, 1) for bus in (10, 12)] == [near, far]


def test_the_merger_prefers_an_estimate_to_one_gateways_skip_and_repeats_nothing():
    corrections = []
    merger = Merger(10, 0.25, 1, corrections.append)
    merger.add(Skip(100, 102, "gateway-1", "cut off"))
    assert merger.release(10.1, True) is None
    merger.add(made_up(100))
    assert isinstance(merger.release(10.1, True), Estimate)
    assert merger.release(10.34, True).by == "gateway-1"
    assert merger.release(10.5, False) is None
    assert merger.release(10.5, True).by == "client"
    for slot, version in ((100, 1), (100, 2), (101, 1), (100, 2), (101, 1)):
        merger.add(made_up(slot, version))
        assert merger.release(10.3, True) is None
    assert [(one.slot, one.version) for one in corrections] == [(100, 2), (101, 1)]


def test_the_example_claims_an_angle_only_from_fresh_anchored_buses():
    specification = importlib.util.spec_from_file_location("angle_guard", EXAMPLE)
    example = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(example)
    least = 10 - 2 * math.degrees(math.asin(0.01))
    assert example.least_angle_degrees(made_up()) == pytest.approx(least)
    assert example.least_angle_degrees(made_up(va=(175, -175))) == pytest.approx(least)
    for doubtful in (made_up(status=(0, 1)), made_up(status=(3, 0)), made_up(age_s=1), made_up(bound=(2, 0))):
        assert example.least_angle_degrees(doubtful) is None
    assert example.least_angle_degrees(Skipped(0, datetime.now(UTC), "client", "")) is None


def test_the_example_trips_on_a_running_cluster(make_cluster):
    cluster = make_cluster("--rate", 10, "--signed-share", 1)
    cluster.up()
    cluster.simulate()
    with Subscription(Site.load(cluster.folder)) as feed:
        estimate = until(feed, lambda one: is_whole(one) and 2 * one.counts[Status.ANCHORED] > len(one.bus))
    anchored = estimate.status == Status.ANCHORED
    angles = (estimate.va[anchored] - estimate.va[0] + 180) % 360
    ends = estimate.bus[anchored][[angles.argmin(), angles.argmax()]]
    words = [sys.executable, EXAMPLE, cluster.folder, *map(str, ends), "0.5"]
    done = subprocess.run(words, env={"PYTHONPATH": ROOT / "python"}, capture_output=True, timeout=PATIENCE_S)
    assert b"TRIP" in done.stdout, done.stderr


def test_it_reads_the_archive_in_any_units(cluster):
    Api(cluster).whole_estimate()  # Estimates flow before the stations have begun.
    archive = Archive(Site.load(cluster.folder))
    end = datetime.now(UTC) + timedelta(seconds=0.5)
    span = end - timedelta(seconds=0.5), end
    wait_for(lambda: archive.signals(end, end + timedelta(hours=1), [1], ["FREQ"]), "later frames")
    signals = {series.name: series for series in archive.signals(*span, [1])}
    assert signals["FREQ"].value == pytest.approx(60, abs=0.1)
    per_unit, volts = (archive.readings(*span, [1], units=units)[0] for units in ("pu", "si"))
    assert (per_unit.unit, volts.unit) == ("pu", "V") and abs(per_unit.value) == pytest.approx(1, abs=0.1)
    assert volts.value == pytest.approx(signals[volts.name].value, rel=1e-6)
    assert list(volts.time) == list(signals["STAT"].time) and not any(volts.quality)

    with pytest.raises(Refused, match="a signal named"):
        archive.signals(*span, [1], ["absent"])
    cluster.kill("gateway-1")
    assert archive.signals(*span, [1])
    cluster.kill("store-1", "store-2", "store-3")
    with pytest.raises(Incomplete):
        archive.signals(*span, [1])


def test_it_reads_a_real_sites_archive_only_from_a_gateway(make_cluster):
    cluster = start_real_site(make_cluster, "--rate", 10)
    site = Site.load(cluster.folder)
    span = datetime.now(UTC) - timedelta(minutes=1), datetime.now(UTC) + timedelta(minutes=1)
    wait_for(lambda: Archive(site).readings(*span, [1], allow_incomplete=True), "readings over TLS")
    impostor = cluster.node("store-1")["metrics"].removesuffix("/metrics")
    with pytest.raises(Incomplete, match="not a gateway"):
        Archive(site, [impostor]).readings(*span)
