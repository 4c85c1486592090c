"""What one caller can cost the others."""

import http.client
import select
import struct
import time
from contextlib import suppress

from circuit import chain, iso
from harness import wait_for, write_rows
from http_client import Api, operator_token
from lab import let_pass, promise
from link import Link

STATUS_REQUEST = 0x04


def test_a_flood_of_requests_costs_only_its_link(lab):
    site = lab.wired()
    site.start("store-1")
    with suppress(OSError), Link(site, "store-1", "viewer") as link:
        link._socket.sendall(struct.pack("<IB", 1, STATUS_REQUEST) * 30_000)
        while link._socket.recv(1 << 20):
            pass
    wait_for(lambda: "too many of its requests wait" in site.log_tails(), "the refusal")
    assert site.node("store-1")["up"]


def test_a_wrong_model_hash_does_not_hold_up_others(lab):
    site = lab.simulated("--buses", 800, "--concentrators", 2, rate=1)
    site.start(*site.nodes)
    api = Api(site, token=operator_token(site))
    model = api.get("model")
    numbers, branches = model["buses"]["number"], model["branches"]
    for row in range(14):
        assert api.change(action="switch", bus=numbers[branches["from"][row]],
                          to_bus=numbers[branches["to"][row]], circuit=branches["circuit"][row],
                          closed=False).status == 200
    time.sleep(4)
    api.get("model")
    search = http.client.HTTPConnection("127.0.0.1", site.nodes["gateway-1"]["http_port"])
    lab.callback(search.close)
    search.request("GET", "/api/v1/model?hash=" + "0" * 64)
    time.sleep(0.2)
    api.get("model")
    promise(not select.select([search.sock], [], [], 0)[0], "another user's /model waited for the search")


def test_a_trend_keeps_its_limit_for_stations_that_were_added(lab):
    site = lab.wired(chain(9, meters={1: [2]})).begin()
    grid = chain(9)
    added = list(range(2, 10))
    meter = lab.meter(grid, added, site.rate)
    grid.write(site.logs)
    write_rows(site.logs / "stations.csv", [{"station": one, "address": meter.address} for one in added])
    lines = (site.logs / "channels.csv").read_text().splitlines(True)
    (site.logs / "channels.csv").write_text("".join(line for line in lines if not line.startswith("1,")))
    site.change_model("station add", "--stations", site.logs / "stations.csv",
                      "--channels", site.logs / "channels.csv")
    start, end = let_pass(1)
    query = {"to": iso(end + 86_400), "stations": ",".join(map(str, added)), "points": 100_000}
    assert Api(site).open("trend", **query, **{"from": iso(start)}).status == 400
    status = Api(site).open("trend", **query, **{"from": iso(start - 60)}).status
    promise(status == 400, f"2,300,000 values are past the limit, and the answer is {status}")


def test_a_trial_sites_metrics_refuse_a_foreign_host(lab):
    site = lab.wired()
    site.start("gateway-1")
    status = Api(site).open("/metrics", headers={"Host": "elsewhere.example"}).status
    promise(status == 401, f"the answer is {status}")
