"""Open bugs in reading the archive."""

from harness import wait_for
from lab import fake_time, let_pass, promise, rows_of


def test_completeness_shows_a_silent_station_though_inits_clock_was_ahead(lab, monkeypatch):
    with monkeypatch.context() as patch:
        for name, value in (fake_time() | {"FAKETIME": "+8h"}).items():
            patch.setenv(name, value)
        site = lab.wired(apart=[1])
    site.meters[1].silent = True
    site.launch(*site.nodes)
    wait_for(lambda: not site.lacking(2, *let_pass(1)), "the other stations' frames")
    [row] = rows_of(site.query("completeness", *let_pass(1), "--stations", 1))
    promise(int(row["due"]) == site.rate, f"{row['due']} of its frames are due")
