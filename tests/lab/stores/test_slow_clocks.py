"""An error of the site's own clocks gets no frame a remark."""

import time

from lab import next_second, rows_of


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
