"""A concentrator that is cut off or down costs its plain devices no frame that could have been kept."""

import re
import time

import pytest
from asking import running
from circuit import chain, iso
from harness import basis_of, end as end_process, meridian, read_rows, wait_for, write_rows
from lab import edit_rows, is_whole, let_pass, next_second, promise, rows_of, soon, time_of
from shelves import saved_span
from devices.test_devices import CONFIGURATION_CHANGING, always, announce_a_change, never, promise_archived
from devices.test_publishers import archived_second, publisher, reading
from devices.test_readers import edit_station


def test_a_device_with_one_path_loses_no_frame_while_its_concentrators_are_cut_off(lab):
    site = running(lab, paths=1)
    saved_span(site)
    start = next_second()
    site.cut(site.role("concentrator"), site.role("store", "estimator", "gateway"))
    end = let_pass(12)[1]
    lab.heal()
    saved_span(site)
    promise(soon(lambda: not site.lacking(1, start, end), 8), f"{site.lacking(1, start, end)} are lost")


def test_a_concentrator_without_estimators_lets_go_of_a_device_that_leaves_other_clients_waiting(lab):
    site = lab.wired(paths=1)
    meter, serve = site.meters[1], site.meters[1]._serve

    def serve_one_at_a_time(ready, number):
        """The kernel still accepts the others' connections."""
        return time.sleep(0.005) if ready is meter._socket and meter._clients else serve(ready, number)

    meter._serve = serve_one_at_a_time
    names = site.begin().role("concentrator")
    reader = wait_for(lambda: next((one for one in names if site.report(one)["stations"]), None), "a reader")
    site.cut([reader], site.role("estimator"))
    promise(soon(lambda: any(site.says("stations", one) for one in names if one != reader), 40),
            "no stand-in gets the device")


def make_give_way(site, reader):
    def gives_way():
        site.meters[1].hangs_up = True
        time.sleep(0.5)
        return "only its newest client, and is left" in (site.logs / f"{reader}.log").read_text()

    wait_for(gives_way, "the stand-in to give way")


def stand_in_that_has_given_way(lab, serves_newest):
    """The device takes one client. A few quick hang-ups make its reader guess that it serves its newest."""
    site = lab.wired(paths=1)
    meter = site.meters[1]
    meter.clients_max, meter.serves_newest = 1, serves_newest
    site.begin().kill("concentrator-1", "concentrator-3")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the stand-in")
    make_give_way(site, "concentrator-2")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "it to read again")
    site.start("concentrator-3")
    return site


def test_a_device_that_has_hung_up_a_few_times_fails_over_from_a_stand_in_without_estimators(lab):
    site = stand_in_that_has_given_way(lab, serves_newest=False)
    site.cut(["concentrator-2"], site.role("estimator"))
    promise(soon(lambda: site.says("stations", "concentrator-3"), 40), "no other stand-in gets the device")


def test_a_stand_in_that_is_cut_off_goes_on_reading_though_it_has_given_way(lab):
    site = stand_in_that_has_given_way(lab, serves_newest=True)
    site.cut(site.role("concentrator"), site.role("store", "estimator", "gateway"))
    span = let_pass(12)
    lab.heal()
    promise(soon(lambda: not site.lacking(1, *span), 30), "nobody read the device")


def strand_frames(lab, **options):
    site = running(lab, paths=1, **options)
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


@pytest.mark.parametrize("returns", [True, False])
def test_a_removal_waits_for_a_concentrator_that_dies_while_its_frames_drain(lab, returns):
    site = running(lab, paths=1)
    wait_for(lambda: not any(site.report(f"concentrator-{n}")["stations"] for n in (2, 3)),
             "the first alone to read the device")
    site.cut(["concentrator-1"], site.role("store"))
    span, before, said = let_pass(1), basis_of(site.feed.next(is_whole)), site.logs / "removal.txt"
    removal = site.spawn("roster remove", "concentrator-1", output=said)
    site.feed.next(lambda one: is_whole(one) and basis_of(one) != before)
    time.sleep(2)
    assert removal.poll() is None and site.lacking(1, *span)
    site.kill("concentrator-1")
    lab.heal()
    if returns:
        time.sleep(2)
        site.launch("concentrator-1")
    assert removal.wait(120) == 0
    if not returns:
        promise("roster salvage" in said.read_text(), "it was removed with no word of its frames")
        site.run("roster salvage", "concentrator-1", site.data_folder("concentrator-1"))
    promise(soon(lambda: not site.lacking(1, *span), 8), "its waiting frames never reach the archive")


