"""The archive's binary tables keep an estimate's precision where a flow needs it."""

from datetime import UTC, datetime

from asking import running
from circuit import LINE, Circuit, polar
from lab import let_pass, promise
from meridian import Archive, Site


def test_a_table_gives_the_flow_on_a_very_short_branch(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): 1e-5j}, {3: 100 + 10j}, {1: 1.03})
    site = running(lab, grid, hz=60.213)
    truth = 100 * abs(grid.voltage[2] * grid.current(2, 3))
    span = [datetime.fromtimestamp(edge, UTC) for edge in let_pass(10)]
    frame = Archive(Site.load(site.folder)).estimates_frame(*span, [2, 3], allow_incomplete=True).dropna()
    assert len(frame) > 5 * site.rate
    voltages = [[polar(float(vm), float(va)) for vm, va in zip(row["vm"], row["va"])]
                for _, row in frame.iterrows()]
    errors = [abs(100 * abs(near * (near - far) / 1e-5j) - truth) for near, far in voltages]
    promise(max(errors) <= 1, f"{sum(error > 1 for error in errors)} of {len(errors)} are over 1 MVA off")
