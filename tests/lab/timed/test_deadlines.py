"""Fixed bugs at their usual deadlines, on real programs. Run them with `make test-timed`, on an idle machine.

They count skips and seconds, which a busy machine costs too, so `make test` has only their untimed forms.
"""

import fcntl
import http.client
import json
import os
import socket
import struct
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime

import meridian as client
import pytest
from circuit import chain, iso
from harness import BINARY, wait_for
from http_client import Api, operator_token
from lab import USUAL_TIMES, estimates, firsts, following, is_whole, let_pass, promise, shell, soon, time_of
from link import Link
from plain_device import DATA
from operating.test_access import STATUS_REQUEST
from subscribers.test_feeds import gateway_feed, site_with_corrections, told_of, versions_lacked

pytestmark = pytest.mark.skipif("MERIDIAN_TIMED" not in os.environ, reason="it takes an idle machine")


def connect(lab, site, gateway="gateway-1"):
    client = http.client.HTTPConnection("127.0.0.1", site.nodes[gateway]["http_port"], timeout=30)
    lab.callback(client.close)
    return client


def signed_in(lab, site, token):
    client = connect(lab, site)
    client.request("GET", "/api/v1/session", headers={"Authorization": f"Bearer {token}"})
    client.getresponse().read()
    return client


def seconds_for(call):
    start = time.monotonic()
    call()
    return time.monotonic() - start


def test_a_viewers_status_requests_cost_no_estimate(lab):
    site = lab.wired(**USUAL_TIMES).begin()
    assert sum(one["type"] == "skipped" for one in following(site.feed, 1)) < 2
    links = [lab.enter_context(Link(site, name, "viewer")) for name in site.role("estimator")]
    for link in links:
        with suppress(OSError):
            link._socket.sendall(struct.pack("<IB", 1, STATUS_REQUEST) * 30_000)
    skipped = sum(one["type"] == "skipped" for one in following(site.feed, 4))
    promise(skipped < 5, f"150 kB to each estimator cost {skipped} of 40 timestamps")


def test_abandoned_queries_do_not_hold_up_others(lab):
    site = lab.simulated("--signed-share", 1, rate=60).begin()
    start, end = let_pass(10)
    site.simulator.kill()
    api, token = Api(site), operator_token(site)
    assert seconds_for(lambda: api.get("changes")) < 1
    clients = [signed_in(lab, site, token) for _ in range(200)]
    span = f"from={iso(start)}&to={iso(end)}".replace("+00:00", "Z")
    for one in clients:
        one.request("GET", f"/api/v1/completeness?{span}")
    time.sleep(0.3)
    for one in clients:
        one.close()
    waited = seconds_for(lambda: api.get("changes"))
    promise(waited < 2, f"a short query waited {waited:.1f} s for those of clients that had gone")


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


def reasons(records):
    return dict(Counter(one["reason"] for one in records if one["type"] == "skipped"))


def stand_still(site, names, seconds):
    for name in names:
        site.pause(name)
    time.sleep(seconds)
    for name in names:
        site.resume(name)


def test_a_subscriber_that_lacks_nothing_is_told_of_no_missed_corrections(lab):
    site = site_with_corrections(lab, wait_ms=60)
    time.sleep(5)
    start = time.time()
    for gateway in site.role("gateway") * 6:
        stand_still(site, [gateway], 0.3)
        time.sleep(0.8)
    end = time.time()
    time.sleep(3)
    lacked, told = versions_lacked(site, site.feed.records(), start - 3, end), told_of(site.feed.records())
    promise(told <= lacked, f"it lacks {lacked} versions, and is told of {told}")


def test_a_client_takes_each_cell_from_the_gateway_that_has_it(lab):
    site = lab.wired(chain(40), "--cells", 2, **USUAL_TIMES).begin()
    for number in 1, 2:
        site.cut([f"gateway-{number}"], site.role("estimator", cell=number))
    both = site.watch("--two-gateways")
    time.sleep(2)
    assert sum(map(is_whole, following(both, 2))) > 15
    whole = sum(map(is_whole, firsts(following(site.feed, 2))))
    promise(whole > 15,
            f"{whole} of 20 records are whole, though the two gateways have every cell between them")


