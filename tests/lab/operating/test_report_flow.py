"""SCADA's reports get through whenever three stores answer."""

import json
from concurrent.futures import ThreadPoolExecutor

from circuit import edit_branches
from harness import wait_for, write_rows
from http_client import Api, operator_api
from test_scada import Server, wait_until_open

AS_JSON = {"Content-Type": "application/json"}


def test_scans_that_waited_out_an_outage_are_saved_and_jam_nothing(lab):
    site = lab.simulated("--buses", 300, "--substations").begin()
    api = operator_api(site)
    scan = [{"id": one["id"], "closed": one["closed"]}
            for one in api.get("topology", all="true")["points"] if one["kind"] == "switch"]
    assert len(scan) > 1000
    opened = next(one for one in scan if one["closed"] and "DS" in one["id"]) | {"closed": False}

    def post(points):
        with api.open("topology", json.dumps({"points": points}).encode(), AS_JSON) as answer:
            return answer.status == 200 and json.load(answer)["saved"] == len(points)

    wait_for(lambda: post(scan), "a scan to be saved")
    site.kill(*site.role("store"))
    with ThreadPoolExecutor(2) as pool:
        assert not any(list(pool.map(post, [scan] * 10)))
    assert not post([opened])
    site.start(*site.role("store"))
    wait_for(lambda: post([]), "a heartbeat to be saved")
    site.feed.next(lambda record: "switching" in record, "the opening to take effect")
    assert not any("too many of its requests" in log.read_text() for log in site.logs.glob("store-*.log"))


def test_a_line_that_a_new_model_adds_gets_the_position_that_scada_gave_before(lab):
    site = lab.wired().begin()
    write_rows(site.logs / "points.csv", [{"ioa": bus, "bus": 1, "to_bus": bus} for bus in (2, 3)])
    server = Server({2: True, 3: False})  # It answers no test frame, and a new link would bring a new scan.
    site.spawn("scada", server.address, "--points", site.logs / "points.csv", "--t3", 1000)
    wait_for(lambda: "reports are being saved" in site.log_tails(), "the first scan")
    site.stage("ring", lambda model: edit_branches(
        model / "grid.m", lambda rows: [*rows, ["1", "3", *rows[0][2:]]]))
    site.change_model("model activate", "ring")
    wait_until_open(Api(site), "1-3/1")
