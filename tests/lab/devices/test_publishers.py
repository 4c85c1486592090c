"""Stations that are read from an STTP publisher."""

import time
from dataclasses import replace

import pytest
from circuit import chain, iso
from devices.test_devices import promise_archived
from devices.test_readers import remarks
from harness import meridian, wait_for
from lab import edit_rows, estimates, following, let_pass, next_second, promise, rows_of, soon
from sttp_client import Subscriber
from sttp_source import Source, element, guid
from test_sttp import start_stream


def publisher(lab, **options):
    source = Source(chain(3), **options)
    lab.enter_context(source.listener)
    return source


def reading(lab, source, *options, **more):
    site = lab.wired(None, *options, addresses={one: source.address(one) for one in (1, 2)}, **more)
    site.start(*site.nodes)
    site.wait_ready()
    return site


def archived_second(site, station):
    return wait_for(lambda: not site.lacking(station, *(span := let_pass(1))) > 0 and span, "its frames")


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


@pytest.mark.parametrize("notice_s", [None, 15])
def test_a_new_model_loses_no_frame_to_a_slow_publisher(lab, notice_s):
    """At once, it changes the reader. With notice, it changes the publisher."""
    source = publisher(lab)
    site = reading(lab, source, "--concentrators", 6, paths=1)
    archived_second(site, 1)
    source = publisher(lab) if notice_s else source
    source.metadata_s = 10
    edit = {"address": source.address(1), "concentrators": "concentrator-4 concentrator-5 concentrator-6"}
    site.stage("moved", lambda model: edit_rows(model / "stations.csv", lambda row: {
        "1": edit, "2": edit | {"address": source.address(2)}}.get(row["station"], {})))
    start = next_second()
    site.run("model activate", "moved", "--at", iso(start + notice_s) if notice_s else "now")
    time.sleep(17)
    promise_archived(site, 1, start, archived_second(site, 1)[1])


def test_a_model_that_comes_and_goes_at_once_loses_no_frame_of_another_publisher(lab):
    first, second = publisher(lab), publisher(lab)
    site = reading(lab, first, paths=1)
    start = archived_second(site, 1)[1]
    first.metadata_s = second.metadata_s = 6
    site.stage("moved", lambda model: edit_rows(model / "stations.csv", lambda row: {
        str(one): {"address": second.address(one)} for one in (1, 2)}.get(row["station"], {})))
    site.run("model activate", "moved", "--at", "now")
    time.sleep(10)
    promise_archived(site, 1, start, start := archived_second(site, 1)[1], patience_s=20)
    site.run("model rollback")
    time.sleep(7)
    promise_archived(site, 1, start, archived_second(site, 1)[1], patience_s=20)


def test_comtrade_gives_an_sttp_station_of_a_50_hz_grid_that_frequency(lab):
    source = publisher(lab)
    source.signals[1, "FQ"] = "FREQ", 50
    site = lab.wired(addresses={1: source.address(1)})
    meridian("import", lab.folder / "model/grid.m", "--hz", 50, "--out", site.folder / "grid.m")
    site.start(*site.nodes)
    site.wait_ready()
    span = *archived_second(site, 1), "--stations", 1
    site.query("export", *span, "--format", "comtrade", "--out", site.logs)
    assert (site.logs / "station-1.cfg").read_text().splitlines()[-9] == "50"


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


def test_a_publisher_that_states_no_rate_is_probed_and_read(lab):
    source = publisher(lab, rate=20)
    source.stated_rate = None
    assert "device=s1,20\n" in meridian("probe", source.address(1), "--seconds", 1).stdout
    source = publisher(lab)
    source.stated_rate = None
    archived_second(reading(lab, source), 1)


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


def test_an_edited_sttp_device_is_not_misread_live_and_all_go_on_afterwards(lab):
    source = publisher(lab)
    source.become(replace(chain(3), plants={1: 1.03}))
    site = reading(lab, source)
    archived_second(site, 2)
    subscriber = Subscriber(start_stream(site, "--protocol", "sttp", "--stations", "1,2", "--port", 0,
                                         "--wait-ms", 1000)[1])
    subscriber.subscribe("FILTER ActiveMeasurements WHERE True")
    source.metadata_s = 4
    source.become(replace(source.circuit, meters={1: [2], 2: [3, 1], 3: [2]}))
    start, true, values = 60 * next_second(), source.signals[2, "PM3"][1], {}
    while not any(slot > start and tag == "STATION_2-I1:MAG" for slot, tag in values):
        values |= subscriber.read(1)
        assert time.time() < start / 60 + 40, "the station doesn't come back"
    assert not {slot - start: value for (slot, tag), (value, _) in values.items()
                if tag == "STATION_2-I1:MAG" and value != pytest.approx(true, rel=0.1)}
    assert any(start < slot for slot, tag in values if tag == "STATION_1:FREQ")


def remarks_but_on_fragments(rows):
    return {row["quality"] for row in rows if (row["kind"], row["quality"]) != ("analog", "fragment")}


def signals_of(site, span):
    return rows_of(site.query("export", *span, "--stations", 1, "--format", "signals"))


