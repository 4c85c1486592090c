"""An error of the site's own clocks gets no frame blamed."""

import re
import time

from lab import let_pass, next_second, promise, rows_of, soon


def test_no_station_is_blamed_while_the_sites_clocks_are_a_little_behind(lab):
    site = lab.wired()
    set_ahead = site.give_clocks(*site.nodes)
    site.begin()
    time.sleep(4)
    start = next_second()
    set_ahead(-0.045)
    time.sleep(6)
    set_ahead(0)
    time.sleep(5)
    frames = rows_of(site.query("export", start, start + 6, "--format", "frames"))
    remarks = [row["quality"] for row in frames]
    assert len(remarks) == 6 * site.rate * len(site.meters)
    assert not [one for one in remarks if "far from now" in one or "time unconfirmed" in one]


def test_clocks_that_are_a_little_behind_from_the_start_get_no_frame_blamed(lab):
    site = lab.wired()
    site.give_clocks(*site.nodes)(-0.06)
    site.begin()

    def blamed():
        rows = rows_of(site.query("export", *let_pass(2), "--format", "frames"))
        return [row["quality"] for row in rows if re.search("far from now|time unconfirmed", row["quality"])]

    promise(not (remarks := soon(blamed, 25)), f"good frames are archived as {remarks[:1]}")
