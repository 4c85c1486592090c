"""Open bugs that lose a device's frames, or give them the wrong remark."""

from asking import running
from harness import wait_for
from lab import let_pass, promise, rows_of, soon


def test_frames_that_fit_no_configuration_are_archived(lab):
    site = running(lab, apart=[1])
    meter, usual = site.meters[1], site.meters[1].measure
    meter.measure = lambda number: meter._frame(usual(number)[1], number, usual(number)[14:-2] + bytes(2))
    span = let_pass(1)
    meter.measure = usual
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "later frames")
    promise(soon(lambda: rows_of(site.query("export", *span, "--stations", 1, "--format", "frames")), 4),
            "their bytes are dropped")
