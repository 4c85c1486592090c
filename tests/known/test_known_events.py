"""Open bugs that leave an event without its name."""

from circuit import tripped
from lab import promise
from subscribers.test_false_events import ring, texts, told_of


def test_an_unmetered_trip_is_told_if_only_one_ends_flows_are_seen(lab):
    grid = ring(meters={1: [8], 2: [], 3: [4], 5: [4, 6], 7: [6, 8]})
    told = told_of(lab, grid, [grid.snapshot()] * 600 + [tripped(grid, (1, 2)).snapshot()] * 600)
    promise(any(one["branch"] == "1-2/1" for one in told), texts(told))
