"""Gateways that serve a group of cells, beside those of the whole grid."""

import threading
import tomllib
from datetime import datetime

import pytest
from harness import read_rows, wait_for, write_rows
from http_client import Api

from meridian import Estimate, Filter, Site, Subscription

RATE = 10


def slot_of(record):
    return round(datetime.fromisoformat(record["time"]).timestamp() * RATE)


class Grouped:
    def __init__(self, cluster):
        self.cluster = cluster
        self.site = Site.load(cluster.folder)
        nodes = tomllib.loads((cluster.folder / "meridian.toml").read_text())["node"]
        self.relay, = (node["name"] for node in nodes if node.get("relay"))
        self.whole, self.of_1, self.of_2 = (
            [one.name for one in self.site.gateways if one.cells == cells and one.name != self.relay]
            for cells in (set(), {1}, {2}))
        self.bus_in = {int(row["cell"]): int(row["bus"]) for row in read_rows(cluster.folder / "cells.csv")}
        self.filter, self.options = Filter(buses=[self.bus_in[2]]), ("--buses", self.bus_in[2])
        self.pythons = []
        self.stopping = False
        self.thread = threading.Thread(target=self._follow)

    def _follow(self):
        with Subscription(self.site, self.filter) as feed:
            while not self.stopping:
                self.pythons.append(next(feed))

    def subscribers(self, gateways):
        return sum(self.cluster.report(name)["subscribers"] for name in gateways)

    def follow_in_both_languages(self):
        self.thread.start()
        self.watch = self.cluster.watch(*self.options)
        self.await_more()

    def await_more(self):
        count = len(self.pythons)
        wait_for(lambda: sum(isinstance(one, Estimate) for one in self.pythons[count:]) > RATE, "Python's")
        self.watch.next(lambda record: slot_of(record) >= self.pythons[count + RATE].slot)

    def expect_consecutive_slots(self):
        watched = [record for record in self.watch.records() if "time" in record]
        for slots in [one.slot for one in self.pythons], [slot_of(record) for record in watched]:
            assert slots == list(range(slots[0], slots[0] + len(slots)))
        return watched

    def expect_no_gap_or_repeat(self):
        self.await_more()
        watched = self.expect_consecutive_slots()
        assert all(list(one.bus) == [self.bus_in[2]] for one in self.pythons if isinstance(one, Estimate))
        assert all(len(record["buses"]) == 1 for record in watched if record["type"] == "estimate")


@pytest.fixture
def grouped(make_cluster):
    cluster = make_cluster("--buses", 300, "--cells", 2, "--groups", 2, "--gateways", 7, "--relays", 1,
                           "--rate", RATE)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    site = Grouped(cluster)
    yield site
    site.stopping = True
    if site.thread.is_alive():
        site.thread.join()


def test_subscribers_find_their_group_leave_it_when_it_fails_and_return(grouped):
    cluster = grouped.cluster
    links = {name for name in cluster.report(grouped.of_2[0])["links"] if name.startswith("estimator")}
    assert links == {f"estimator-{number}" for number in range(6, 11)}
    grouped.follow_in_both_languages()
    wait_for(lambda: grouped.subscribers(grouped.of_2) >= 4, "both at their group's gateways")
    cluster.kill(*grouped.of_2)
    grouped.await_more()
    cluster.start(*grouped.of_2)
    cluster.wait_ready()
    wait_for(lambda: grouped.subscribers(grouped.of_2) >= 4, "both to return")
    grouped.expect_no_gap_or_repeat()

    cluster.kill(*grouped.whole)
    with Subscription(grouped.site, first_gateway=grouped.relay) as feed:
        assert any(isinstance(one := next(feed), Estimate) and len(one.bus) == 300 for _ in range(30 * RATE))