def test_a_restart_waits_for_frames_in_memory_though_their_concentrator_pauses(lab):
    site = lab.wired(pushing=[1])
    del site.meters[1].push_to[1:]
    site.begin().cut(["concentrator-1"], site.role("store"))
    lab.hang_disks(site.running["concentrator-1"])
    wait_for(lambda: site.says("releasing", "concentrator-1"), "frames that are only in its memory")
    span = let_pass(1)
    restart = site.spawn("restart", "concentrator-1", "--pause", 0)
    wait_for(lambda: site.node("concentrator-1").get("draining"), "the drain")
    site.pause("concentrator-1")
    time.sleep(4)
    site.resume("concentrator-1")
    time.sleep(3)
    assert site.lacking(1, *span)
    lab.heal()
    promise(soon(lambda: not site.lacking(1, *span), 30), "the frames in its memory are lost")
    restart.kill()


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


def test_a_salvage_tells_of_the_frames_that_the_stores_refuse_as_too_old(lab):
    site, span, disk = strand_frames(lab, rate=60)  # Retention goes by 512 timestamps at a time.
    later = wait_for(lambda: not site.lacking(1, *(second := let_pass(1))) and second, "a stand-in")
    site.run("retention", 5)
    wait_for(lambda: not rows_of(site.query("export", *later)), "the deletion")
    done = site.run("roster salvage", "concentrator-1", disk, check=False)
    assert site.lacking(1, *span)
    told = re.search(r"keep the folder.* (\d+) frames that are too old", done.stderr)
    promise(done.returncode == 1 and told, "it reports success for frames that the stores refused")
    assert int(told[1]) >= 3 * site.rate and "saved 0 frames" in done.stdout
    site.run("hold", "salvage", "--from", iso(span[0] - 180), "--to", iso(later[1]))
    assert f"saved {told[1]} frames" in site.run("roster salvage", "concentrator-1", disk).stdout
    promise(soon(lambda: not site.lacking(1, *span), 8), "its waiting frames never reach the archive")


def has_all_frames(site, start, end, station=1):
    """Even if they can't be decoded."""
    rows = rows_of(site.query("export", start, end, "--stations", station, "--format", "frames"))
    return {round(time_of(row) * site.rate) for row in rows} >= set(range(start * site.rate, end * site.rate))


def await_only_reader(site, reader):
    wait_for(lambda: [name for name in site.role("concentrator")
                      if 1 in site.report(name)["station_ids"]] == [reader], "one reader")


def hold_frames(meter):
    """It is edited, and doesn't describe itself. Gives a span whose frames its reader then holds."""
    meter.describes, meter.analogs = never, [(5, 1)]
    span = let_pass(1)
    time.sleep(1)
    return span


@pytest.mark.parametrize("case", ["a stand-in is killed", "a stand-in hangs", "the station is moved"])
def test_held_frames_are_archived_though_their_concentrator_does_not_read_the_device_again(lab, case):
    site = running(lab, None, "--concentrators", 4, apart=[1], paths=1)
    meter, reader = site.meters[1], "concentrator-1" if "moved" in case else "concentrator-2"
    if "stand-in" in case:
        site.run("drain", "concentrator-1")
    await_only_reader(site, reader)
    meter.clients_max = 1
    if "hangs" in case:
        start = next_second() + 1
        span = start, start + 1
        time.sleep(0.8)
        site.pause(reader)
        site.running[reader].wait(20)
    else:
        span = hold_frames(meter)
        site.kill(reader)
        meter.describes = always
    if "stand-in" in case:
        site.run("drain", "concentrator-1", "--undo")
    else:
        others = " ".join(name for name in site.role("concentrator") if name != reader)
        site.stage("moved", edit_station(1, lambda row: {"concentrators": others}))
        site.change_model("model activate", "moved")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "another reader")
    time.sleep(3)
    assert has_all_frames(site, *span) == ("hangs" not in case)
    site.start(reader)
    promise(soon(lambda: has_all_frames(site, *span), 40), "they stay on its disk")


MODELS_KEPT_S = 30  # A node has a replaced model at hand for so long.
OTHERS = {"concentrators": "concentrator-2 concentrator-3 concentrator-4"}


@pytest.mark.parametrize("swaps", [0, 13])
def test_held_frames_go_by_their_own_model_though_a_shared_stream_has_changed_meanwhile(lab, swaps):
    def remove_one_and_move_one(folder):
        edit_station(3, lambda row: OTHERS)(folder)
        for table in folder / "stations.csv", folder / "channels.csv":
            write_rows(table, [row for row in read_rows(table) if row["station"] != "2"])

    site = running(lab, chain(4), "--concentrators", 4, paths=1)
    meter = site.meters[1]
    meter.forge = lambda station, readings: readings | {"V": 1 + station / 1000}
    await_only_reader(site, "concentrator-1")
    meter.describes = never
    announce_a_change(meter, 1)
    span = let_pass(1)
    time.sleep(1)
    site.kill("concentrator-1")
    meter.describes = always
    site.stage("fewer", remove_one_and_move_one)
    site.change_model("model activate", "fewer")
    back_at = time.time() + MODELS_KEPT_S + 3
    site.stage("swapped", lambda folder: edit_rows(folder / "stations.csv", lambda row: {
        "address": f"{row['address']}&pmu={5 - int(row['station'])}"} if row["station"] != "3" else {}))
    for swap in range(swaps):
        site.change_model("model activate", "fewer" if swap % 2 else "swapped")
    time.sleep(max(0, back_at - time.time()))
    assert all(has_all_frames(site, *span, station) for station in site.meters)
    site.start("concentrator-1")
    for station in site.meters:
        promise(soon(lambda: has_all_frames(site, *span, station), 25), f"station {station}'s are lost")
        rows = rows_of(site.query("export", *span, "--stations", station, "--channels", "V"))
        assert {round(float(row["magnitude"]) * 1000) for row in rows} == {1000 + station}


