"""A saved order, report or edit stays in force, on the right equipment."""

import hashlib
import json
import re
import socket
import struct
import time
from datetime import datetime, timezone
from http.client import HTTPConnection

import pytest
from asking import await_estimate, flow_of, line, live, open_points, report, running, scada_api, topology
from circuit import LINE, chain, edit_branches, iso, tripped
from harness import read_rows, wait_for, write_rows
from http_client import Api
from lab import edit_rows, let_pass, promise, soon, time_of
from link import Link
from substations import Substations, mesh
from test_scada import Server


def is_taken(site, edit):
    """Stages and activates an edited model. To refuse one that would spoil an order is right."""
    site.run("model export", site.logs / "next")
    edit(site.logs / "next")
    before = site.feed.next()["model"]
    for words in ("model stage", site.logs / "next", "next"), ("model activate", "next"):
        if (done := site.run(*words, check=False)).returncode:
            assert any(word in done.stderr for word in (" switch", " order", " report")), done.stderr
            return False
    return site.feed.next(lambda one: one["model"] != before and not one.get("correction"))


def test_a_report_by_name_outlasts_a_model_that_reverses_its_line(lab):
    def reverse(folder):
        (folder / "grid.m").unlink()
        (folder / "grid.raw").write_text(mesh(Substations).raw().replace("\n4,5,'1',", "\n5,4,'1',"))

    site = running(lab, mesh(Substations))
    report(scada_api(site), {"id": "L4-5", "closed": False})
    site.feed.next(lambda one: "switching" in one)
    if record := is_taken(site, reverse):
        promise("switching" in record, "the report is gone, and no command said so")


def with_named_buses(lab):
    """A running site, and an edit in which buses 5 and 7 exchange their numbers."""
    def named(text, names):
        return text + "mpc.bus_name = {\n" + "".join(f"'{name}';\n" for name in names) + "};\n"

    def exchange(folder):
        (folder / "grid.m").write_text(named(mesh().case(), "ABCDGFE"))
        edit_branches(folder / "grid.m",
                      lambda rows: [[*(other.get(end, end) for end in row[:2]), *row[2:]] for row in rows])
        edit_rows(folder / "channels.csv", lambda row: {"to_bus": other.get(row["to_bus"], row["to_bus"])})

    other = {"5": "7", "7": "5"}
    return running(lab, mesh(), case=named(mesh().case(), "ABCDEFG")), exchange


def test_a_planned_order_passes_to_no_other_line_in_a_planned_model(lab):
    site, exchange = with_named_buses(lab)
    site.stage("exchanged", exchange)
    site.stage("small", lambda folder: edit_rows(folder / "channels.csv", lambda row: {"sigma": 0.002}))
    first, second, third = (("--at", iso(int(time.time()) + 600 * count)) for count in (1, 2, 3))

    def is_refused(*words):
        return "other bus numbers" in site.run(*words, check=False).stderr

    site.run("switch", 4, 5, "open", *third)
    promise(is_refused("model activate", "exchanged", *second), "the order would open D-G")
    site.run("switch", 4, 5, "release", *third)
    site.run("model activate", "small", *first)
    site.run("model activate", "exchanged", *second)
    promise(is_refused("switch", 4, 7, "open"), "the order would open D-E")


@pytest.mark.parametrize("source", ["name", "numbers", "scada"])
def test_a_position_stays_with_its_line_when_two_circuits_exchange_ids(lab, source):
    def doubled(old, new):
        def edit(folder):
            text = mesh(Substations).raw()
            row = next(row for row in text.splitlines() if row.startswith("4,5,'1',"))
            twins = row.replace("'1'", old), row.replace("'1'", new).replace("L4-5", "TWIN")
            text = re.sub(r"(?m)^(4,\d+,'B',5|5,\d+,'B',4),'1'$", r"\1,'1'\n\1,'2'", text)
            (folder / "grid.m").unlink()
            (folder / "grid.raw").write_text(text.replace(row, "\n".join(twins)))
        return edit

    site = running(lab, mesh(Substations))
    site.stage("doubled", doubled("'1'", "'2'"))
    site.change_model("model activate", "doubled")
    api = scada_api(site)
    if source == "scada":
        report(api, {"id": "L4-5", "closed": False})
    else:
        site.run("switch", *(["L4-5", "open"] if source == "name" else [4, 5, "open", "--circuit", 1]))
    wait_for(lambda: open_points(api), "it to take effect")
    if is_taken(site, doubled("'2'", "'1'")):
        time.sleep(2)
        promise(soon(lambda: [one["name"] for one in open_points(api)] == ["L4-5"], 10), open_points(api))


