"""What is said of an STTP publisher's values around its edits, and of those that fit no frame."""

import time
from dataclasses import replace

import pytest
from circuit import chain
from devices.test_publishers import archived_second, publisher, reading, signals_of
from devices.test_readers import remarks
from lab import estimates, following, lacks_a_station, next_second, promise, soon
from sttp_client import Subscriber
from test_sttp import start_stream


def nearly_even():
    """Station 2's currents differ by 1%."""
    return replace(chain(3), lines={(1, 2): 0.01j, (2, 3): 0.0101j})


def exchange_currents(source):
    source.metadata_s = 60
    source.become(replace(source.circuit, meters={1: [2], 2: [3, 1], 3: [2]}))


def test_a_value_with_a_time_of_its_own_is_among_the_exported_signals(lab):
    source = publisher(lab)
    source.signals[1, "AV1"], source.strides[1, "AV1"], source.lags[1, "AV1"] = ("ALOG", 5), 5, -0.3
    site = reading(lab, source)
    archived_second(site, 1)
    span = archived_second(site, 1)
    promise(soon(lambda: any(row["kind"] == "analog" and float(row["value"] or 0) == 5
                             for row in signals_of(site, span)), 2), "it is left out")


def test_a_real_step_keeps_no_device_out_while_its_publisher_refuses_its_metadata(lab):
    source = publisher(lab)
    feed = reading(lab, source).watch()
    feed.next(lambda one: not lacks_a_station(one))
    source.refuses_metadata = True
    time.sleep(1)  # Until every reader that has the metadata has subscribed.
    source.become(source.circuit)
    time.sleep(1)
    source.become(replace(chain(3), plants={1: 1.03}))
    time.sleep(2)
    assert (records := estimates(following(feed, 3)))
    promise(not all(map(lacks_a_station, records)), records[-1]["measurements"])
    assert ("flagged", "configuration unconfirmed") in {
        (one["verdict"], one["reason"]) for one in records[-1]["measurements"]}
    assert records[-1]["counts"]["contested"] == 2  # The third station is no STTP device.


def test_an_edit_that_moves_no_phasor_by_2_percent_is_not_misread_live(lab):
    source = publisher(lab)
    source.become(nearly_even())
    site = reading(lab, source)
    archived_second(site, 2)
    subscriber = Subscriber(start_stream(site, "--protocol", "sttp", "--stations", "1,2", "--port", 0,
                                         "--wait-ms", 1000)[1])
    subscriber.subscribe("FILTER ActiveMeasurements WHERE True")
    exchange_currents(source)
    start, true = next_second(), pytest.approx(source.signals[2, "PM3"][1], rel=0.002)
    while time.time() < start + 20:
        for (slot, tag), (value, _) in subscriber.read(1).items():
            promise(slot <= 60 * start or tag != "STATION_2-I1:MAG" or value == true, f"{value} A for {true}")


def test_a_small_edits_misread_frames_are_marked_though_their_concentrators_restart(lab):
    source = publisher(lab)
    source.become(nearly_even())
    site = reading(lab, source)
    archived_second(site, 2)
    exchange_currents(source)
    span = archived_second(site, 2)
    site.kill(*site.role("concentrator"))
    source.metadata_s = 0
    site.start(*site.role("concentrator"))
    archived_second(site, 2)
    promise(soon(lambda: "" not in remarks(site, 2, span), 3), "they are exported as good")
