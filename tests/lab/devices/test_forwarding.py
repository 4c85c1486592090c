"""What `forward` passes on while its sources come and go."""

import re
import time

from asking import running
from harness import wait_for
from sttp_client import Subscriber
from test_sttp import start_stream


def test_a_stream_with_a_long_wait_opens_with_all_its_stations(lab):
    site, notice = running(lab), lab.folder / "stream.txt"
    site.meters[1].silent = True
    site.spawn("forward", "--protocol", "sttp", "--stations", "1,2", "--port", 0, "--wait-ms", 5000,
               output=notice)
    time.sleep(1)
    site.meters[1].silent = False
    port = int(wait_for(lambda: re.search(r":(\d+)\n", notice.read_text()), "the port")[1])
    assert {"STATION_1:FREQ", "STATION_2:FREQ"} <= set(Subscriber(port).tags.values())


def test_a_stall_of_its_links_that_is_shorter_than_its_wait_costs_a_stream_nothing(lab):
    site = running(lab)
    subscriber = Subscriber(start_stream(site, "--protocol", "sttp", "--stations", 1, "--port", 0,
                                         "--wait-ms", 8000)[1])
    subscriber.subscribe("FILTER ActiveMeasurements WHERE True")
    values = subscriber.read(5)
    for name in site.role("concentrator"):
        site.pause(name)
    time.sleep(2.8)
    for name in site.role("concentrator"):
        site.resume(name)
    slots = sorted({slot for slot, _ in values | subscriber.read(50)})
    assert slots == list(range(slots[0], slots[-1] + 1, 60 // site.rate))
