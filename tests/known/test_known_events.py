"""Open bugs that leave an event without its name."""

import shutil
from dataclasses import replace

from circuit import polar, tripped
from lab import promise
from subscribers.test_false_events import ring, texts, told_of


def test_an_unmetered_trip_is_told_if_only_one_ends_flows_are_seen(lab):
    grid = ring(meters={1: [8], 2: [], 3: [4], 5: [4, 6], 7: [6, 8]})
    told = told_of(lab, grid, [grid.snapshot()] * 600 + [tripped(grid, (1, 2)).snapshot()] * 600)
    promise(any(one["branch"] == "1-2/1" for one in told), texts(told))


def test_a_small_forced_oscillation_is_told_beside_a_larger_swing(lab):
    grid = ring(signed=(1, 5))

    def is_told(swing_degrees):
        snapshots = [replace(grid, plants={1: 1.03, 5: polar(1.03, polar(swing_degrees, 3 * frame).imag)},
                             loads=grid.loads | {3: 60 + 9j + polar(30, 3.3 * frame).imag}).snapshot()
                     for frame in range(2700)]
        told = told_of(lab, grid, [grid.snapshot()] * 300 + snapshots, "oscillation")
        shutil.rmtree(lab.folder / "out")
        return any(abs(float(one["hz"]) - 0.55) < 0.01 for one in told)

    assert is_told(0)
    promise(is_told(8), "31 MW at 0.55 Hz go untold beside 240 MW at 0.5 Hz")