def test_frames_that_were_held_just_after_a_move_outlast_a_long_absence(lab):
    site = lab.wired(None, "--concentrators", 4, pushing=[1], paths=1)
    meter = site.meters[1]
    del meter.push_to[1:]
    site.begin()
    await_only_reader(site, "concentrator-1")
    site.stage("moved", edit_station(1, lambda row: OTHERS))  # With one path, that is a whole list.
    meter.describes = never
    announce_a_change(meter, 1)
    site.change_model("model activate", "moved")
    span = let_pass(1)
    time.sleep(1)
    site.kill("concentrator-1")
    time.sleep(MODELS_KEPT_S)
    assert has_all_frames(site, *span)
    site.start("concentrator-1")
    promise(soon(lambda: has_all_frames(site, *span), 25), "the frames that only it got are lost")


@pytest.mark.parametrize("pushes", [True, False])
def test_a_removal_waits_for_the_frames_that_a_concentrator_holds(lab, pushes):
    wiring = {"pushing": [1]} if pushes else {"apart": [1], "paths": 1}
    site = lab.wired(None, "--concentrators", 4, **wiring)
    meter = site.meters[1]
    del meter.push_to[1:]
    site.begin()
    await_only_reader(site, "concentrator-1")
    span = hold_frames(meter)
    removal = site.spawn("roster remove", "concentrator-1")
    soon(lambda: removal.poll() is not None, 15)
    meter.describes = always
    assert removal.wait(120) == 0
    promise(soon(lambda: has_all_frames(site, *span), 8), "the frames that it held are lost")


@pytest.mark.parametrize("metadata_s", [10, 46])
def test_a_removal_loses_no_frame_of_a_publisher_that_is_slow_to_take_a_successor(lab, metadata_s):
    source = publisher(lab)
    site = reading(lab, source, "--concentrators", 4, paths=1)
    archived_second(site, 1)
    await_only_reader(site, "concentrator-1")
    source.metadata_s, start = metadata_s, next_second()
    site.run("roster remove", "concentrator-1")
    end = archived_second(site, 1)[1]
    promise(soon(lambda: not site.lacking(1, start, end), 5), "nobody read the publisher for a while")


def test_a_stand_in_that_hears_no_estimators_dials_again_after_it_has_given_way(lab):
    site = running(lab, apart=[1], paths=1)
    await_only_reader(site, "concentrator-1")
    site.kill("concentrator-1", "concentrator-3")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the stand-in")
    site.kill(*site.role("estimator"))
    time.sleep(3)  # Their last wishes lapse.
    make_give_way(site, "concentrator-2")
    promise(soon(lambda: not site.lacking(1, *let_pass(1)), 45), "it has left the device to nobody")


def test_a_device_that_takes_one_client_loses_no_frame_while_its_concentrators_are_cut_off(lab):
    site = lab.wired(paths=1)
    site.meters[1].clients_max = 1
    saved_span(site.begin())
    start = next_second()
    site.cut(site.role("concentrator"), site.role("store", "estimator", "gateway"))

    def unread():
        sent = [number for number in site.meters[1].delivered if number >= start * site.rate]
        return sent and sent[-1] + 1 - sent[0] - len(sent)

    promise(not (count := soon(unread, 40)), f"nobody has read {count} frames")


def test_the_removal_of_a_concentrator_that_is_down_loses_no_held_frame(lab):
    site = lab.wired(paths=1).begin()
    wait_for(lambda: not any(site.says("stations", f"concentrator-{n}") for n in (2, 3)), "one reader")
    meter, disk = site.meters[1], site.data_folder("concentrator-1")
    meter.clients_max, meter.describes = 1, never
    time.sleep(0.5)
    meter.statuses[1] = CONFIGURATION_CHANGING
    span = let_pass(2)
    end_process(site.running["concentrator-1"])
    meter.statuses[1], meter.describes = 0, always
    site.run("roster remove", "concentrator-1")
    site.run("roster salvage", "concentrator-1", disk, check=False)
    archived_second(site, 1)
    promise_archived(site, 1, *span, patience_s=2)