def test_an_order_stays_with_its_line_when_two_buses_exchange_numbers(lab):
    site, exchange = with_named_buses(lab)
    site.change_model("switch", 4, 5, "open")
    if is_taken(site, exchange):
        flow = flow_of(next(live(site, 30)), 4, 5)
        promise(not flow.get("open"), f"the order for D-E has opened D-G: {flow}")


def test_a_report_does_not_pass_to_the_circuit_that_a_model_leaves(lab):
    site = lab.wired(mesh())
    edit_branches(site.folder / "grid.m",
                  lambda rows: [*rows[:-1], ["4", "5", "0.01", "0.1", *rows[-1][4:]], rows[-1]])
    api = scada_api(site.begin())
    report(api, line(4, 5, False), line(4, 5, True, "2"))
    wait_for(lambda: open_points(api), "the report to take effect")
    if is_taken(site, lambda folder: (folder / "grid.m").write_text(mesh().case())):
        time.sleep(2)
        promise(not soon(lambda: open_points(api), 10), "the dropped circuit's report has opened the other")


def test_the_operators_order_for_a_line_overrules_scadas_breaker(lab):
    site = running(lab, mesh(Substations))
    report(scada_api(site), {"id": "CB4-5", "closed": False})
    await_estimate(site, lambda one: flow_of(one, 4, 5).get("open"))
    site.run("switch", 4, 5, "closed")
    promise(any("mw" in flow_of(one, 4, 5) for one in live(site, 8)), "the line stays open")


def test_the_operators_order_for_a_line_overrules_no_coupler_and_no_other_bay(lab):
    lines = {(1, 2): LINE, (1, 3): LINE, (2, 103): LINE, (3, 103): 1e-6j}
    circuit = Substations(lines, dict.fromkeys((2, 3, 103), 30 + 5j), {1: 1.03}, {1: [2, 3]})
    site = running(lab, circuit)
    api = scada_api(site)
    site.change_model("switch", "L2-103", "closed")
    report(api, *({"id": name, "closed": False} for name in ("C3", "LOAD103", "CB103-2")))
    promise(soon(lambda: {one["name"] for one in open_points(api)} == {"C3", "LOAD103"}, 10),
            open_points(api))


def test_an_order_for_a_line_overrules_no_coupler_of_a_bar_with_only_that_bay(lab):
    lines = {(1, 2): LINE, (1, 3): LINE, (2, 103): LINE, (3, 103): 1e-6j}
    site = running(lab, Substations(lines, dict.fromkeys((2, 3), 30 + 5j), {1: 1.03}, {1: [2, 3]}))
    api = scada_api(site)
    site.change_model("switch", "L2-103", "closed")
    report(api, *({"id": name, "closed": False} for name in ("C3", "LOAD2")))
    wait_for(lambda: open_points(api), "the report to take effect")
    promise(soon(lambda: len(open_points(api)) == 2, 2), "the coupler stays closed")
    assert "switches open: C3." in site.run("switch", "L2-103", "closed").stderr


def test_the_model_over_http_has_an_order_by_name(lab):
    site = running(lab, mesh(Substations))
    site.change_model("switch", "L4-5", "open")
    promise(soon(lambda: not all(Api(site).get("model")["branches"]["in_service"]), 3), "it is in service")


def test_a_lost_cells_open_lines_are_not_called_closed(lab):
    site = running(lab, chain(40), "--cells", 2)
    api = scada_api(site)
    report(api, line(2, 3, False), line(38, 39, False))
    wait_for(lambda: len(open_points(api)) == 2, "the reports to take effect")
    site.kill(*site.role("estimator", cell=2))

    def called_closed():
        return [one for one in json.load(api.open("topology", all="true")).get("points", [])
                if one["name"] in ("2-3/1", "38-39/1") and one.get("closed") and one["quality"] == "good"]

    promise(not (wrong := soon(called_closed, 20)), wrong)


