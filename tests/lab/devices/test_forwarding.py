"""What `forward` passes on while its sources come and go."""

import re
import time

from asking import running
from devices.test_publishers import archived_second, publisher, reading
from devices.test_readers import start_forward
from harness import wait_for
from lab import next_second
from meter import next_frame
from sttp_client import Subscriber
from test_sttp import start_stream

DATA_MODIFIED = 0x02  # In the first byte of a status word.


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


def test_a_digital_word_that_comes_once_a_second_is_passed_on_under_one_description(lab):
    source = publisher(lab)
    source.signals |= {(1, "DV1"): ("DIGI", 5), (1, "DV2"): ("DIGI", 6)}
    source.strides[1, "DV1"] = source.rate
    site = reading(lab, source)
    archived_second(site, 1)
    _, port = start_stream(site, "--protocol", "sttp", "--stations", 1, "--port", 0, "--wait-ms", 4000)
    _, reader = start_forward(lab, site, "1")
    wait_for(lambda: "STATION_1-1:DIGI" in Subscriber(port).tags.values(), "the word's metadata", 20)
    subscriber = Subscriber(port)
    subscriber.subscribe("FILTER ActiveMeasurements WHERE True")
    start, values = next_second(), subscriber.read(50)
    for slot in {slot for slot, _ in values}:
        assert values.get((slot, "STATION_1-1:DIGI")) == ((5, 0) if slot % 60 == 0 else None)
        assert values[slot, "STATION_1-2:DIGI"] == (6, 0)

    while int.from_bytes(next_frame(reader)[6:10], "big") <= start:
        pass
    for frame in (next_frame(reader) for _ in range(20)):
        is_held = int.from_bytes(frame[11:14], "big") > 0
        assert frame[-6:-2] == bytes([0, 5, 0, 6]) and bool(frame[14] & DATA_MODIFIED) == is_held
