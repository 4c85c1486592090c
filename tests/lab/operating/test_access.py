"""Who is served, and what one caller can cost the others."""

import http.client
import os
import resource
import select
import shutil
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from circuit import chain, iso
from harness import wait_for, write_rows
from http_client import Api, operator_token
from lab import let_pass, promise, shell, soon, time_of
from link import Link

STATUS_REQUEST = 0x04
DAY_S = 86_400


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
    for row in [row for row, is_one in enumerate(branches["transformer"]) if is_one][:14]:
        assert api.change(action="tap", bus=numbers[branches["from"][row]],
                          to_bus=numbers[branches["to"][row]], circuit=branches["circuit"][row],
                          tap=1.5).status == 200  # Beyond its range, so each makes a model.
    time.sleep(4)
    api.get("model")
    gateway = Path(f"/proc/{site.running['gateway-1'].pid}/stat")

    def processor_time():
        return sum(map(int, gateway.read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    before = processor_time()
    assert api.open("model", hash="1" * 64).status == 404
    used = processor_time() - before
    promise(used < 2, f"a wrong hash took {used} s of the gateway's processor time")
    for store in site.role("store"):  # Then the next search waits for the archive.
        site.pause(store)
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


def test_a_banned_concentrator_admits_no_removed_user(lab):
    site = lab.wired().begin()
    site.run("ban", "concentrator-1")
    credential = shutil.copy(site.folder / "credentials" / "viewer.pem", site.logs / "viewer.pem")
    site.run("user remove", "viewer")

    def is_heard():
        with suppress(OSError), Link(site, "concentrator-1", credential) as link:
            return link.is_heard()

    wait_for(lambda: not is_heard(), "the removed user to be refused")
    assert site.node("concentrator-1")["up"]


def test_a_retired_authoritys_links_are_closed(lab):
    lab.needs("ip")  # Its ports are fixed.
    write_rows(lab.folder / "machines.csv", [{"name": f"m{n}", "host": f"127.0.8.{n}"} for n in range(1, 6)])
    site = lab.simulated("--machines", lab.folder / "machines.csv").begin()
    credentials = site.folder / "credentials"
    old_key, forged = credentials / "authority.key", credentials / "eve.pem"
    shell("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
          f"-subj /OU=administrator/CN=eve -CA {old_key} -CAkey {old_key} -keyout {forged} -out {forged}")
    old = (credentials / "authority.crt").read_text()
    site.run("authority renew")
    site.run("credential renew", "nodes", "users")
    wait_for(lambda: site.status()["ready"], "estimates")
    theirs, ours = (site.stream(Api(site, holder=name).open("live", buses="1")) for name in ("eve", "viewer"))
    with Link(site, "store-1", forged, host=site.nodes["store-1"]["host"]) as link:
        assert link.is_heard()
        # What the nodes see of `authority retire`, which would first take each through `credential retire`.
        (credentials / "next").write_text((credentials / "authority.crt").read_text().replace(old, ""))
        (credentials / "next").replace(credentials / "authority.crt")
        wait_for(lambda: not link.is_heard(), "an administrator of that authority to be shut out")
    wait_for(lambda: {"type": "ended"} in theirs, "their stream to end")
    assert {"type": "ended"} not in ours


def test_a_gateway_gives_back_the_memory_of_its_queries(lab):
    site = lab.simulated(rate=30).begin()
    start, end = let_pass(4)
    site.simulator.kill()
    api, pages = Api(site), Path(f"/proc/{site.running['gateway-1'].pid}/statm")

    def megabytes():
        return int(pages.read_text().split()[1]) * resource.getpagesize() / 1e6

    before = megabytes()
    with ThreadPoolExecutor(2) as pool:
        answers = pool.map(lambda path: len(api.open(path, **{"from": iso(start), "to": iso(end)}).read()),
                           ["readings", "trend", "estimates", "completeness"] * 8)
    assert sum(answers) > 10e6
    promise(soon(lambda: megabytes() < before + 210, 20), f"it keeps {megabytes() - before:.0f} MB")


@pytest.mark.parametrize("beside", [[], ["store-1", "estimator-1"]])
def test_a_gateway_that_is_cut_off_serves_no_removed_user(lab, beside):
    site = lab.wired().begin()
    token = operator_token(site)
    api, other = (Api(site, gateway, token) for gateway in site.role("gateway"))
    assert api.open("model").status == other.open("model").status == 200
    records = site.stream(api.open("live"))
    site.cut(["gateway-1", *beside], site.nodes.keys() - {"gateway-1", *beside})
    cut = time.time()
    time.sleep(3)
    site.spawn("user remove", "tester")
    assert api.open("model").status == api.open("incidents").status == 503
    wait_for(lambda: other.open("session").status == 401, "the other gateway to know of the removal")
    assert api.open("timeliness").status == 200
    later = wait_for(lambda: [one for one in records[:] if time_of(one) > cut + 3], "skips")
    assert {one["type"] for one in later} == {"skipped"}


@pytest.mark.parametrize("role", ["scada", "operator"])
def test_a_replaced_token_keeps_its_role(lab, role):
    site = lab.wired().begin()
    site.run("user add", "ems", "--role", role, "--token")
    site.run("user add", "ems", "--token")
    assert ["ems", role] in [row.split()[:2] for row in site.run("user list").stdout.splitlines()]


def test_a_node_that_is_down_keeps_its_old_certificate(lab):
    site = lab.wired().begin()
    site.kill("gateway-2")
    site.run("credential renew", "gateway-2")
    assert "gateway-2" in site.run("credential retire", check=False).stderr
    assert site.run("credential list").stdout.count("gateway-2") == 2
    site.run("credential retire", "--force")
    assert site.run("credential list").stdout.count("gateway-2") == 1


def test_a_token_expires_unless_it_is_renewed(lab, monkeypatch):
    site = lab.wired()
    set_ahead = site.give_clocks(*site.nodes)
    for name, value in site.environments["gateway-1"].items():
        monkeypatch.setenv(name, value)  # For the commands.
    site.start(*site.role("store", "estimator", "gateway"))
    api = Api(site, "gateway-1", operator_token(site))
    expires = time_of({"time": api.get("session")["token_expires"]})
    assert expires == pytest.approx(time.time() + 90 * DAY_S, abs=60)

    def restart_on_day(day):
        names = site.role("store", "estimator", "gateway")
        site.kill(*names)
        set_ahead(day * DAY_S)
        site.start(*names)

    assert "the token of tester" not in site.run("doctor", check=False).stdout
    restart_on_day(80)
    assert api.open("session").status == 200
    assert "the token of tester" in site.run("doctor", check=False).stdout
    restart_on_day(91)
    assert (refusal := api.open("session")).status == 401 and b"expired" in refusal.read()
    wait_for(lambda: site.run("user renew", "tester", check=False).returncode == 0, "the renewal")
    assert api.open("session").status == 200