def test_a_signal_that_is_seconds_late_joins_its_frame_in_the_archive(lab):
    source = publisher(lab)
    source.signals[1, "AV1"], source.lags[1, "AV1"] = ("ALOG", 5), 25
    site = reading(lab, source, paths=1)
    archived_second(site, 1)
    time.sleep(4)
    span = archived_second(site, 1)

    def are_whole():
        rows = signals_of(site, span)
        analogs = sum(row["kind"] == "analog" and float(row["value"] or 0) == 5 for row in rows)
        return analogs == site.rate and not any("conflict" in row["quality"] for row in rows)

    promise(soon(are_whole, 15), {row["quality"] for row in signals_of(site, span)})


def test_a_frame_without_its_status_word_is_not_good(lab):
    source = publisher(lab)
    source.signals[1, "SF"] = "FLAG", float("nan")
    site = reading(lab, source)
    rows = signals_of(site, archived_second(site, 1))
    promise(all("device error" in row["quality"] for row in rows), {row["quality"] for row in rows})


@pytest.mark.parametrize("fault", ["redial", "restart"])
def test_a_new_connection_puts_no_frame_in_conflict_with_its_lagging_signal(lab, fault):
    source = publisher(lab)
    source.signals[1, "AV1"], source.lags[1, "AV1"] = ("ALOG", 5), 70
    site = reading(lab, source)
    archived_second(site, 1)
    span = let_pass(1)
    if fault == "redial":
        source.hang_up()
    else:
        site.kill(*site.role("concentrator"))
        site.start(*site.role("concentrator"))
    time.sleep(8)
    archived_second(site, 1)
    rows = signals_of(site, span)
    assert remarks_but_on_fragments(rows) == {""}
    assert fault == "restart" or not any(row["quality"] for row in rows)
    assert fault == "restart" or {float(row["value"] or 0) for row in rows if row["kind"] == "analog"} == {5}


@pytest.mark.parametrize("sent_twice", [None, "FQ", "PM1"])
def test_a_stray_value_spoils_no_frame(lab, sent_twice):
    source = publisher(lab)
    if sent_twice:
        source.sent_twice = {(1, sent_twice)}
    else:
        source.signals[1, "AV1"], source.strides[1, "AV1"], source.lags[1, "AV1"] = ("ALOG", 5), 5, -0.07
    site = reading(lab, source)
    archived_second(site, 1)
    watch = site.watch("--corrections")
    watch.next()
    span = archived_second(site, 1)
    reasons = {one["reason"] for record in estimates(following(watch, 2)) for one in record["measurements"]}
    assert not reasons & {"copies differ", "stamp off the frame grid"}
    assert remarks_but_on_fragments(signals_of(site, span)) == {""}


def test_a_failed_refresh_of_the_metadata_loses_no_frame_and_is_tried_again(lab):
    source = publisher(lab)
    site = reading(lab, source)
    archived_second(site, 1)
    source.refuses_metadata = True
    source.become(source.circuit)
    promise_archived(site, 1, *let_pass(2), patience_s=10)
    source.circuit = replace(source.circuit, meters={1: [], 2: [1, 3], 3: [2]})
    source.refuses_metadata = False
    wait_for(lambda: all(row["signal"] != "I2" for row in signals_of(site, archived_second(site, 1))),
             "the new metadata")


@pytest.mark.parametrize("is_edited", [True, False])
def test_frames_that_jump_after_a_notice_are_good_only_once_the_metadata_bears_them_out(lab, is_edited):
    source = publisher(lab)
    site = reading(lab, source)
    archived_second(site, 2)
    source.metadata_s = 8
    source.become(replace(chain(3), meters={1: [2], 2: [3, 1] if is_edited else [1, 3], 3: [2]},
                          plants={1: 1.03}))
    span = let_pass(1)
    promise_archived(site, 2, *span)
    if is_edited:
        site.kill(*site.role("concentrator"))
    expected = {"unknown configuration" if is_edited else ""}
    promise(soon(lambda: set(remarks(site, 2, span)) == expected, 20), remarks(site, 2, span))


def test_metadata_that_only_a_new_connection_gets_is_fetched_beside_the_subscription(lab):
    source = publisher(lab)
    source.refuses_refreshes = True
    site = reading(lab, source)
    site.kill("concentrator-3")
    archived_second(site, 1)
    source.become(replace(chain(3), plants={1: 1.03}))
    span = let_pass(4)
    promise_archived(site, 2, *span, patience_s=10)
    promise(soon(lambda: set(remarks(site, 2, span)) == {""}, 15), remarks(site, 2, span))


def test_guesses_leave_room_for_the_frames_that_bear_them_out(lab):
    source = publisher(lab)
    source.signals[1, "AV1"], source.lags[1, "AV1"] = ("ALOG", 5), 25
    site = reading(lab, source)
    site.kill("concentrator-2", "concentrator-3")  # Each reader has versions of its own.
    archived_second(site, 1)
    source.metadata_s = 8
    source.become(replace(chain(3), plants={1: 1.03}))
    span = let_pass(1)

    def analogs():
        return [(float(row["value"] or 0), row["quality"])
                for row in signals_of(site, span) if row["kind"] == "analog"]

    promise(soon(lambda: analogs() == [(5, "")] * site.rate, 20), analogs())


def test_the_time_quality_in_a_publishers_quality_flags_is_heeded(lab):
    source = publisher(lab)
    source.signals[1, "QF"] = "QUAL", 0x0F << 24  # As openPDC tells of a clock that has failed.
    site = reading(lab, source)
    promise(not soon(lambda: "" in [row["quality"] for row in signals_of(site, let_pass(1))], 30),
            "the frames of a failed clock are exported as good")