def test_two_points_for_one_line_are_combined_or_refused(lab):
    site = running(lab, mesh())
    write_rows(lab.folder / "points.csv",
               [{"ioa": 1, "bus": 4, "to_bus": 5}, {"ioa": 2, "bus": 5, "to_bus": 4}])
    server, api = Server({1: True, 2: True}), Api(site)
    scada = site.spawn("scada", server.address, "--points", lab.folder / "points.csv")
    wait_for(lambda: scada.poll() or any(one["source"] == "scada"
                                         for one in topology(api, all="true")["points"]), "the first scan")
    if scada.poll() is None:
        server.report(1, False)
        wait_for(lambda: open_points(api), "the trip")
        server.link.shutdown(socket.SHUT_RDWR)  # The next link begins with a scan.
        promise(not soon(lambda: not open_points(api), 20), "a scan of the other end has closed the line")


def test_scada_leaves_a_server_that_refuses_interrogations(lab):
    class Standby(Server):
        def _send(self, kind, cause, address, value):
            super()._send(kind, 0x47, address, value)  # A negative confirmation.

    site = running(lab, mesh())
    write_rows(lab.folder / "points.csv", [{"ioa": 1, "bus": 4, "to_bus": 5}])
    site.spawn("scada", Standby({}).address, Server({1: False}).address,
               "--points", lab.folder / "points.csv")
    api = Api(site)
    promise(soon(lambda: open_points(api), 15), "the second server is never asked")


def add_station(site, *channels):
    write_rows(site.logs / "stations.csv", [{"station": 9}])
    write_rows(site.logs / "channels.csv", [{"station": 9} | row for row in channels])
    return site.run("station add", "--stations", site.logs / "stations.csv",
                    "--channels", site.logs / "channels.csv", check=False)


def test_a_rollback_leaves_a_later_stations_sensor_at_its_node(lab):
    def meter_a_load(folder):  # Its feeder is one more node.
        rows = read_rows(folder / "channels.csv")
        new = {"station": 1, "channel": "LOAD", "kind": "I", "equipment": "load-2-1"}
        write_rows(folder / "channels.csv", [*rows, dict.fromkeys(rows[0], "") | new])

    def places():
        site.run("model export", folder := site.logs / str(time.monotonic_ns()))
        return {row["channel"]: row["equipment"] for row in read_rows(folder / "channels.csv")}

    site = running(lab, mesh(Substations))
    assert is_taken(site, meter_a_load)
    assert add_station(site, {"channel": "VT", "kind": "V", "equipment": "node-4-2"}).returncode == 0
    wait_for(lambda: "VT" in places(), "the station")
    wait_for(lambda: site.run("model rollback", "next", check=False).returncode == 0, "the rollback")
    wait_for(lambda: "LOAD" not in places(), "its effect")
    promise(places()["VT"] == "node-4-2", f"it has moved to {places()['VT']}")


def test_a_station_with_a_new_feeder_can_be_added(lab):
    done = add_station(running(lab, mesh()), {"channel": "I", "kind": "I", "bus": 4, "equipment": "load"})
    promise(done.returncode == 0, done.stderr)


def test_a_station_with_a_new_feeder_can_be_added_at_a_bus_with_limits(lab):
    site = running(lab, mesh())
    site.stage("limited", lambda folder: (folder / "limits.csv").write_text("bus,p_min,p_max\n4,-900,-1\n"))
    site.change_model("model activate", "limited")
    done = add_station(site, {"channel": "I", "kind": "I", "bus": 4, "equipment": "load"})
    promise(done.returncode == 0, done.stderr)


def test_replay_says_that_it_lacks_scadas_switching(lab):
    site = running(lab, mesh())
    report(scada_api(site), line(4, 5, True))
    published = let_pass(1)
    wait_for(lambda: site.query("replay", *published, "--out", site.logs / "a").returncode == 0, "no doubt")
    site.kill(*site.role("estimator"))
    unpublished = let_pass(4)
    promise(soon(lambda: "SCADA" in site.query("replay", *unpublished, "--out", site.logs / "b").stderr, 10),
            "it doesn't say so")


