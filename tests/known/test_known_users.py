"""Open bugs that let a removed user in."""

import shutil
import time

from asking import running
from circuit import iso
from harness import meridian
from lab import promise, rows_of, soon
from operating.test_restores import add_operator, back_up, gets_in, lose_and_restore
from shelves import saved_span


def test_a_user_who_was_removed_since_the_backup_stays_out_after_a_restore(lab):
    site = running(lab)
    laptop = add_operator(site)
    back_up(site)
    assert gets_in(laptop)
    site.run("user remove", "ana")
    lose_and_restore(site)
    promise(not soon(lambda: meridian("switch", laptop, 1, 2, "open", check=False).returncode == 0, 30),
            "the removed user has opened a line")


def test_two_nodes_that_are_cut_off_together_stop_serving_a_removed_administrator(lab):
    site, pair = running(lab), ["store-1", "store-2"]
    site.run("user add", "ana", "--role", "administrator")
    bundle = shutil.copytree(site.folder / "bundles/users/ana", lab.folder / "ana")
    start, end = saved_span(site)

    def is_served():
        return rows_of(meridian("export", bundle, "--from", iso(start), "--to", iso(end), check=False))

    assert is_served()
    site.cut(pair, [*site.nodes.keys() - {*pair}])
    for store in pair:
        site.pause(store)  # So that the command doesn't tell them itself.
    time.sleep(4)
    site.run("user remove", "ana")
    for store in pair:
        site.resume(store)
    time.sleep(15)
    promise(not soon(is_served, 20), "the administrator still gets frames")