def test_a_short_pause_of_a_python_subscriber_costs_no_estimate(lab):
    site = lab.wired(rate=60, **USUAL_TIMES).begin()
    with client.Subscription(client.Site.load(site.folder)) as feed:
        wait_for(lambda: isinstance(next(feed), client.Estimate), "an estimate")
        for _ in range(3):
            wait_for(lambda: min(next(feed).age_s() for _ in range(60)) < 0.1, "it to catch up")
            time.sleep(0.1)
            next(feed)  # Which leaves some that are ready.
            time.sleep(1.6)
            skips = sum(isinstance(next(feed), client.Skipped) for _ in range(120))
            promise(skips < 20, f"a pause of 1.6 s turned {skips} estimates into skips")


def test_a_slow_handler_of_corrections_costs_no_estimate(lab):
    site = lab.wired(chain(150), apart=[1], rate=30, wait_ms=40, deadline_ms=250)
    site.begin().meters[1].behind = 3
    slow = subprocess.Popen([BINARY, "watch", site.folder, "--json", "--corrections"], stdout=subprocess.PIPE,
                            bufsize=0)
    lab.callback(slow.kill)
    fcntl.fcntl(slow.stdout, fcntl.F_SETPIPE_SZ, 4096)  # Less than a record, so a pause holds the handler.
    start, due, text = time.time() + 1, time.time() + 2, bytearray()
    while time.time() < start + 14:
        text += slow.stdout.read(1024)
        begun = text[text.rfind(b"\n") + 1:]
        if time.time() > due and len(begun) < 2048 and b'"correction":true' in begun:
            time.sleep(0.7)
            due = time.time() + 1.2
    had = {one["time"] for one in estimates(firsts(site.feed.records()), start)}
    got = map(json.loads, text.splitlines()[:-1])
    lost = sum(one["type"] == "skipped" and one["time"] in had for one in got)
    promise(lost < 8, f"pauses of 0.7 s turned {lost} estimates into skips")


def test_a_subscriber_catches_up_after_its_only_gateway_restarts(lab):
    site = lab.wired(rate=240, wait_ms=80, deadline_ms=1500).begin()
    site.kill("gateway-2")
    time.sleep(2)
    site.restart("gateway-1")
    time.sleep(8)
    direct = gateway_feed(site, "gateway-1", buses="none")
    records = firsts(following(site.feed, 3))
    assert len(estimates(direct)) > 0.9 * len(direct)
    promise(len(estimates(records)) > 0.8 * len(records), f"8 s later it still skips: {reasons(records)}")


def test_corrections_do_not_crowd_first_versions_off_a_thin_link(lab):
    lab.needs("tc")
    site = lab.wired(chain(400), apart=[1, 2, 3], **USUAL_TIMES).begin()
    site.feed.process.kill()
    site.kill("gateway-2")
    shell("ip link set lo mtu 1500 gso_max_segs 1")
    shell("tc qdisc add dev lo root handle 1: htb")
    shell("tc class add dev lo parent 1: classid 1:10 htb rate 1gbit")
    watch = site.watch("--corrections")
    watch.next()
    lab.firewall(f"tcp sport {site.nodes['gateway-1']['link_port']} meta priority set 1:10 ;")
    time.sleep(3)
    sent = int(
        subprocess.check_output("tc -s class show dev lo".split(), text=True).split("Sent ")[1].split()[0])
    shell(f"tc class change dev lo parent 1: classid 1:10 htb rate {2 * sent // 3}bps")

    def prompt():
        ages = []
        for _ in range(8):
            time.sleep(0.3)
            ages.append(time.time() - time_of(estimates(firsts(watch.records()))[-1]))
        return sum(age < 0.45 for age in ages)

    assert prompt() >= 7
    for station, frames in (1, 2), (2, 15), (3, 30):
        site.meters[station].behind = frames
    time.sleep(8)
    promise(prompt() >= 6, "with twice the room that they need, first versions no longer come in time")


