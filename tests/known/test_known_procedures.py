"""Open bugs in the operator's procedures."""

from harness import wait_for
from lab import promise, soon


def test_two_machines_can_be_lost_while_a_sixth_store_is_still_to_start(lab):
    site = lab.wired().begin()
    site.run("roster add", "store")
    site.kill("store-2", "store-3")
    wait_for(lambda: site.run("drain", "concentrator-3", check=False).returncode == 0, "a plain change")
    promise(soon(lambda: site.run("roster add", "gateway", check=False).returncode == 0, 3),
            "changes of the roster are refused")