def test_subscribers_follow_their_buses_into_another_group(grouped, tmp_path):
    cluster = grouped.cluster
    grouped.follow_in_both_languages()
    before = grouped.watch.next()
    cluster.run("model export", tmp_path / "model")
    cut = tmp_path / "model" / "cells.csv"
    write_rows(cut, [row | {"cell": 3 - int(row["cell"])} for row in read_rows(cut)])
    cluster.run("model stage", tmp_path / "model", "exchanged")

    api = Api(cluster, grouped.of_2[0])
    session = api.get("session")
    assert session["only_cells"] == [2] and len(session["gateways"]) == 3
    assert api.get("timeliness")["estimates"] > 0 and api.get("timeliness")["only_cells"] == [2]
    assert api.open(f"live?buses={grouped.bus_in[2]}").status == 200
    for path in "live", f"live?buses={grouped.bus_in[1]}", "status", "incidents":
        answer = api.open(path)
        assert answer.status == 421 and session["gateways"][0] in answer.read().decode()

    cluster.run("model activate", "exchanged")
    after = grouped.watch.next(lambda record: record["model"] != before["model"])
    assert [cell["cell"] for cell in after["cells"]] == [1]
    cluster.kill(*grouped.of_2)
    grouped.expect_no_gap_or_repeat()


def test_the_whole_grid_comes_in_stripes_that_fail_over_and_follow_a_new_cut(grouped, tmp_path):
    cluster = grouped.cluster
    own_feeds = {kind: grouped.subscribers(getattr(grouped, kind)) for kind in ("of_1", "of_2")}
    through_one = cluster.watch("--gateway", grouped.whole[0])
    through_one.next()
    grouped.filter, grouped.options = Filter(), ()
    grouped.follow_in_both_languages()
    wait_for(lambda: all(grouped.subscribers(getattr(grouped, kind)) >= count + 2
                         for kind, count in own_feeds.items()), "a stripe of each at each group's gateways")

    cluster.kill(*grouped.of_2)
    grouped.await_more()
    cluster.start(*grouped.of_2)
    cluster.wait_ready()
    before = grouped.watch.next()
    cluster.run("model export", tmp_path / "model")
    cut = tmp_path / "model" / "cells.csv"
    write_rows(cut, [row | {"cell": 3 - int(row["cell"])} for row in read_rows(cut)])
    cluster.run("model stage", tmp_path / "model", "exchanged")
    cluster.run("model activate", "exchanged")
    after = grouped.watch.next(lambda record: record["model"] != before["model"])
    through_one.next(lambda record: slot_of(record) > slot_of(after) + RATE)

    def whole(records):
        return {slot_of(one): one["digest"] for one in records
                if one.get("type") == "estimate" and len(one["buses"]) == 300}

    digests = whole(through_one.records())
    cluster.kill(*grouped.whole, grouped.relay, grouped.of_1[0])
    grouped.await_more()
    grouped.expect_consecutive_slots()
    assert len(grouped.watch.next()["buses"]) == 300
    pythons = {one.slot: one.digest for one in grouped.pythons
               if isinstance(one, Estimate) and len(one.bus) == 300}
    for striped in whole(grouped.watch.records()), pythons:
        common = striped.keys() & digests.keys()
        assert min(common) < slot_of(before) and max(common) > slot_of(after)
        assert all(striped[slot] == digests[slot] for slot in common)
        assert max(striped) > max(digests)


def test_watch_and_status_read_no_model_while_a_gateway_answers(grouped):
    cluster = grouped.cluster
    cells = [int(row["cell"]) for row in read_rows(cluster.folder / "cells.csv")]
    for name in "grid.m", "stations.csv", "channels.csv":
        (cluster.folder / name).write_text("unreadable")
    status = cluster.status()
    assert [cell["buses"] for cell in status["cells"]] == [cells.count(1), cells.count(2)]
    assert status["late_models"] == []
    assert [cell["cell"] for cell in cluster.watch("--buses", "none").next()["cells"]] == [1, 2]


def test_differences_give_the_same_records_while_gateways_die(grouped):
    cluster = grouped.cluster
    plain, coded = (cluster.watch("--differences", choice) for choice in ("false", "true"))

    def estimates(watch):
        return {one["time"]: one for one in watch.records()
                if one["type"] == "estimate" and len(one["buses"]) == 300}

    def await_more_in_common():
        count = len(estimates(plain).keys() & estimates(coded).keys())
        wait_for(lambda: len(estimates(plain).keys() & estimates(coded).keys()) > count + RATE, "estimates")

    await_more_in_common()
    for name in grouped.of_1 + grouped.of_2[:1]:
        cluster.kill(name)
        await_more_in_common()
    expected = estimates(plain)
    for time, record in estimates(coded).items():
        for key in "digest", "buses", "measurements":
            assert record[key] == expected.get(time, record)[key]
