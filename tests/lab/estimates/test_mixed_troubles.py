"""Bounds hold on drawn grids while several ordinary troubles come at once."""

import random
from dataclasses import replace

import pytest
from circuit import LINE, Circuit, error_of, estimate, polar, tripped

BUSES, FRAMES = 24, 240


def draw_grid(dice):
    buses = range(1, BUSES + 1)
    pairs = {(dice.randrange(max(1, bus - 4), bus), bus) for bus in buses[1:]}
    pairs |= {tuple(sorted(dice.sample(buses, 2))) for _ in range(8)}
    grid = Circuit({pair: LINE * dice.uniform(0.5, 2) for pair in sorted(pairs)},
                   {bus: dice.uniform(10, 50) * (1 + 0.25j) for bus in buses if dice.random() < 0.8},
                   {bus: polar(1.04, dice.uniform(0, 2)) for bus in [1, *dice.sample(buses, 3)]})
    stations = sorted(dice.sample(buses, 14))
    return replace(grid, meters={one: grid.neighbours(one) for one in stations},
                   signed=tuple(dice.sample(stations, 5)))


def play(dice, grid):
    """Yields each timestamp's true voltages and its readings. Every trouble begins at a time of its own."""
    trip, growth, freeze, gap, forgery = (dice.randrange(70, FRAMES - 30) for _ in range(5))
    lines = dice.sample(sorted(grid.lines), 2)
    frozen = dice.choice(grid.signed), dice.choice(list(grid.meters))
    absent = dice.sample(list(grid.meters), 2)
    liars = dice.sample([one for one in grid.meters if one not in grid.signed], dice.randint(1, 9))
    lie, slip_degrees = polar(dice.uniform(0.95, 1.05), dice.uniform(-8, 8)), dice.uniform(-1, 1)
    held = {}
    for frame in range(FRAMES):
        if frame == trip:
            grid = tripped(grid, *lines)
        if frame == growth:
            grid = replace(grid, loads={bus: 1.2 * load for bus, load in grid.loads.items()})
        turn, readings = polar(1, slip_degrees * frame), {}
        for key, value in grid.snapshot(absent if frame >= gap else ()).items():
            value *= turn * (lie if frame >= forgery and key[0] in liars else 1)
            value += complex(dice.gauss(0, 5e-4), dice.gauss(0, 5e-4))
            readings[key] = held.setdefault(key, value) if frame >= freeze and key[0] in frozen else value
        yield {bus: turn * voltage for bus, voltage in grid.voltage.items()}, readings


@pytest.mark.parametrize("seed", range(30))
def test_bounds_hold_through_trips_freezes_gaps_and_forgeries(lab, seed):
    dice = random.Random(seed)
    grid = draw_grid(dice)
    truths, readings = zip(*play(dice, grid))
    results = estimate(lab.folder, grid.write(lab.folder), readings, noise=0)
    assert all(results[65][0][bus]["status"] == "anchored" for bus in grid.signed)
    outside = [(frame, error_of(state, truths[frame][bus]), state)
               for frame, (states, _) in enumerate(results) for bus, state in states.items()
               if state["bound"] and error_of(state, truths[frame][bus]) > float(state["bound"])]
    assert not outside, f"{len(outside)} values, the first {outside[0]}"
