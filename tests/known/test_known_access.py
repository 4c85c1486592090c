"""Open bugs in who may act, and in what one caller can cost the others."""

import http.client
import shutil
import socket
import struct
import threading
import time
from contextlib import suppress

from circuit import chain, iso
from harness import write_rows
from http_client import Api, operator_token
from lab import USUAL_TIMES, following, let_pass, promise, shell, soon
from link import Link

STATUS_REQUEST = 0x04


def connect(lab, site, gateway="gateway-1"):
    client = http.client.HTTPConnection("127.0.0.1", site.nodes[gateway]["http_port"], timeout=30)
    lab.callback(client.close)
    return client


def signed_in(lab, site, token):
    client = connect(lab, site)
    client.request("GET", "/api/v1/session", headers={"Authorization": f"Bearer {token}"})
    client.getresponse().read()
    return client


def test_a_viewers_status_requests_cost_no_estimate(lab):
    site = lab.wired(**USUAL_TIMES).begin()
    assert sum(one["type"] == "skipped" for one in following(site.feed, 1)) < 2
    links = [lab.enter_context(Link(site, name, "viewer")) for name in site.role("estimator")]
    for link in links:
        with suppress(OSError):
            link._socket.sendall(struct.pack("<IB", 1, STATUS_REQUEST) * 30_000)
    skipped = sum(one["type"] == "skipped" for one in following(site.feed, 4))
    promise(skipped < 5, f"150 kB to each estimator cost {skipped} of 40 timestamps")


def seconds_for(call):
    start = time.monotonic()
    call()
    return time.monotonic() - start


def test_abandoned_queries_do_not_hold_up_others(lab):
    site = lab.simulated("--signed-share", 1, rate=60).begin()
    start, end = let_pass(10)
    site.simulator.kill()
    api, token = Api(site), operator_token(site)
    assert seconds_for(lambda: api.get("changes")) < 1
    clients = [signed_in(lab, site, token) for _ in range(200)]
    span = f"from={iso(start)}&to={iso(end)}".replace("+00:00", "Z")
    for client in clients:
        client.request("GET", f"/api/v1/completeness?{span}")
    time.sleep(0.3)
    for client in clients:
        client.close()
    waited = seconds_for(lambda: api.get("changes"))
    promise(waited < 2, f"a short query waited {waited:.1f} s for those of clients that had gone")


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
    threading.Thread(target=lambda: api.open("model", hash="0" * 64), daemon=True).start()
    time.sleep(0.2)
    waited = seconds_for(lambda: api.get("model"))
    promise(waited < 1.5, f"another user's /model waited {waited:.1f} s")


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


def test_a_banned_concentrator_admits_no_removed_user(lab):
    site = lab.wired().begin()
    site.run("ban", "concentrator-1")
    credential = shutil.copy(site.folder / "credentials" / "viewer.pem", site.logs / "viewer.pem")
    site.run("user remove", "viewer")
    time.sleep(2)
    with suppress(OSError), Link(site, "concentrator-1", credential) as link:
        promise(not link.is_heard(), "the removed user's link is open")


def test_a_retired_authoritys_links_are_closed(lab):
    site = lab.wired().begin()
    old_key, forged = site.folder / "credentials" / "authority.key", site.logs / "eve.pem"
    shell("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
          f"-subj /OU=administrator/CN=eve -CA {old_key} -CAkey {old_key} -keyout {forged} -out {forged}")
    site.run("authority renew")
    site.run("credential renew", "nodes", "stations", "users")
    site.run("credential retire", "--force")
    with Link(site, "store-1", forged) as link:
        retiring = site.spawn("authority retire")
        while retiring.poll() is None:
            link.is_heard()
        assert retiring.returncode == 0
        promise(soon(lambda: not link.is_heard(), 3), "an administrator of that authority is still heard")


def test_a_flood_of_connections_does_not_hold_up_a_new_user(lab):
    site = lab.wired().begin()
    api = Api(site)
    assert seconds_for(lambda: api.get("session")) < 1
    for _ in range(3000):
        with socket.socket() as stranger:
            stranger.setblocking(False)
            stranger.connect_ex(("127.0.0.1", site.nodes["gateway-1"]["http_port"]))
    waited = seconds_for(lambda: api.get("session"))
    promise(waited < 1, f"a user waited {waited:.1f} s behind connections that had closed")
