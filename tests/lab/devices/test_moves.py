"""A sighting speaks only of the device that made it."""

import time

from asking import running
from circuit import chain
from devices.test_readers import edit_station, remarks
from lab import next_second, promise, soon


def test_a_move_to_another_device_marks_no_good_frames(lab):
    site = running(lab)  # The first device is still read, for its other stations.
    other = lab.meter(chain(3), [1], site.rate)
    other.analogs = [(1, 1)]
    site.stage("moved", edit_station(1, lambda row: {"address": other.address}))
    start = next_second()
    site.change_model("model activate", "moved")

    def marked_s():
        found = remarks(site, 1, (start, int(time.time())))
        return sum("unknown configuration" in one for one in found) / len(chain(3).readings(1)) / site.rate

    promise(not soon(lambda: marked_s() > 6, 35), "over 6 s of good frames are unusable")
