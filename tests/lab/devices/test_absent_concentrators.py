"""A concentrator that is cut off or down costs its plain devices no frame that could have been kept."""

import time

from asking import running
from harness import meridian, wait_for
from lab import let_pass, next_second, promise, soon
from shelves import saved_span


def test_a_device_with_one_path_loses_no_frame_while_its_concentrators_are_cut_off(lab):
    site = running(lab, paths=1)
    saved_span(site)
    start = next_second()
    site.cut(site.role("concentrator"), site.role("store", "estimator", "gateway"))
    end = let_pass(12)[1]
    lab.heal()
    saved_span(site)
    promise(soon(lambda: not site.lacking(1, start, end), 8), f"{site.lacking(1, start, end)} are lost")


def test_a_concentrator_that_is_cut_off_lets_go_of_a_device_that_leaves_other_clients_waiting(lab):
    site = lab.wired(paths=1)
    meter, serve = site.meters[1], site.meters[1]._serve

    def serve_one_at_a_time(ready, number):
        """The kernel still accepts the others' connections."""
        return time.sleep(0.005) if ready is meter._socket and meter._clients else serve(ready, number)

    meter._serve = serve_one_at_a_time
    names = site.begin().role("concentrator")
    reader = wait_for(lambda: next((one for one in names if site.report(one)["stations"]), None), "a reader")
    site.cut([reader], site.nodes.keys() - {reader})
    promise(soon(lambda: not site.lacking(1, *let_pass(1)), 40), "no frame of the device is archived")


def strand_frames(lab):
    site = running(lab, paths=1)
    wait_for(lambda: not any(site.report(f"concentrator-{n}")["stations"] for n in (2, 3)),
             "the first alone to read the device")
    site.kill(*site.role("store"))
    span = let_pass(1)
    wait_for(lambda: list(site.data_folder("concentrator-1").glob("waiting-*")), "frames on its disk")
    time.sleep(2)
    site.kill("concentrator-1")
    site.start(*site.role("store"))
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    return site, span, site.data_folder("concentrator-1")


def test_the_removal_of_a_concentrator_that_is_down_loses_no_waiting_frame(lab):
    site, span, disk = strand_frames(lab)
    assert "roster salvage" in site.run("roster remove", "concentrator-1").stdout
    site.launch("concentrator-1")
    assert not soon(lambda: not site.lacking(1, *span), 3), "the stores took a removed node's word"
    site.run("roster salvage", "concentrator-1", disk)
    promise(soon(lambda: not site.lacking(1, *span), 8), "its waiting frames never reach the archive")


def test_only_an_administrator_salvages_frames_and_none_of_a_banned_concentrator(lab):
    site, span, disk = strand_frames(lab)
    site.run("user add", "ana", "--role", "operator")
    laptop = site.folder / "bundles/users/ana"
    done = meridian("roster", "salvage", laptop, "concentrator-1", disk, check=False)
    assert done.returncode == 1 and "administrator" in done.stderr
    site.run("ban", "concentrator-1")
    done = site.run("roster salvage", "concentrator-1", disk, check=False)
    assert done.returncode == 1 and "banned" in done.stderr and site.lacking(1, *span)
    site.run("ban", "concentrator-1", "--undo")
    site.change_model("station remove", 3)
    for _ in range(2):
        site.run("roster salvage", "concentrator-1", disk)
        promise(soon(lambda: not any(site.lacking(one, *span) for one in (1, 2, 3)), 8), "frames are lacking")
