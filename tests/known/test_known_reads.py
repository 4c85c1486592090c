"""Open bugs that make a read hide a loss, or blame good frames."""

import re

from asking import running
from lab import let_pass, promise, rows_of, soon
from shelves import RATE, blocks, sealed_window


def test_doctor_tells_of_segments_that_vanished_from_all_their_stores(lab):
    site = running(lab, rate=RATE)
    window, _ = sealed_window(site)
    for files in blocks(site, window, 1).values():
        for file in files:
            file.unlink()
    promise(soon(lambda: not re.search(r"ok +archive", site.run("doctor", check=False).stdout), 10),
            "it calls the archive sound")


def test_clocks_that_are_a_little_behind_from_the_start_get_no_frame_blamed(lab):
    site = lab.wired()
    site.give_clocks(*site.nodes)(-0.06)
    site.begin()

    def blamed():
        rows = rows_of(site.query("export", *let_pass(2), "--format", "frames"))
        return [row["quality"] for row in rows if re.search("far from now|time unconfirmed", row["quality"])]

    promise(not (remarks := soon(blamed, 25)), f"good frames are archived as {remarks[:1]}")
