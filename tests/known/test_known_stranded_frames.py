"""Open bugs that lose a device's frames at a change of the roster or the model."""

import time

from circuit import iso
from devices.test_devices import CONFIGURATION_CHANGING, always, never, promise_archived
from devices.test_publishers import archived_second, publisher
from devices.test_readers import edit_station
from harness import end, wait_for
from lab import let_pass, next_second


def test_the_removal_of_a_concentrator_that_is_down_loses_no_held_frame(lab):
    site = lab.wired(paths=1).begin()
    wait_for(lambda: not any(site.says("stations", f"concentrator-{n}") for n in (2, 3)), "one reader")
    meter, disk = site.meters[1], site.data_folder("concentrator-1")
    meter.clients_max, meter.describes = 1, never
    time.sleep(0.5)
    meter.statuses[1] = CONFIGURATION_CHANGING
    span = let_pass(2)
    end(site.running["concentrator-1"])
    assert list(disk.glob("held-*"))
    meter.statuses[1], meter.describes = 0, always
    site.run("roster remove", "concentrator-1")
    site.run("roster salvage", "concentrator-1", disk, check=False)
    archived_second(site, 1)
    promise_archived(site, 1, *span, patience_s=2)


def test_a_model_that_cannot_wait_loses_no_frame_of_a_new_publisher(lab):
    site, successor = lab.wired(addresses={1: publisher(lab).address(1)}), publisher(lab)
    site.start(*site.nodes)
    site.wait_ready()
    successor.metadata_s = 12
    site.stage("moved", edit_station(1, lambda row: {"address": successor.address(1)}))
    archived_second(site, 1)
    start = next_second()
    site.run("model activate", "initial", "--at", iso(start + 11))
    site.run("model activate", "moved")
    time.sleep(max(0, start + 11 - time.time()))
    archived_second(site, 1)
    promise_archived(site, 1, start, start + 11, patience_s=2)
