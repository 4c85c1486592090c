"""Open bugs in reading an STTP publisher."""

import time

from circuit import chain
from harness import wait_for
from lab import let_pass, next_second, promise, rows_of, soon
from sttp_source import Source, element, guid


def publisher(lab, **options):
    source = Source(chain(3), **options)
    lab.enter_context(source.listener)
    return source


def reading(lab, source, **more):
    site = lab.wired(addresses={station: source.address(station) for station in (1, 2)}, **more)
    site.start(*site.nodes)
    site.wait_ready()
    return site


def archived_second(site, station):
    return wait_for(lambda: not site.lacking(station, *(span := let_pass(1))) > 0 and span, "its frames")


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


def test_a_drain_waits_for_the_successors_first_frame(lab):
    source = publisher(lab)
    site = reading(lab, source, paths=1)
    archived_second(site, 1)
    source.metadata_s, start = 4, next_second()
    for reader in [one for one in site.role("concentrator") if site.report(one)["stations"]][:2]:
        site.run("drain", reader)
    time.sleep(6)
    lost = site.lacking(1, start, archived_second(site, 1)[1])
    promise(lost <= 2, f"{lost} frames are lost")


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
