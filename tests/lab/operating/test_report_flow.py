"""SCADA's reports get through whenever three stores answer."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import wait_for
from http_client import operator_api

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
