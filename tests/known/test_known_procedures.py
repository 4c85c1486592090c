"""Open bugs in the operator's procedures."""

import time

from circuit import iso
from harness import wait_for
from lab import edit_rows, promise, soon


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


def test_an_outage_that_is_called_off_undoes_no_later_activation(lab):
    site = lab.wired().begin()
    begins, ends = iso(time.time() + 3600), iso(time.time() + 7200)
    for name, sigma in ("outage", 0.003), ("fix", 0.004):
        site.stage(name, lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": sigma}))
    site.run("model activate", "outage", "--at", begins)
    for at in ends, begins:
        site.run("model rollback", "--at", at)
    site.change_model("model activate", "fix")
    waiting = [line for line in site.run("model list").stdout.splitlines() if "active from" in line]
    promise(all(" fix " in line for line in waiting), f"it is followed by {waiting}")
