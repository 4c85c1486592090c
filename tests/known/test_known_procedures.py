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


def test_a_shared_bundle_gets_back_a_station_whose_removal_is_rolled_back(lab):
    site = lab.wired().begin()
    bundle = site.folder / "bundles" / "agents" / "station-1"
    site.run("bundle", "--stations", "1,2")
    site.change_model("station remove", 2)
    site.change_model("model rollback")
    promise((bundle / "credentials" / "station-2.pem").exists(), "the bundle lacks it")
