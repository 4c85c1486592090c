"""Which model a record is made by, around a change of model."""

import time

from circuit import chain, iso
from harness import basis_of
from lab import edit_rows, is_whole, promise


def site_with_swapped_cells(lab):
    """Its staged model "swapped" has each bus in the other cell."""
    site = lab.wired(chain(41), "--cells", 2, rate=60).begin()
    site.stage("swapped",
               lambda model: edit_rows(model / "cells.csv", lambda row: {"cell": 3 - int(row["cell"])}))
    return site


def test_parts_of_different_models_are_not_joined(lab):
    site = site_with_swapped_cells(lab)
    for name in ["swapped", "initial"] * 6:
        site.activate_without_notice(name)
        time.sleep(1.2)
        for record in site.feed.records():
            if is_whole(record) and record["version"] == 1 and not record.get("late"):
                buses = [one["bus"] for one in record["buses"]]
                promise(sorted(buses) == list(range(1, 42)),
                        f"a whole record has {len(buses)} rows of {len(set(buses))} buses of 41")


def test_an_estimator_that_boots_with_its_clock_ahead_uses_no_future_model(lab):
    site = lab.wired(chain(4))
    set_ahead = site.give_clocks("estimator-1")
    model = basis_of(site.begin().feed.next())
    site.run("switch", 2, 3, "open", "--at", iso(time.time() + 1800))
    site.kill("estimator-1")
    set_ahead(3600)
    site.start("estimator-1")
    time.sleep(2)
    set_ahead(0)
    used = basis_of(site.feed.next(lambda record: record["estimator"] == "estimator-1"))
    promise(used == model, "it publishes by the model that is due in half an hour")
