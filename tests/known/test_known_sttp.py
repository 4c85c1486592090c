"""Open bugs of STTP."""

import time
from dataclasses import replace

from circuit import chain
from devices.test_publishers import archived_second, publisher, reading
from lab import let_pass, next_second, promise, rows_of, soon
from sttp_source import element, guid


def promise_no_conflicts(site):
    archived_second(site, 1)
    time.sleep(2)
    rows = rows_of(site.query("export", *archived_second(site, 1), "--stations", 1, "--format", "signals"))
    promise(not any("conflict" in row["quality"] for row in rows), {row["quality"] for row in rows})


def promise_read(site, witness=3):
    archived_second(site, witness)
    promise(soon(lambda: not site.lacking(1, *let_pass(1)), 4), "station 1 isn't read")


def test_a_signal_that_lags_splits_no_frame(lab):
    source = publisher(lab)
    source.signals[1, "AV1"], source.lags[1, "AV1"] = ("ALOG", 5), 2
    promise_no_conflicts(reading(lab, source))


def test_an_outdated_rate_in_the_metadata_makes_no_conflicts(lab):
    source = publisher(lab, rate=20)
    source.stated_rate = 10
    promise_no_conflicts(reading(lab, source, rates={1: 20}))


def test_a_publisher_whose_first_answer_is_large_metadata_is_read(lab):
    source = publisher(lab)
    source.greets = False
    source.more_metadata = "".join(element("DeviceDetail", UniqueID=guid(other), Acronym=f"S{other}")
                                   for other in range(10, 1500))
    promise_read(reading(lab, source))


def test_a_publisher_that_sends_before_its_index_is_confirmed_is_read(lab):
    source = publisher(lab)
    source.awaits_confirmation = False
    promise_read(reading(lab, source))


def test_a_calculated_value_stops_no_device(lab):
    source = publisher(lab)
    source.signals[1, "FQMEAN"] = "CALC", 60
    promise_read(reading(lab, source), witness=2)


def test_an_announced_edit_of_an_sttp_device_is_not_misread_without_a_remark(lab):
    source = publisher(lab)
    site = reading(lab, source)
    archived_second(site, 2)
    source.metadata_s = 8
    source.become(replace(chain(3), meters={1: [2], 2: [3, 1], 3: [2]}, plants={1: 1.03}))
    start, true = next_second(), source.signals[2, "PM3"][1]

    def misread():
        rows = rows_of(site.query("export", start, start + 5, "--stations", 2, "--format", "signals"))
        return sum(row["signal"] == "I1" and not row["quality"] and abs(float(row["value"]) / true - 1) > 0.1
                   for row in rows)

    time.sleep(11)
    promise(not (count := soon(misread, 10)), f"{count} frames give the other line's current")