def test_replay_gives_another_model_scadas_switching(lab):
    site = running(lab, mesh())
    site.become(tripped(mesh(), (4, 5)))
    report(scada_api(site), line(4, 5, False))
    site.feed.next(lambda one: "switching" in one)
    site.run("model export", other := site.logs / "other")
    edit_rows(other / "channels.csv", lambda row: {"sigma": 0.002})
    options = [word for name in ("grid.m", "stations.csv", "channels.csv")
               for word in ("--" + name.partition(".")[0], other / name)]
    span = let_pass(2)
    wait_for(lambda: site.query("replay", *span, "--out", site.logs / "a", *options).returncode == 0,
             "no doubt")
    promise("4-5/1" in (site.logs / "a" / "measurements.csv").read_text(), "it takes the line for closed")


def test_a_gateway_that_wakes_does_not_date_an_old_report_by_the_present(lab):
    site = running(lab, mesh())
    other, token = scada_api(site, "gateway-2"), site.run("user add", "ems", "--role", "scada").stdout.split()
    link = HTTPConnection("127.0.0.1", site.nodes["gateway-1"]["http_port"])
    lab.callback(link.close)
    site.pause("gateway-1")
    link.request("POST", "/api/v1/topology", json.dumps({"points": [line(4, 5, False)]}),
                 {"Content-Type": "application/json", "Authorization": f"Bearer {token[-1]}"})
    time.sleep(1)
    report(other, line(4, 5, True))
    site.resume("gateway-1")
    promise(not soon(lambda: open_points(other), 25), "the earlier report has undone the later one")


@pytest.mark.parametrize("has_reclosed", [False, True])
def test_a_trip_with_an_old_time_tag_overrules_another_copy_only_if_it_still_holds(lab, has_reclosed):
    class Slow(Server):
        def trip(self, address):
            self.closed[address] = has_reclosed
            tag = struct.pack("<HBBBBB", 0, 0, 0, 1, 1, time.gmtime().tm_year - 2001)
            with self._lock:
                self.link.sendall(struct.pack("<BBHHBBHHHxB", 0x68, 21, self._sent, self._received,
                                              31, 1, 3, 1, address, 1) + tag)
                self._sent += 2

    site = running(lab, mesh())
    write_rows(lab.folder / "points.csv", [{"ioa": 1, "bus": 4, "to_bus": 5}])
    server, api = Slow({1: True}), scada_api(site)
    site.spawn("scada", server.address, "--points", lab.folder / "points.csv")
    wait_for(lambda: any(one["source"] == "scada" for one in topology(api, all="true")["points"]), "a scan")
    report(api, line(4, 5, True))
    server.trip(1)
    promise(bool(soon(lambda: open_points(api), 15)) != has_reclosed, "the line is not as the server has it")


def test_a_line_is_not_kept_open_by_the_terminals_that_its_export_disconnected(lab):
    def disconnect(row):  # The breaker opens, and a terminal's switch comes between it and the line.
        nonlocal bay
        label, (bar, bay, *_) = row[1], row[2].split()
        return f"{label} {bar} {bay} 0 0;\n'end' 'end' {bay} 999 4 0;"

    site, bay = lab.wired(mesh(Substations)), None
    case = site.folder / "grid.m"
    text = re.sub(r"('[^']*'\s+'CB4-5')([^;]*);", disconnect, case.read_text())
    text = re.sub(rf"('L4-5'\s+){bay}([^;]*)0;", r"\g<1>999\g<2>1;", text)
    text = re.sub(rf"(?m)^(\s*'node-4-\d+'\s+'[^']*'\s+){bay}\b(.*)$", r"\g<0>\n'end' 'end' 999\2", text)
    case.write_text(text)
    edit_branches(case, lambda rows: [[*row[:10], "0", *row[11:]] if row[:2] == ["4", "5"] else row
                                      for row in rows])
    api = scada_api(site.begin())
    assert flow_of(next(live(site, 30)), 4, 5).get("open")
    report(api, {"id": "CB4-5", "closed": True})
    flow = next(flow_of(one, 4, 5) for one in live(site, 30) if "switching" in one)
    promise(not flow.get("open") or flow["status"] == "contested", flow)


