"""A dispute about a signed sensor lasts while its opponent is silent, and no longer."""

import pytest
from circuit import LINE, Circuit
from harness import wait_for
from lab import bus_of, estimates, following, promise, soon, time_of

OPPONENT, BROKEN, SIGNED = 2, 4, 5


def is_steadily(site, status):
    return {bus_of(one, SIGNED)["status"] for one in estimates(following(site.feed, 2))} == {status}


def dispute(lab, hz=None):
    """Returns the site, and the time since which the signed voltage is known to be bad."""
    grid = Circuit({(bus, bus + 1): LINE for bus in range(1, 5)}, {2: 10 + 1j, 4: 10 + 1j, 5: 20 + 2j},
                   {1: 1.04}, {1: [2], OPPONENT: [1, 3], BROKEN: [], SIGNED: [4]}, signed=(SIGNED,))
    site = lab.wired(grid, apart=[OPPONENT, BROKEN])
    for meter in site.meters.values():
        meter.hz = hz or meter.hz
    site.begin()
    site.meters[BROKEN].silent = True
    wait_for(lambda: is_steadily(site, "anchored"), "an anchor")
    site.meters[SIGNED].forge = lambda station, read: read | {"V": 0.9 * read["V"]}
    wait_for(lambda: is_steadily(site, "contested"), "the dispute")
    return site, time_of(estimates(site.feed.records())[-1])


def promise_never_believed(site, since):
    believed = [one for one in estimates(site.feed.records(), since)
                if bus_of(one, SIGNED)["status"] not in ("contested", "unobservable")]
    promise(not believed, believed[:1])


def dispute_with_a_silent_opponent(lab):
    site, since = dispute(lab)
    site.meters[OPPONENT].silent = True
    site.feed.next(lambda one: any(entry["reason"] == "quarantined" and entry["verdict"] == "flagged"
                                   for entry in one.get("measurements", [])))
    return site, since


def test_a_dispute_outlasts_a_restart_of_all_and_ends_though_a_bystander_stays_silent(lab):
    site, since = dispute_with_a_silent_opponent(lab)
    names = site.role("estimator")
    wait_for(lambda: all((site.data_folder(one) / "disputes").exists() for one in names), "their files")
    site.kill(*names)
    site.start(*names)
    wait_for(lambda: len(estimates(following(site.feed, 2))) > site.rate, "estimates")
    promise_never_believed(site, since)

    site.meters[SIGNED].forge = lambda station, read: read
    site.meters[OPPONENT].silent = False
    promise(soon(lambda: is_steadily(site, "anchored"), 30), "the mended sensor stays in dispute")


@pytest.mark.parametrize("fault", ["hangs", "sends zeros"])
def test_a_dispute_outlasts_a_fault_of_its_opponent_and_ends_when_both_are_mended(lab, fault):
    site, since = dispute(lab, hz=60.01)  # Phasors that turn show a hang at once.
    site.meters[OPPONENT].forge = {"hangs": {}.setdefault,
                                   "sends zeros": lambda station, read: dict.fromkeys(read, 0j)}[fault]
    following(site.feed, 3)
    site.meters[OPPONENT].silent = True
    wait_for(lambda: estimates(following(site.feed, 2)), "estimates")
    promise_never_believed(site, since)

    site.meters[SIGNED].forge = site.meters[OPPONENT].forge = lambda station, read: read
    site.meters[OPPONENT].silent = False
    promise(soon(lambda: is_steadily(site, "anchored"), 30), "the mended sensor stays in dispute")


def test_a_dispute_outlasts_a_fault_of_one_of_its_opponents_channels(lab):
    site, since = dispute(lab, hz=60.01)
    site.meters[OPPONENT].forge = lambda station, read: read | {"I3": 9 * read["I3"]}
    wait_for(lambda: len(estimates(following(site.feed, 5))) > 2 * site.rate, "estimates")
    promise_never_believed(site, since)


def test_a_dispute_outlasts_the_loss_of_all_estimators_disks(lab):
    site, since = dispute_with_a_silent_opponent(lab)
    following(site.feed, 2)
    site.wipe(*site.role("estimator"))
    site.kill(*site.role("store"))
    site.start(*site.role("estimator"))
    site.feed.next(lambda one: "untested" in str(one))
    site.start(*site.role("store"))
    site.feed.next(lambda one: "quarantined" in str(one))
    assert is_steadily(site, "contested")
    promise_never_believed(site, since)
