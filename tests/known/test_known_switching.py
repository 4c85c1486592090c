"""Open bugs in how SCADA's reports are taken."""

import json
import socket
import time
from http.client import HTTPConnection
from unittest.mock import patch

from asking import line, open_points, report, running, scada_api
from circuit import LINE, chain
from harness import wait_for, write_rows
from http_client import Api
from lab import promise, soon
from substations import Substations, mesh
from operating.test_restores import back_up, lose_and_restore
from test_scada import Server


def test_an_order_for_a_line_overrules_no_coupler_of_a_bar_with_only_that_bay(lab):
    lines = {(1, 2): LINE, (1, 3): LINE, (2, 103): LINE, (3, 103): 1e-6j}
    site = running(lab, Substations(lines, dict.fromkeys((2, 3), 30 + 5j), {1: 1.03}, {1: [2, 3]}))
    api = scada_api(site)
    site.change_model("switch", "L2-103", "closed")
    report(api, *({"id": name, "closed": False} for name in ("C3", "LOAD2")))
    wait_for(lambda: open_points(api), "the report to take effect")
    promise(soon(lambda: len(open_points(api)) == 2, 2), "the coupler stays closed")


def test_a_gateway_that_wakes_does_not_date_a_large_report_by_the_present(lab):
    site = running(lab, mesh())
    other, token = scada_api(site, "gateway-2"), site.run("user add", "ems", "--role", "scada").stdout.split()
    for _ in range(6):  # A gateway that has just woken may refuse a request.
        link = HTTPConnection("127.0.0.1", site.nodes["gateway-1"]["http_port"], timeout=30)
        lab.callback(link.close)
        site.pause("gateway-1")
        # It fits in the sender's buffer, but not in the gateway's.
        link.request("POST", "/api/v1/topology", json.dumps({"points": [line(4, 5, False)]}).ljust(1_000_000),
                     {"Content-Type": "application/json", "Authorization": f"Bearer {token[-1]}"})
        time.sleep(1)
        report(other, line(4, 5, True))
        time.sleep(0.5)
        site.resume("gateway-1")
        promise(not soon(lambda: open_points(other), 6), "the earlier report has undone the later one")


def test_a_second_feeder_is_asked_for_a_scan_after_a_restore(lab):
    def is_asked_for_a_scan(api, **body):
        request = json.dumps({"points": []} | body).encode(), {"Content-Type": "application/json"}
        return "needs_scan" in wait_for(
            lambda: (got := api.open("topology", *request)).status == 200 and json.load(got), "an answer")

    site = running(lab, mesh())
    first, second = scada_api(site), scada_api(site)
    report(first, line(1, 2, True))
    report(second, line(4, 5, False))
    back_up(site)
    lose_and_restore(site)
    assert is_asked_for_a_scan(first)
    assert not is_asked_for_a_scan(first, points=[line(1, 2, True)], ends_scan=True)
    assert [one["quality"] for one in wait_for(lambda: open_points(second), "its point")] == ["doubtful"]
    promise(is_asked_for_a_scan(second), "its point stays as the backup has it")


def test_a_second_feeder_on_a_trial_site_leaves_the_first_its_token(lab):
    def feed_an_opening(bus, port=0):
        listener = lab.enter_context(socket.create_server((f"127.0.0.{bus}", port)))
        with patch("socket.create_server", return_value=listener):
            server = Server({1: False})
        write_rows(table := site.logs / f"points-{bus}.csv", [{"ioa": 1, "bus": bus, "to_bus": bus + 1}])
        site.spawn("scada", "iec104://%s:%d" % listener.getsockname(), "--points", table)
        wait_for(lambda: len(open_points(api)) == bus, "the opening")
        return server, listener.getsockname()[1]

    site = running(lab, chain(4))
    api = Api(site)
    first, port = feed_an_opening(1)
    feed_an_opening(2, port)
    time.sleep(3)  # Until every gateway knows of the second's token.
    first.report(1, True)
    promise(soon(lambda: len(open_points(api)) == 1, 6), "the first feeder's report is refused")