def test_a_setting_from_before_the_upgrade_overrules_scada(lab):
    site = lab.wired(mesh())
    site.config.write_text(site.config.read_text().replace("format = 6", "format = 3"))
    site.start(*site.nodes)
    wait_for(lambda: all(node["detail"]["site"]["current"] for node in site.status()["nodes"]), "links")
    site.run("switch", 4, 5, "open")
    site.run("upgrade")
    site.wait_ready()
    api = scada_api(site)
    report(api, line(4, 5, True), line(4, 7, False))
    wait_for(lambda: any(one["name"] == "4-7/1" for one in open_points(api)), "the reports to take effect")
    point = next(one for one in topology(api, all="true")["points"] if one["name"] == "4-5/1")
    promise(not point["closed"], point)


def test_the_operators_tap_is_among_the_points_that_differ(lab):
    site = lab.simulated().begin()
    tap = site.feed.next(lambda one: one.get("taps"))["taps"][0]
    ratio = round(tap["ratio"] + 0.02, 3)
    site.change_model("tap", tap["bus"], tap["to_bus"], "--circuit", tap["circuit"], "--ratio", ratio)
    promise(soon(lambda: [one.get("ratio") for one in topology(Api(site))["points"]] == [ratio], 5),
            "it isn't listed")


def test_a_second_rollback_at_once_undoes_another_change(lab):
    site = running(lab, mesh())
    channel = {"channel": "VT", "kind": "V", "bus": 4}
    assert add_station(site, channel).returncode == 0
    site.run("station remove", 9)
    assert add_station(site, channel).returncode == 0
    site.run("roster add", "concentrator", "--machine", "m1")
    time.sleep(6)

    def roll_back():
        done = site.run("model rollback", check=False)
        return re.findall(r"undoes the change (\w+)", done.stdout + done.stderr)

    undone = [change for _ in range(3) for change in wait_for(roll_back, "a rollback")]
    promise(len(set(undone)) == len(undone), undone)


@pytest.mark.parametrize("source", ["operator", "scada"])
@pytest.mark.parametrize("is_removed", [False, True])
def test_a_position_stays_with_its_breaker_when_nodes_get_other_numbers(lab, source, is_removed):
    def exchange(folder):  # Nodes are numbered in the order of the lines.
        circuit = mesh(Substations)
        circuit.lines[4, 7] = circuit.lines.pop((4, 7))
        if is_removed:
            del circuit.lines[4, 7]
        (folder / "grid.m").unlink()
        (folder / "grid.raw").write_text(circuit.raw())

    site = running(lab, mesh(Substations))
    api = scada_api(site)
    if source == "scada":
        report(api, {"id": "CB4-7", "closed": False})
    else:
        site.run("switch", "CB4-7", "open")
    wait_for(lambda: open_points(api), "it to take effect")
    if is_taken(site, exchange):
        time.sleep(2)
        promise([one["name"] for one in open_points(api)] == ["CB4-7"] * (not is_removed), open_points(api))


@pytest.mark.parametrize("is_late", [False, True])
def test_a_report_under_a_breakers_former_numbers_leaves_its_report_alone(lab, is_late):
    def exchange(folder):  # Nodes are numbered in the order of the lines.
        circuit = mesh(Substations)
        circuit.lines[4, 7] = circuit.lines.pop((4, 7))
        (folder / "grid.m").unlink()
        (folder / "grid.raw").write_text(circuit.raw())

    def open_after(point):
        report(api, point)
        time.sleep(2)
        return [one["name"] for one in open_points(api)]

    site = running(lab, mesh(Substations))
    api = scada_api(site)
    earlier = {"time": datetime.now(timezone.utc).isoformat()}
    report(api, {"id": "CB4-7", "closed": False}, {"id": "CB4-5", "closed": True})
    wait_for(lambda: open_points(api), "it to take effect")
    later = {"time": datetime.now(timezone.utc).isoformat()} if is_late else {}
    assert is_taken(site, exchange)
    assert open_after({"id": "CB4-5", "closed": True} | later) == ["CB4-7"]
    assert open_after({"id": "CB4-7", "closed": True} | earlier) == ["CB4-7"]
    assert open_after({"id": "CB4-7", "closed": True} | later) == []


