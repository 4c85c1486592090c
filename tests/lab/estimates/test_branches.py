"""A branch's state that is forgotten or missed costs a claim, and leaves no trusted bus wrong."""

import time
from dataclasses import replace

from circuit import LINE, TRUSTED, Circuit, behind_a_breaker, iso, tripped
from harness import read_rows, wait_for, write_rows
from lab import edit_rows, estimates, following, promise
from estimates.test_values import statuses_of_the_load, trip_a_load_that_is_small_in_the_case


def test_the_trip_of_an_unmetered_load_outlasts_a_restart_of_all_estimators(lab):
    site = trip_a_load_that_is_small_in_the_case(lab, 1.5, 101)
    site.kill(*site.role("estimator"))
    site.start(*site.role("estimator"))
    site.wait_ready()
    seen = wait_for(lambda: statuses_of_the_load(site), "estimates")
    promise(seen.isdisjoint(TRUSTED), f"the dead bus is {seen}")


def test_a_small_loads_trip_beside_another_outlasts_a_change_of_model(lab):
    # The spurs of bus 3 make the grid too large to count as a pocket.
    spurs = {(3, bus): LINE for bus in range(10, 80)} | {(101, bus): LINE for bus in (102, 103, 104)}
    lines = {(1, 2): LINE / 6, (1, 3): LINE, (2, 101): LINE / 6} | spurs
    loads = {bus: 1 + 0.2j for _, bus in spurs} | {102: 40 + 8j, 103: 60 + 12j, 104: 40 + 8j}
    grid = Circuit(lines, loads, {1: 1.03}, {1: [2, 3], 2: [1, 101], 3: [1], 101: [2, 102, 103, 104]})
    write_rows(limits := lab.folder / "limits.csv",
               [{"bus": 103, "p_min": -100, "p_max": 0, "q_min": -50, "q_max": 50}])
    case = replace(grid, loads=loads | {103: 0.2 + 0.04j}).case()
    site = lab.wired(grid, "--limits", limits, case=case).begin()
    wait_for(lambda: (seen := statuses_of_the_load(site)) and seen <= set(TRUSTED), "the load's value")
    site.become(tripped(grid, (101, 102), (101, 103)))
    wait_for(lambda: statuses_of_the_load(site) == {"unobservable"}, "the trip to be found")
    site.stage("next", lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": 0.0011}))
    site.change_model("model activate", "next")
    site.become(tripped(grid, (101, 103)))
    following(site.feed, 2)
    seen = wait_for(lambda: statuses_of_the_load(site), "estimates")
    promise(seen.isdisjoint(TRUSTED), f"the dead bus is {seen}")


def test_a_cut_from_a_lost_cell_darkens_no_bus_behind_a_closed_breaker(lab):
    grid = behind_a_breaker(40)
    site = lab.wired(grid, "--cells", 2, apart=[101]).begin()

    def statuses(seconds=1):
        return {bus["status"] for one in estimates(following(site.feed, seconds))
                for bus in one["buses"] if bus["bus"] == 102}

    def await_value(has_one):
        wait_for(lambda: (seen := statuses()) and ("unobservable" not in seen) == has_one, "bus 102")

    site.stage("swapped",
               lambda model: edit_rows(model / "cells.csv", lambda row: {"cell": 3 - int(row["cell"])}))
    [cell] = [3 - int(row["cell"]) for row in read_rows(site.logs / "swapped" / "cells.csv")
              if row["bus"] == "102"]
    await_value(True)
    site.become(tripped(grid, (101, 102)))
    await_value(False)
    time.sleep(1)
    cut = time.time() + 4
    site.run("model activate", "swapped", "--at", iso(cut))
    site.kill(*site.role("estimator", cell=cell))
    time.sleep(cut + 2 - time.time())
    site.become(grid)
    await_value(True)
    site.meters[101].silent = True
    seen = wait_for(lambda: statuses(4), "estimates")
    promise("unobservable" not in seen, f"{time.time() - cut:.0f} s after the cut its bus is {seen}")
