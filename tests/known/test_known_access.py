"""Open bugs in who may act, and in what one caller can cost the others."""

import shutil
import time
from contextlib import suppress

from lab import promise, shell, soon
from link import Link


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
