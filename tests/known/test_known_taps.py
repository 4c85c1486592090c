"""Open bugs in what is guessed of taps and loads that the model doesn't describe."""

from dataclasses import replace

import pytest
from asking import live, running
from circuit import LINE, error_of, estimate, is_misleading
from estimates.test_equipment import add_feeder, spur, with_plant_behind_a_transformer
from estimates.test_tap_impedance import second_winding
from harness import meridian
from lab import promise

RATIO = 0.9  # Where the step-up's tap truly stands. Readings on one side are the same wherever it does.


def last_states(lab, tables, readings):
    return estimate(lab.folder, tables, [readings] * 80)[-1][0]


@pytest.mark.parametrize("has_feeder", [False, True])
def test_a_bound_holds_above_a_signed_station_at_a_machines_terminals(lab, has_feeder):
    grid = replace(spur(far_load=0j), plants={1: 1.03, 3: 1.03}, meters={3: [2]}, signed=(3,))
    tables, readings = with_plant_behind_a_transformer(lab, grid, 13.8), grid.snapshot()
    if has_feeder:
        add_feeder(lab, 3, "generator")
        readings[3, "F"] = -grid.current(3, 2)
    state = last_states(lab, tables, readings)[2]
    promise(error_of(state, RATIO * grid.voltage[2]) <= float(state["bound"] or "inf"), state)


def test_a_sigma_covers_a_step_ups_tap_that_no_range_states(lab):
    grid = replace(spur(far_load=-60 + 0j), meters={2: [1, 3]}, signed=(2,))
    state = last_states(lab, with_plant_behind_a_transformer(lab, grid, 13.8), grid.snapshot())[3]
    promise(not is_misleading(state, grid.voltage[2] / RATIO - LINE * RATIO * grid.current(2, 3)), state)


def test_a_tap_that_changes_its_transformers_impedance_is_published_as_it_stands(lab):
    grid, tables, moved = second_winding(lab)
    meridian("import", tables[1], "--hz", 60, "--out", case := lab.folder / "imported.m")
    text = case.read_text()
    for bus, row in enumerate(text.split("mpc.bus = [\n")[1].splitlines()[:4], 1):
        text = text.replace(row.split()[0], str(bus))  # The import makes up numbers of nine digits.
    site, calm = running(lab, grid(1), case=text), grid(1).snapshot()
    site.meters[1].forge = lambda station, readings: {
        name: value * moved[station, name] / calm[station, name] for name, value in readings.items()}
    tap = next(tap for one in live(site, 20) for tap in one.get("taps", []) if tap.get("ratio", 1) < 0.95)
    promise(abs(tap["ratio"] - 1 / 1.15) < 0.005 and abs(tap["shift"]) < 0.5, tap)
