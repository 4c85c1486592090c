"""Devices through the upgrade of a running site."""

import shutil

from harness import BINARY, wait_for
from lab import built, edit_rows, let_pass, next_second


def test_an_upgrade_loses_no_frame_of_an_agent_or_of_a_device_with_two_paths(lab, monkeypatch):
    program = lab.folder / "meridian"
    shutil.copy(built("released/0.5.0/build/meridian"), program)
    monkeypatch.setattr("harness.BINARY", program)
    site = lab.wired(apart=[2], by_agent=[3])
    site.up()
    site.wait_ready()
    site.stage("lone", lambda model: edit_rows(
        model / "stations.csv", lambda row: {"paths": 1} if row["station"] == "2" else {}))
    site.run("model activate", "lone")
    wait_for(lambda: sum(2 in site.report(name)["station_ids"] for name in site.role("concentrator")) == 1,
             "one reader")
    site.let_be_saved(1, 1, 2, 3)

    start = next_second()
    program.unlink()
    shutil.copy(BINARY, program)
    assert "will lose the frames that come while it restarts: 2\n" in site.run("upgrade").stdout
    _, until = let_pass(1)
    wait_for(lambda: site.lacking(1, start, until) == site.lacking(3, start, until) == 0, "every frame")
    print("one path lost", site.lacking(2, start, until))
    site.let_be_saved(1, 2)
