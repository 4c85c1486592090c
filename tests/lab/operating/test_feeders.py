"""The feed is fresh only while each of SCADA's feeders is, and no report is dated by a guess."""

import json
import shutil
import signal
import socket
import ssl
import time
from http.client import HTTPConnection
from unittest.mock import patch

import pytest
from asking import line, open_points, report, running, scada_api, topology
from circuit import chain
from harness import end, wait_for, write_rows
from http_client import Api
from lab import promise, soon
from operating.test_restores import back_up, lose_and_restore
from substations import mesh
from test_scada import Server
from test_sttp import make_certificate


def post(api, **body):
    request = json.dumps({"points": []} | body).encode(), {"Content-Type": "application/json"}
    return wait_for(lambda: (got := api.open("topology", *request)).status == 200 and json.load(got), "200")


def test_a_live_feeder_hides_no_dead_one_until_that_is_ended_or_removed(lab):
    def await_stale(*users):
        def is_so():
            post(live, stale_after_s=60)
            return sorted(topology(live)["feed"]["stale_feeders"]) == list(users)

        wait_for(is_so, f"just {users} to be stale")

    site = running(lab, chain(4))
    live, north = (Api(site, token=site.run("user add", name, "--role", "scada").stdout.split()[-1])
                   for name in ("ems", "north"))
    post(north, points=[line(1, 2, False)], stale_after_s=1)
    post(live, feeder="its second server", stale_after_s=1)
    await_stale("ems", "north")
    wait_for(lambda: "north" in site.run("status", check=False).stdout, "the status to name it")
    post(live, ends_feed=True)
    await_stale("north")
    site.run("user remove", "north")
    await_stale()
    assert not topology(live)["feed"]["stale"] and len(open_points(live)) == 1


@pytest.mark.parametrize("fault", ["refuses", "is silent", "has other points"])
def test_a_feeder_that_has_never_had_a_position_makes_the_feed_stale_until_it_is_corrected(lab, fault):
    def await_stale(*users):
        def is_so():
            post(live, stale_after_s=60)
            return topology(live)["feed"]["stale_feeders"] == list(users)

        wait_for(is_so, f"just {users} to be stale")

    site = running(lab, chain(4))
    live, port = scada_api(site), lab.enter_context(socket.socket())
    port.bind(("127.0.0.1", 0))
    if fault == "is silent":
        port.listen()
    wrong = "iec104://%s:%d" % port.getsockname()
    if fault == "has other points":
        wrong = Server({9: True}).address
    write_rows(table := lab.folder / "points.csv", [{"ioa": 1, "bus": 1, "to_bus": 2}])
    feeder = site.spawn("scada", wrong, "--points", table)
    await_stale("trial-scada")
    own = Api(site, token=(site.folder / "credentials/scada.token").read_text())
    post(own, ends_feed=True)
    await_stale("trial-scada")
    end(feeder)
    await_stale("trial-scada")
    site.spawn("scada", Server({1: False}).address, "--points", table)
    wait_for(lambda: open_points(live), "the opening")
    await_stale()


def test_a_new_feeder_ends_no_dead_one_that_has_reported_a_point(lab):
    api = scada_api(running(lab, chain(4)))
    post(api, feeder="north", stale_after_s=0)
    post(api, feeder="north", stale_after_s=0, points=[line(1, 2, False)])
    post(api, feeder="south", points=[line(2, 3, False)])
    wait_for(lambda: len(open_points(api)) == 2, "both openings")
    assert topology(api)["feed"]["stale"]


def test_scada_leaves_a_link_that_its_server_has_muted(lab):
    class Muting(Server):
        muted = None

        def _send(self, *message):
            if self.link is not self.muted:
                super()._send(*message)

    site, server = running(lab, chain(4)), Muting({1: True})
    write_rows(table := lab.folder / "points.csv", [{"ioa": 1, "bus": 1, "to_bus": 2}])
    site.spawn("scada", server.address, "--points", table, "--stale-after", 3, "--t1", 2)
    api = Api(site)
    wait_for(lambda: (feed := topology(api)["feed"]) and not feed["stale"], "a scan")
    server.muted = server.link
    server.report(1, False)
    wait_for(lambda: open_points(api), "the opening")


def test_scada_reads_only_the_partner_over_tls(lab):
    site = running(lab, chain(4))
    ours, theirs = make_certificate(site.folder), make_certificate(lab.folder)
    shutil.copy(ours / "own.crt", ours / "ems.crt")
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=ours / "own.crt")
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(theirs / "own.pem")
    listener = lab.enter_context(context.wrap_socket(socket.create_server(("127.0.0.1", 0)), True, False))
    with patch("socket.create_server", return_value=listener):
        server = Server({1: False})
    write_rows(table := lab.folder / "points.csv", [{"ioa": 1, "bus": 1, "to_bus": 2}])
    site.spawn("scada", server.address + "?partner=ems", "--points", table)
    log, api = next(site.logs.glob("*scada.log")), Api(site)
    wait_for(lambda: "not the partner's" in log.read_text(), "a stranger to be refused")
    assert not open_points(api)
    shutil.copy(theirs / "own.crt", ours / "ems.crt")
    wait_for(lambda: open_points(api), "the opening")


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


def test_a_feeder_that_wakes_neither_reports_nor_vouches_for_what_it_was_sent_meanwhile(lab):
    site, server = running(lab, chain(4)), Server({1: True, 2: False})
    write_rows(table := lab.folder / "points.csv", [{"ioa": n, "bus": n, "to_bus": n + 1} for n in (1, 2)])
    feeder = site.spawn("scada", server.address, "--points", table, "--stale-after", 2)
    other = scada_api(site)
    wait_for(lambda: open_points(other), "a scan")
    feeder.send_signal(signal.SIGSTOP)
    lab.callback(feeder.send_signal, signal.SIGCONT)
    server.report(1, False)
    server._answer = lambda frame: None
    post(other, points=[line(1, 2, True)], stale_after_s=0)
    wait_for(lambda: topology(other)["feed"]["stale"], "the feed to be stale")
    feeder.send_signal(signal.SIGCONT)
    promise(not soon(lambda: len(open_points(other)) > 1 or not topology(other)["feed"]["stale"], 5),
            "an old message has passed for new")


def test_a_second_feeder_is_asked_for_a_scan_after_a_restore(lab):
    def is_asked_for_a_scan(api, **body):
        return "needs_scan" in post(api, **body)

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
