"""Open bugs that make a read hide a loss, or overlook an order."""

import re
import time

from asking import running
from circuit import LINE, Circuit, iso, tripped
from harness import read_rows
from lab import following, let_pass, promise, rows_of, soon
from shelves import RATE, blocks, sealed_window


def test_doctor_tells_of_segments_that_vanished_from_all_their_stores(lab):
    site = running(lab, rate=RATE)
    window, _ = sealed_window(site)
    for files in blocks(site, window, 1).values():
        for file in files:
            file.unlink()
    promise(soon(lambda: not re.search(r"ok +archive", site.run("doctor", check=False).stdout), 10),
            "it calls the archive sound")


def test_replay_follows_a_switch_that_fell_in_an_outage(lab):
    grid = Circuit(dict.fromkeys([(1, 2), (2, 3), (1, 3)], LINE), {2: 40 + 9j, 3: 150 + 9j}, {1: 1.03})
    site = running(lab, grid)
    start, down = let_pass(1)[0], site.role("estimator")[:3]
    site.run("switch", 1, 3, "open", "--at", iso(at := time.time() + 15))
    site.kill(*down)
    time.sleep(at - time.time())
    site.become(tripped(grid, (1, 3)))
    after, end = let_pass(2)
    site.start(*down)
    following(site.feed, 1)
    site.query("replay", start, end, "--out", lab.folder / "out")
    assert any(row["time"] > iso(after) for row in read_rows(lab.folder / "out/states.csv"))
    named = [row for row in read_rows(lab.folder / "out/measurements.csv")
             if row["time"] > iso(after) and row["verdict"] == "flagged" and "1-3/1" in row.values()]
    promise(not named, f"the order is taken for an unreported trip: {named[:1]}")


def test_clocks_that_are_a_little_behind_from_the_start_get_no_frame_blamed(lab):
    site = lab.wired()
    site.give_clocks(*site.nodes)(-0.06)
    site.begin()

    def blamed():
        rows = rows_of(site.query("export", *let_pass(2), "--format", "frames"))
        return [row["quality"] for row in rows if re.search("far from now|time unconfirmed", row["quality"])]

    promise(not (remarks := soon(blamed, 25)), f"good frames are archived as {remarks[:1]}")
