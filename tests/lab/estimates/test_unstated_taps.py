"""A tap is fixed only if the model or the user says so."""

from dataclasses import replace

import pytest
from circuit import LINE, error_of, estimate, is_misleading
from estimates.test_equipment import add_feeder, spur, with_plant_behind_a_transformer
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
