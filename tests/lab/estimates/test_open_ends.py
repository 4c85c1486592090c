"""A line that the model has open may still be live from one end, and then draws its charging current."""

import pytest
from circuit import LINE, Circuit, edit_branches, error_of, estimate, is_misleading, tripped
from lab import promise
from substations import Substations


@pytest.mark.parametrize("signed", [(), (1,)])
@pytest.mark.parametrize("mvar, known", [(25, {1, 2, 3, 4}), (60, {1, 2, 4})])
def test_a_bus_beyond_a_line_that_is_open_at_one_end_is_as_right_as_it_claims(lab, signed, mvar, known):
    lines = {(1, 2): 3 * LINE, (2, 3): 3 * LINE, (1, 4): LINE, (2, 4): LINE}
    grid = tripped(Circuit(lines, {3: 50 + 9j, 4: 50 + 9j}, {1: 1.03}, {1: [2, 4]}, signed=signed), (2, 4))
    tables = grid.write(lab.folder)
    edit_branches(lab.folder / "grid.m", lambda rows: [[*row[:4], str(mvar / 100), *row[5:]]
                                                       if row[:2] == ["2", "4"] else row for row in rows])
    live = tripped(grid, (2, 4), loads=grid.loads | {2: -1j * mvar})
    for bus, state in estimate(lab.folder, tables, [live.snapshot()] * 60)[-1][0].items():
        error = error_of(state, live.voltage[bus])
        assert state["vm"] or bus not in known, state
        promise(not is_misleading(state, live.voltage[bus]), f"it is {error:.3f} pu off: {state}")
        promise(all(error <= float(state[name] or "inf") for name in ("bound", "loose_bound")), state)


def test_a_line_that_is_open_at_one_end_still_draws_its_charging_current(lab):
    case = Substations(dict.fromkeys([(1, 2), (2, 3), (1, 4), (2, 4)], LINE), {3: 50 + 9j, 4: 50 + 9j},
                       {1: 1.03}, {1: [2, 4], 3: [2]})
    tables = Circuit.write(case, lab.folder)[2:]

    def findings(mvar):
        text = case.raw().replace("0,'L2-4'", f"{mvar / 100},'L2-4'").replace("'CB4-2',2,1", "'CB4-2',2,0")
        (folder := lab.folder / str(mvar)).mkdir()
        (folder / "grid.raw").write_text(text)
        readings = tripped(case, (2, 4), loads=case.loads | {2: -1j * mvar}).snapshot()
        return estimate(folder, ["--grid", folder / "grid.raw", *tables], [readings] * 20)[-1][1]

    assert not findings(0)
    promise(not (named := findings(60)), named)
