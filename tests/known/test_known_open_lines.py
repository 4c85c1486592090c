"""Open bugs at the ends of a line that is open, or is being closed again."""

from circuit import LINE, Circuit, edit_branches, estimate, tripped
from lab import promise


def test_a_small_load_that_feeds_an_open_line_is_no_impossible_injection(lab):
    lines = dict.fromkeys([(1, 2), (2, 3), (1, 4), (2, 4)], LINE)
    grid = tripped(Circuit(lines, {2: 5 + 1j, 3: 5 + 1j, 4: 50 + 9j}, {1: 1.03}, {1: [2, 4], 3: [2]}), (2, 4))

    def findings(mvar):
        tables = grid.write(folder := lab.folder / str(mvar))
        edit_branches(folder / "grid.m", lambda rows: [[*row[:4], "0.6", *row[5:]]
                                                       if row[:2] == ["2", "4"] else row for row in rows])
        readings = tripped(grid, (2, 4), loads=grid.loads | {2: grid.loads[2] - 1j * mvar}).snapshot()
        return estimate(folder, tables, [readings] * 30)[-1][1]

    assert not findings(0)
    promise("impossible injection" not in str(named := findings(60)), named)
