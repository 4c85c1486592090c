"""Open bugs that leave an event untold, tell a false one, or give readers an outdated one."""

from dataclasses import replace

from circuit import LINE, Circuit, estimate, polar, tripped
from harness import read_rows
from lab import promise


def ring(**more):
    return Circuit({(bus, bus % 8 + 1): LINE for bus in range(1, 9)}, dict.fromkeys(range(1, 9), 60 + 9j),
                   {1: 1.03, 5: 1.03}, **more)


def told_of(lab, grid, snapshots, *kinds):
    """The events in a file of 60 snapshots a second."""
    estimate(lab.folder, grid.write(lab.folder), snapshots)
    told = read_rows(lab.folder / "out" / "events.csv")
    return [one for one in told if not kinds or one["kind"] in kinds]


def turned(snapshot, degrees, stations):
    return {key: value * polar(1, degrees * (key[0] in stations)) for key, value in snapshot.items()}


def texts(told):
    return [one["text"] for one in told]


def test_a_units_second_trip_is_told(lab):
    grid = ring(signed=(5,))
    on, off = grid.snapshot(), replace(grid, plants={1: 1.03}).snapshot()
    told = told_of(lab, grid, [on] * 600 + [off] * 600 + [on] * 360 + [off] * 600, "generation loss")
    assert told
    promise(len(told) == 2, texts(told))


def test_the_trip_of_an_unmetered_branch_is_told(lab):
    grid = ring(signed=(2,))
    grid = replace(grid, meters=grid.meters | {1: [8], 2: [3]}, loads=grid.loads | {2: 0j})
    told = told_of(lab, grid, [grid.snapshot()] * 600 + [tripped(grid, (1, 2)).snapshot()] * 600)
    promise(any(one["branch"] == "1-2/1" for one in told), texts(told))


def test_an_unseen_split_is_not_told_as_a_loss(lab):
    grid = Circuit({(bus, bus + 1): LINE for bus in range(1, 6)}, {2: 30 + 5j, 3: 30 + 5j, 4: 200 + 20j},
                   {1: polar(1.03, 5), 6: 1.03}, {1: [2], 2: [1, 3], 5: [4, 6], 6: [5]}, signed=(2, 5))
    apart = [turned(tripped(grid, (3, 4)).snapshot(), -0.06 * frame, [5, 6]) for frame in range(600)]
    told = told_of(lab, grid, [grid.snapshot()] * 600 + apart, "generation loss", "load loss")
    promise(not [one for one in told if one["status"] == "confirmed"], texts(told))


def test_a_fast_oscillation_is_not_told_at_a_false_frequency(lab):
    grid = ring(signed=(1, 5))
    swing = [replace(grid, plants={1: 1.03, 5: polar(1.03, degrees)}).snapshot()
             for frame in range(60) for degrees in [4 * polar(1, 360 * 13 * frame / 60).imag]]
    told = told_of(lab, grid, [grid.snapshot()] * 300 + swing * 40, "oscillation")
    promise(all(abs(float(one["hz"]) - 13) < 0.2 for one in told), texts(told))
