"""Open bugs in who may act, and in what one caller can cost the others."""

import shutil
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from http_client import Api
from lab import let_pass, promise, shell, soon
from link import Link
from circuit import iso


def seconds_for(call):
    start = time.monotonic()
    call()
    return time.monotonic() - start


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
