"""SCADA's reports and the operator's orders, on their way through running nodes."""

import json
import shutil
import urllib.request
from datetime import UTC, datetime, timedelta

from harness import wait_for
from http_client import Api, operator_api


def scada_token(cluster):
    return cluster.run("user add", "ems", "--role", "scada").stdout.split()[-1]


def post(api, *points, **fields):
    body = json.dumps({"points": points, **fields}).encode()
    with api.open("topology", body, {"Content-Type": "application/json"}) as response:
        return response.status, json.load(response)


def ago(seconds):
    return (datetime.now(UTC) - timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def loaded_lines(api):
    """Those with a meter at each end, the most loaded first."""
    model, flows = api.get("model"), api.whole_estimate(flows="true")["flows"]
    metered, branches = model["channels"]["branch"], model["branches"]
    rows = [row for row in range(len(flows)) if metered.count(row) == 2 and not branches["transformer"][row]]
    rows.sort(key=lambda row: -abs(flows[row].get("mw", 0)))
    return [{key: flows[row][key] for key in ("bus", "to_bus", "circuit")} for row in rows]


def name_of(line):
    return "{bus}-{to_bus}/{circuit}".format(**line)


def wait_for_open(api, *lines):
    def probe():
        response = api.open("topology")
        view = json.load(response)
        opened = {point["name"] for point in view.get("points", []) if point.get("closed") is False}
        return view if response.status == 200 and opened == set(map(name_of, lines)) else None

    return wait_for(probe, f"just {lines} to be open")


def test_reports_go_by_their_times_through_any_gateway_and_replay_confirms_them(cluster):
    token = scada_token(cluster)
    one, other = Api(cluster, token=token), Api(cluster, "gateway-2", token=token)
    watch = cluster.watch("--buses", "none")
    first, (line, second, *_) = watch.next(), loaded_lines(one)
    assert "switching" not in first and wait_for_open(one)["feed"] is None

    assert post(one, line | {"closed": False, "time": ago(5)})[0] == 200
    assert post(other, line | {"closed": True}, second | {"closed": False}, time=ago(6))[0] == 200
    view = wait_for_open(other, line, second)
    record = watch.next()
    assert (record["model"], record["switching"]) == (first["model"], view["switching"])
    assert {(name_of(line), "open")} <= {(row["name"], row["reported"]) for row in view["disagreements"]}

    assert post(one, line | {"closed": False, "time": ago(-3600)})[1]["ahead_of_clock"] == 1
    post(other, line | {"closed": False}, line | {"closed": True}, stale_after_s=1)
    wait_for_open(one, second)
    assert one.get("topology", time=record["time"])["switching"] == record["switching"]
    cluster.run("switch", second["bus"], second["to_bus"], "closed", "--circuit", second["circuit"])
    assert [point["source"] for point in wait_for_open(one)["points"]] == ["operator"]

    assert one.get("topology")["feed"]["stale"] and "SCADA" in cluster.run("status").stdout
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert b"scada_stale 1" in opener.open(cluster.node("estimator-1")["metrics"]).read()
    start = datetime.fromisoformat(view["time"]) - timedelta(seconds=1)
    replayed = cluster.run("replay", "--from", start.isoformat(), "--to", record["time"])
    assert {row.split(",")[2] for row in replayed.stdout.splitlines()[-10:]} == {"confirmed"}
    assert len(cluster.run("audit", "--json").stdout.splitlines()) == 2


def test_an_order_through_a_gateway_reaches_the_estimates_and_a_replay_afresh(cluster, tmp_path):
    api = operator_api(cluster)
    watch = cluster.watch("--buses", "none")
    line = loaded_lines(api)[0]
    assert api.change(action="switch", closed=False, **line).status == 200
    record = watch.next(lambda one: "switching" in one)
    named = {entry.get("branch"): entry["reason"] for entry in record["measurements"]}
    assert named[name_of(line)] == "branch closed"

    def afresh():
        span = "--from", record["time"], "--to", watch.next()["time"]
        return cluster.run("replay", *span, "--out", tmp_path / "afresh", check=False).returncode == 0

    wait_for(afresh, "the archive to have the span")
    assert "branch closed" in (tmp_path / "afresh" / "measurements.csv").read_text()


def test_a_replay_follows_an_order_that_fell_in_an_outage(cluster, tmp_path):
    api = operator_api(cluster)
    line, watch = loaded_lines(api)[0], cluster.watch("--buses", "none")
    due, end = ago(-10), ago(-11)
    cluster.run("switch", line["bus"], line["to_bus"], "open", "--circuit", line["circuit"], "--at", due)
    record = watch.next()
    assert "switching" not in record

    def replay(until):
        span = "--from", record["time"], "--to", until
        return cluster.run("replay", *span, "--out", tmp_path / until, check=False).returncode == 0

    before = ago(0)
    wait_for(lambda: replay(before), "the archive to have an estimate")
    cluster.kill("estimator-1", "estimator-2", "estimator-3")
    wait_for(lambda: ago(1) > end and replay(end), "the archive to have the outage")
    assert "branch closed" in (tmp_path / end / "measurements.csv").read_text()


def test_a_split_keeps_the_model_its_buses_and_their_flows(make_cluster, tmp_path):
    cluster = make_cluster("--buses", 200, "--substations", "--rate", 20)
    cluster.up()
    (tmp_path / "split.toml").write_text('event = [{what = "bus-split", at_s = 4}]')
    cluster.simulate("--scenario", tmp_path / "split.toml")
    cluster.wait_ready()
    api, watch = Api(cluster), cluster.watch()
    model = api.get("model")
    record = watch.next(lambda one: "sections" in one, "the split")
    assert record["model"] == model["hash"]
    assert [bus["bus"] for bus in record["buses"]] == model["buses"]["number"]

    cluster.restart("estimator-1")
    assert watch.next(lambda one: one["estimator"] == "estimator-1")["switching"] == record["switching"]
    with api.open("live", flows="true") as stream:
        live = next(one for one in map(json.loads, stream) if one["type"] == "estimate")
    moved = {entry.get("branch") for entry in live["measurements"] if entry["verdict"] == "missing"}
    statuses = {flow["status"] for flow in live["flows"] if name_of(flow) in moved}
    assert statuses & {"anchored", "checked", "unchecked"}
    replayed = cluster.run("replay", "--from", record["time"], "--to", live["time"], check=False)
    assert {row.split(",")[2] for row in replayed.stdout.splitlines()[1:20]} == {"confirmed"}


def test_a_report_needs_three_stores_and_then_outlives_two_disks_and_every_estimator(cluster):
    api = Api(cluster, token=scada_token(cluster))
    watch = cluster.watch("--buses", "none")
    line = loaded_lines(api)[0]
    cluster.kill("store-3", "store-4", "store-5")
    assert post(api, line | {"closed": False})[0] == 504
    assert "switching" not in watch.next()
    cluster.start("store-3")
    state = watch.next(lambda record: "switching" in record)["switching"]

    lost = ["store-1", "store-2"]
    cluster.kill(*lost, *cluster.names("estimator"), "gateway-1")
    for name in lost:
        shutil.rmtree(cluster.data_folder(name))
    restarted = ago(0)
    cluster.start(*cluster.names("estimator"), *cluster.names("store"))

    def is_sure(record):
        return all(entry["reason"] != "model unconfirmed" for entry in record["measurements"])

    watch.next(is_sure)
    since = [one for one in watch.records() if one["type"] == "estimate" and one["time"] > restarted]
    assert {record.get("switching") for record in filter(is_sure, since)} == {state}


def test_bad_reports_are_refused_with_the_cause(idle_cluster):
    api, viewer = Api(idle_cluster, token=scada_token(idle_cluster)), Api(idle_cluster)
    model = viewer.get("model")
    bus, to_bus = (model["buses"]["number"][model["branches"][end][0]] for end in ("from", "to"))
    good = {"bus": bus, "to_bus": to_bus, "circuit": model["branches"]["circuit"][0], "closed": True}
    assert post(viewer, good)[0] == 403
    assert api.change(action="switch", **good).status == 403
    for bad, cause in [
        (good | {"closed": "no"}, "closed takes"),
        (good | {"time": "noon"}, "time takes"),
        (good | {"quality": 3}, "quality takes"),
        (good | {"ratio": 1}, "give one of"),
        (good | {"bus": 1.5}, "bus number"),
        (good | {"cosed": False}, "cosed"),
        (7, "object"),
    ]:
        status, answer = post(api, good, bad)
        assert status == 400 and "Point 2" in answer["error"] and cause in answer["error"], answer
    assert post(api, good | {"bus": 999_999})[0] == 400
    as_json = {"Content-Type": "application/json"}
    for body in (b"{", b"{}", b'{"points":%s}' % (b"[" * 500_000 + b"]" * 500_000)):
        assert api.open("topology", body, as_json).status == 400
    assert viewer.open("topology", b" " * 70_000, as_json).status == 413

    status, answer = post(api, *[good] * 20_000, good | {"bus": 999_999})
    assert (status, answer["saved"], answer["unknown"][0]["point"]) == (200, 20_000, 20_001)
