"""Open bugs that make a read blame good frames."""

import re

from lab import let_pass, promise, rows_of, soon


def test_clocks_that_are_a_little_behind_from_the_start_get_no_frame_blamed(lab):
    site = lab.wired()
    site.give_clocks(*site.nodes)(-0.06)
    site.begin()

    def blamed():
        rows = rows_of(site.query("export", *let_pass(2), "--format", "frames"))
        return [row["quality"] for row in rows if re.search("far from now|time unconfirmed", row["quality"])]

    promise(not (remarks := soon(blamed, 25)), f"good frames are archived as {remarks[:1]}")