def test_status_gives_up_on_no_running_node_of_a_crowded_machine(lab):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # For this test's thread and its processes.
    site = lab.simulated(rate=60)
    if os.geteuid() == 0:
        site.wrapper = ["setpriv", "--bounding-set=-sys_nice"]
    site.begin()
    for _ in range(60):
        lab.callback(subprocess.Popen(["timeout", "20", "sha1sum", "/dev/zero"]).terminate)
    start = time.time()
    while time.time() < start + 10:
        silent = [node["name"] for node in site.status(tries=1)["nodes"] if not node["up"]]
        promise(not silent, f"it calls {silent} down")


def test_one_viewers_downloads_do_not_hold_up_anothers(lab):
    site = lab.simulated("--buses", 300, rate=30).begin()
    start, end = let_pass(10)
    site.simulator.kill()
    slow, other = (Api(site, token=site.run("user add", name, "--token").stdout.split()[0])
                   for name in ("slow", "other"))
    span = {"from": iso(start), "to": iso(end)}
    assert len(other.open("readings", **span).read()) > 10e6
    for _ in range(4):
        lab.enter_context(slow.open("readings", **span))
    with ThreadPoolExecutor() as pool:
        download = pool.submit(lambda: other.open("readings", **span).read())
        came = soon(download.done, 8)
        site.kill("gateway-1")
    promise(came, "it has had no answer and no refusal after 8 s")


def test_pythons_archive_does_not_wait_for_a_silent_name_server(lab, monkeypatch):
    site = lab.wired().begin()
    span, look_up = [datetime.fromtimestamp(second, UTC) for second in let_pass(1)], socket.getaddrinfo

    def slow_look_up(host, *more):
        if host != "silent.test":
            return look_up(host, *more)
        time.sleep(5)
        raise socket.gaierror(socket.EAI_AGAIN)

    monkeypatch.setattr(socket, "getaddrinfo", slow_look_up)
    archive = client.Archive(client.Site.load(site.folder), ["http://silent.test", Api(site).address], 1)
    start = time.monotonic()
    assert archive.readings(*span, [1])
    promise((waited := time.monotonic() - start) < 4, f"with a timeout of 1 s it waited {waited:.1f} s")


def test_a_large_pdc_loses_none_of_its_held_frames(lab):
    """There are more than a concentrator's backlog takes. They come at once, so as not to take minutes."""
    site = lab.wired(chain(80))
    meter, end = site.meters[1], int(time.time())
    body = meter.measure(0)[14:-2]
    held = [meter._frame(DATA, number, body) for number in range((end - 300) * site.rate, end * site.rate)]
    meter.describes = lambda streaming: not held

    def data(number):
        meter._clients.update(dict.fromkeys(meter._clients, True))  # It never pauses to be asked.
        if not meter._clients:
            return b""
        frames, held[:] = b"".join(held), []
        return frames + meter._frame(DATA, number, body)

    meter._data = data
    site.launch(*site.role("store", "estimator"), "concentrator-1")

    def lacking():
        return site.lacking(80, end - 300, end)

    soon(lambda: not lacking(), 35)
    promise(not lacking(), f"{lacking()} of a station's 3,000 frames are not in the archive")


def test_retiring_a_users_old_certificate_leaves_no_gap(lab):
    site = lab.wired(rate=60, **USUAL_TIMES).begin()
    watches = [site.watch("--buses", "none", user="viewer") for _ in range(8)]
    lost = 0
    for _ in range(6):
        site.run("credential renew", "viewer")
        time.sleep(2)
        start = time.time()
        site.run("credential retire", "viewer")
        time.sleep(1.5)
        had = {one["time"] for one in estimates(firsts(site.feed.records()), start, start + 1)}
        lost += sum(len(had - {one["time"] for one in estimates(watch.records())}) for watch in watches)
        promise(lost < 4, f"eight subscribers lack {lost} estimates that another user got")