def test_a_report_outlasts_a_model_that_only_exchanges_two_buses_names(lab):
    def case(names):
        return grid + "mpc.bus_name = {\n" + "".join(f"'{name}';\n" for name in names) + "};\n"

    grid = mesh().case()
    site = running(lab, mesh(), case=case("ABCDEFG"))
    api = scada_api(site)
    report(api, line(4, 5, False))
    wait_for(lambda: open_points(api), "the report to take effect")
    assert is_taken(site, lambda folder: (folder / "grid.m").write_text(case("ABCDGFE")))
    time.sleep(2)
    assert [one["quality"] for one in open_points(api)] == ["good"]
    assert flow_of(next(live(site, 30)), 4, 5).get("open")


def test_scans_that_come_faster_than_they_are_saved_all_take_effect(lab):
    site = lab.simulated("--buses", 700, "--substations", rate=2).begin()
    api = scada_api(site)
    switches = [one for one in topology(api, all="true")["points"] if one["kind"] == "switch"]
    last = max(switches, key=lambda one: hashlib.sha256(b"\1" + one["id"].encode()).digest()[7::-1])
    body = json.dumps({"points": [{"id": one["id"], "closed": one["closed"] != (one is last)}
                                  for one in switches]})
    lab.delay_calls("fsync,fdatasync", 1.5, map(site.running.get, site.role("store")), "-o/dev/null")

    def scan():
        api.open("topology", body.encode(), {"Content-Type": "application/json"})
        return "switching" in site.feed.records()[-1]

    promise(soon(scan, 40), "the scans' last points are never saved")


def test_a_server_that_died_while_the_gateways_were_down_is_not_heard(lab):
    site = running(lab, mesh())
    write_rows(lab.folder / "points.csv", [{"ioa": 1, "bus": 4, "to_bus": 5}])
    server, api = Server({1: False}), Api(site)
    site.spawn("scada", server.address, "--points", lab.folder / "points.csv", "--stale-after", 3)
    wait_for(lambda: open_points(api), "the scan")
    site.kill(*site.role("gateway"))
    time.sleep(2)
    server._listener.shutdown(socket.SHUT_RDWR)
    server.link.shutdown(socket.SHUT_RDWR)
    time.sleep(2)
    back = time.time()
    site.start(*site.role("gateway"))
    wait_for(lambda: site.says("ready", *site.role("gateway")), "the gateways")
    promise(not soon(lambda: time_of({"time": topology(api)["feed"]["heard"]}) > back, 6), "it was heard")


def test_a_store_refuses_reports_of_more_points_than_the_model_has(lab):
    def listed(data):
        return struct.pack("<I", len(data)) + data

    def is_saved(count):
        now = int(time.time() * 1e6)
        body = b"".join(struct.pack("<QqfB", (5 << 54) + row, now, 1, 0) for row in range(count))
        entry = b"\5" + listed(b"5") + struct.pack("<qq?q?", 0, 2**63 - 1, False, 0, False) + listed(body)
        with Link(site, "store-1", "admin") as link:
            link.send(0xB2, struct.pack("<BQ", 1, 1) + entry + b"\0")
            return link.receive(0xB3)

    site = running(lab, mesh())
    assert is_saved(3)
    promise(not is_saved(40_000), "it saved them")


def test_a_line_with_an_unreported_point_is_not_called_closed(lab):
    site = running(lab, mesh())
    write_rows(lab.folder / "points.csv", [{"ioa": ioa, "bus": 4, "to_bus": 5} for ioa in (1, 2)])
    site.spawn("scada", Server({1: True}).address, "--points", lab.folder / "points.csv")
    promise(soon(lambda: [one["quality"] for one in topology(Api(site))["points"]] == ["invalid"], 10),
            "one point alone has closed it")
