"""A dispute about a signed sensor lasts while its opponent is silent, and no longer."""

from circuit import LINE, Circuit
from harness import wait_for
from lab import bus_of, estimates, following, promise, soon, time_of

OPPONENT, BROKEN, SIGNED = 2, 4, 5


def is_steadily(site, status):
    return {bus_of(one, SIGNED)["status"] for one in estimates(following(site.feed, 2))} == {status}


def dispute_with_a_silent_opponent(lab):
    """Returns the site, and the time since which the signed voltage is known to be bad."""
    grid = Circuit({(bus, bus + 1): LINE for bus in range(1, 5)}, {2: 10 + 1j, 4: 10 + 1j, 5: 20 + 2j},
                   {1: 1.04}, {1: [2], OPPONENT: [1, 3], BROKEN: [], SIGNED: [4]}, signed=(SIGNED,))
    site = lab.wired(grid, apart=[OPPONENT, BROKEN]).begin()
    site.meters[BROKEN].silent = True
    wait_for(lambda: is_steadily(site, "anchored"), "an anchor")
    site.meters[SIGNED].forge = lambda station, read: read | {"V": 0.9 * read["V"]}
    wait_for(lambda: is_steadily(site, "contested"), "the dispute")
    since = time_of(estimates(site.feed.records())[-1])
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
    believed = [one for one in estimates(site.feed.records(), since)
                if bus_of(one, SIGNED)["status"] not in ("contested", "unobservable")]
    promise(not believed, believed[:1])

    site.meters[SIGNED].forge = lambda station, read: read
    site.meters[OPPONENT].silent = False
    promise(soon(lambda: is_steadily(site, "anchored"), 30), "the mended sensor stays in dispute")
