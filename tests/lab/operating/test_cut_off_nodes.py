"""A node serves users only while it would hear of their removal."""

import shutil
import time

from asking import running
from circuit import iso
from harness import meridian, wait_for
from lab import promise, rows_of, soon
from shelves import saved_span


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
    for store in pair:
        (site.data_folder(store) / "serve-alone").touch()
    assert is_served()
    lab.heal()
    wait_for(lambda: not list(site.folder.glob("data/*/serve-alone")), "the exemption to end")
