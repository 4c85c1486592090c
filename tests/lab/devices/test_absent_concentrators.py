"""A concentrator that is cut off or down costs its plain devices no frame that could have been kept."""

import time

from asking import running
from harness import wait_for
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
