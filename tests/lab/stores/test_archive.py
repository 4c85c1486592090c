"""Fixed bugs of the stores and of history, on real programs."""

import json
import os
import time
from dataclasses import replace

import pytest
from circuit import LINE, chain, iso
from harness import wait_for
from http_client import Api
from lab import (Site, edit_rows, estimates, fake_time, following, let_pass, next_second, promise,
                 rows_of, time_of)
from meter import KilovoltMeter
from shelves import RATE, WINDOW, blocks, sealed_window, start_archive


def site_that_minds_permissions(lab):
    site = lab.wired(apart=[1])
    if os.geteuid() == 0:
        site.wrapper = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    start_archive(site)
    return site


def test_frames_that_went_with_three_disks_are_known_to_be_lost(lab):
    site = lab.wired(rate=RATE)
    # A store that takes 20 ms gets a stand-in, whose part of a block would stay.
    holders, stand_ins = ["store-2", "store-3", "store-4"], ["store-1", "store-5"]
    site.cut(site.role("concentrator"), stand_ins)
    start_archive(site)
    window, span = sealed_window(site)
    lab.heal()
    assert list(blocks(site, window, 1)) == holders
    site.wipe(*holders)
    site.start(*holders)
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    assert site.query("export", *span).returncode == 3
    assert "three disks were empty or old at once" in site.run("doctor", check=False).stdout


def test_published_estimates_outlive_a_restart_while_stores_are_down(lab):
    site = lab.wired().begin()
    stores = site.role("store")
    site.kill(*stores)
    published = estimates(following(site.feed, 2))
    assert published
    for estimator in site.role("estimator"):
        site.running[estimator].terminate()
        site.running[estimator].wait()
        site.start(estimator)
    site.start(*stores)
    site.wait_ready()
    span = time_of(published[0]) - 0.01, time_of(published[-1]) + 0.01

    def lost():
        return {one["digest"] for one in published} - {one["digest"] for one in site.history(*span)}

    wait_for(lambda: not lost(), "history to have every published estimate")


def old_windows(site):
    """Has station 1 send a frame for each of more past windows than a store keeps open. Returns them."""
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the device to be read")
    now = int(time.time() * site.rate) // WINDOW
    windows = range(now - 50, now - 10)
    site.meters[1].extra = [site.meters[1].measure(window * WINDOW) for window in windows]
    wait_for(lambda: all("store-3" in blocks(site, window, 1) for window in windows), "them to be sealed")
    return windows


def test_one_unreadable_segment_keeps_no_other_store_from_catching_up(lab):
    site = site_that_minds_permissions(lab)
    windows = old_windows(site)
    for file in blocks(site, windows[0], 1)["store-3"]:
        file.chmod(0)
    site.query("export", windows[1] * WINDOW / site.rate, time.time())  # So that the store closes that file.
    site.wipe("store-2")
    site.start("store-2")
    wait_for(lambda: site.says("caught_up", "store-2"), "store-2 to catch up")


def test_a_store_starts_though_a_log_file_cannot_be_opened(lab):
    site = site_that_minds_permissions(lab)
    let_pass(1)
    site.kill("store-3")
    max(site.data_folder("store-3").glob("*.log")).chmod(0)
    site.launch("store-3")
    wait_for(lambda: site.says("caught_up", "store-3"), "store-3 to be at work")


def test_a_hold_that_no_node_can_read_still_keeps_its_span(lab):
    site = site_that_minds_permissions(lab)
    site.start(*site.role("estimator"))
    nodes = list(site.running)

    def changes():
        return {file for node in nodes for file in site.data_folder(node).glob("change-*")}

    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the device to be read")
    site.run("retention", 5)
    earlier, start = {file.name for file in changes()}, int(time.time()) + 1
    site.run("hold", "kept", "--from", iso(start), "--to", iso(start + 1))
    wait_for(lambda: not site.lacking(1, start, start + 1), "the span to be saved")
    site.kill(*nodes)
    files = [file for file in changes() if file.name not in earlier]
    for file in files:
        file.chmod(0)
        for bundled in site.folder.glob(f"**/changes/{file.name}"):
            bundled.unlink()  # As in a bundle from before the hold.
    site.launch(*nodes)
    time.sleep(30)
    told = site.run("doctor", check=False).stdout
    for file in files:
        file.chmod(0o640)
    wait_for(lambda: site.says("may_delete", *site.role("store")), "retention to go on")
    assert not site.lacking(1, start, start + 1)
    assert files[0].name in told


def test_files_that_cannot_be_read_are_not_written_anew(lab):
    site = lab.wired()
    files = [site.data_folder("store-1") / "intents"]
    files += [site.data_folder(one) / name
              for one in site.role("gateway") for name in ("incidents", "logbook")]
    for file in files:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.symlink_to(file.name)  # It can be replaced, but not opened.
    site.begin().run("retention", 3600)
    site.kill(*site.role("store"))
    site.meters[1].silent = True
    time.sleep(15)
    assert [file for file in files if not file.is_symlink()] == []


def test_a_trend_shows_no_forgery(lab):
    site = lab.simulated("--signed-share", 1).begin()
    (site.logs / "forge.toml").write_text(
        '[[event]]\nwhat = "bad-signatures"\nstations = [1]\ngenuine_follows = false\n')
    site.run("disturb", site.logs / "forge.toml")
    site.feed.next(lambda one: any("signature" in entry["reason"] for entry in one["measurements"]))
    done = site.query("trend", *site.let_be_saved(1, 2), "--stations", "1,2", "--points", 1, "--unverified")
    assert {row["station"] for row in rows_of(done) if row["mean"]} == {"2"}


def test_completeness_has_nothing_due_from_a_removed_station(lab):
    site = lab.wired().begin()
    start = next_second()
    removed = time_of(site.change_model("station remove", 2))
    end = let_pass(2)[1]
    kept, gone = rows_of(site.query("completeness", start, end, "--stations", "1,2"))
    assert int(kept["due"]) == (end - start) * site.rate
    assert int(gone["due"]) == round((removed - start) * site.rate)


def test_a_site_that_has_filled_up_takes_another_store(lab):
    site = lab.simulated(rate=RATE, disk_cap_mb=3)
    stores = start_archive(site)
    site.start(*site.role("estimator"))
    site.simulate()

    def is_stuck():
        """Stores are full in passing long before this, as sealing makes room again and again."""
        reports = [node["detail"] for node in site.status()["nodes"] if node["name"] in stores]
        return (sum(one.get("problem") == "the disk is full" for one in reports) >= 3
                and all(one.get("repair_done") is False for one in reports))

    wait_for(is_stuck, "them to fill, and repair to stop")
    site.run("roster add", "store")
    site.launch("store-6")
    wait_for(lambda: site.says("caught_up", "store-6"), "the newcomer to catch up")


def test_replay_confirms_estimates_after_the_model_error_has_changed(lab):
    site = lab.simulated().begin()
    span = let_pass(1)

    def confirmed():
        rows = rows_of(site.query("replay", *span))
        return {(row["time"], row["version"]) for row in rows if row["outcome"] == "confirmed"}

    before = wait_for(confirmed, "an estimate to be confirmed")
    site.set("model_error", 0.1)
    assert before <= confirmed()


def test_replay_confirms_estimates_that_waited_through_a_change_of_model_error(lab):
    site = lab.simulated().begin()
    stores, estimators = site.role("store"), site.role("estimator")
    site.kill(*stores)
    span = let_pass(1)
    for name in estimators:
        site.running[name].terminate()
        site.running[name].wait()
    site.set("model_error", 0.1)
    site.start(*estimators, *stores)
    wait_for(lambda: site.query("replay", *span, "--model-error", 0.02).returncode == 0, "their saving", 30)
    outcomes = {row["outcome"] for row in rows_of(site.query("replay", *span))}
    promise(outcomes == {"confirmed"}, f"replay says {outcomes}")


def test_nothing_is_due_from_before_the_site_existed(lab):
    site = lab.wired().begin()
    _, end = let_pass(1)
    due = Api(site).get("completeness", **{"from": iso(end - 3600), "to": iso(end)})["stations"][0]["due"]
    promise(due < 600 * site.rate, f"{due} frames are due from a site that has just been made")


def test_completeness_shows_a_silent_station_though_inits_clock_was_ahead(lab, monkeypatch):
    with monkeypatch.context() as patch:
        for name, value in (fake_time() | {"FAKETIME": "+8h"}).items():
            patch.setenv(name, value)
        site = lab.wired(apart=[1])
    site.meters[1].silent = True
    site.launch(*site.nodes)
    wait_for(lambda: not site.lacking(2, *let_pass(1)), "the other stations' frames")
    [row] = rows_of(site.query("completeness", *let_pass(1), "--stations", 1))
    promise(int(row["due"]) == site.rate, f"{row['due']} of its frames are due")
    _, end = let_pass(1)
    [row] = rows_of(site.query("completeness", end - 3600, end, "--stations", 1))
    assert 2 * site.rate <= int(row["due"]) < 600 * site.rate


def test_no_frame_of_the_future_is_due(lab):
    site = lab.wired().begin()
    start, end = let_pass(1)
    row = Api(site).get("completeness", **{"from": iso(start), "to": iso(end + 3600)})["stations"][0]
    promise(site.rate <= row["due"] <= (time.time() - start) * site.rate, f"{row['due']} frames are due")


def test_frames_are_due_at_a_gateway_whose_clock_is_behind(lab):
    site = lab.wired()
    site.give_clocks("gateway-1")(-600)
    site.begin()
    start, end = let_pass(1)
    api = Api(site, "gateway-1")
    wait_for(lambda: api.get("completeness", **{"from": iso(start), "to": iso(end)})["stations"][0]["due"]
             == site.rate, "a second's frames to be due")


@pytest.mark.parametrize("ahead_s", [-600, 600])
def test_completeness_goes_by_the_stores_time_on_a_machine_with_a_wrong_clock(lab, monkeypatch, ahead_s):
    site = lab.wired().begin()
    site.give_clocks("user")(ahead_s)
    start, end = let_pass(1)
    for name, value in site.environments["user"].items():
        monkeypatch.setenv(name, value)
    row = rows_of(site.query("completeness", start, end + 3600))[0]
    assert site.rate <= int(row["due"]) <= (time.time() + 1 - start) * site.rate


def test_a_trend_goes_by_the_stores_time_on_a_machine_with_a_wrong_clock(lab, monkeypatch):
    site = lab.wired().begin()
    site.give_clocks("user")(600)
    start, end = let_pass(1)
    for name, value in site.environments["user"].items():
        monkeypatch.setenv(name, value)
    missing = [int(row["missing"]) for row in rows_of(site.query("trend", start, end + 3600, "--points", 1))]
    assert max(missing) <= (time.time() + 1 - start) * site.rate


def test_backfill_from_before_the_site_existed_is_due(lab):
    site = lab.wired(apart=[1])
    start_archive(site)
    first = old_windows(site)[0] * WINDOW
    start, end = first // site.rate - 100, let_pass(1)[1]
    [row] = rows_of(site.query("completeness", start, end, "--stations", 1))
    assert int(row["due"]) == end * site.rate - first


@pytest.mark.parametrize("calls", ["rename,renameat,renameat2", "unlink,unlinkat"])
def test_a_store_that_stands_still_as_it_deletes_respects_a_hold(lab, calls):
    site = lab.wired(rate=RATE, retention_s=5)
    stores = start_archive(site)
    site.launch(*site.role("estimator"))
    window = int(time.time() * RATE) // WINDOW + 1
    files = [site.data_folder(store) / f"{window:012}-00000001.segment" for store in stores]
    # Only a rename is traced by the name that it starts from, so sealing isn't held up.
    paths = [f"-P{file}{end}" for file in files for end in ("", ".aside")]
    trace = lab.folder / "trace"
    trace.touch()  # It may be read before strace has opened it.
    tracer = lab.delay_calls(calls, 100, [site.running[store] for store in stores], f"-o{trace}", *paths)
    stalled = wait_for(lambda: [file for file in files if f'("{file}' in trace.read_text()], "a deletion", 40)
    start = window * WINDOW / RATE
    site.run("hold", "late", "--from", iso(start + 1), "--to", iso(start + 2))
    still_there = [file for file in files if file.exists()]
    if calls.startswith("unlink"):
        assert site.query("export", start + 1, start + 2).returncode == 3 or still_there
    else:
        assert set(stalled) <= set(still_there)
    tracer.kill()
    time.sleep(1)
    wait_for(lambda: not list(site.folder.rglob(f"{window:012}-*.aside")), "the stores to go on")
    assert [file for file in still_there if not file.exists()] == []


def test_frames_of_the_first_release_are_not_scaled_twice(lab):
    circuit = chain(3)
    meter = KilovoltMeter(circuit, [1, 2, 3], 10)
    lab.callback(meter.close)
    tables = circuit.write(lab.folder / "model", columns=lambda station: {"address": meter.address})
    ratios = {"1": 1000, "2": 1, "3": 1.01}  # Only station 1's stands for the scale.
    edit_rows(lab.folder / "model" / "channels.csv", lambda row: {"correction_ratio": ratios[row["station"]]})

    def errors(site, span):
        rows = rows_of(site.query("export", *span, "--channels", "V"))
        truths = {str(station): abs(circuit.readings(station)["V"]) for station in meter.stations}
        return {row["station"]: round(float(row["magnitude"]) / truths[row["station"]], 2) for row in rows}

    site = Site(lab, *tables)
    site.meters = {1: meter}
    start_archive(site)
    span = wait_for(lambda: errors(site, span := let_pass(1)) and span, "frames")
    site.kill(*site.running)
    site.set_format(1)  # So that the upgrade takes all earlier frames for the first release's.
    site.start(*site.nodes)
    wait_for(lambda: all(node["detail"]["site"]["current"] for node in site.status()["nodes"]), "links")
    site.run("upgrade")
    site.wait_ready()
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    assert errors(site, span) == {"1": 1, "2": 1, "3": 1.01}
    later = site.let_be_saved(1, 1)
    assert errors(site, later)["1"] == 1000, "later frames are read as the estimators read them"


def test_a_trend_keeps_the_sign_of_a_frequency(lab):
    site = lab.wired().begin()
    site.meters[1].claimed_hz[1] = -0.5

    def means():
        rows = rows_of(site.query("trend", *let_pass(1), "--stations", 1, "--points", 1))
        return [float(row["mean"]) for row in rows if row["quantity"] == "frequency" and row["mean"]]

    assert wait_for(lambda: [mean for mean in means() if abs(mean) < 1], "the new frequency") == [-0.5]


def test_a_buss_history_is_read_over_the_time_when_it_was_added(lab):
    site = lab.wired(grid := chain(3)).begin()
    wider = replace(grid, lines=grid.lines | {(2, 9): LINE}, loads=grid.loads | {9: 0.1})
    start = let_pass(1)[0]
    site.stage("wider", lambda model: (model / "grid.m").write_text(wider.case()))
    site.change_model("model activate", "wider")
    site.change_model("model rollback")
    end = let_pass(1)[1]

    def by_http():
        span = {"from": iso(start), "to": iso(end), "allow_incomplete": "true"}
        return map(json.loads, Api(site).open("estimates", buses="1,9", **span).readlines())

    for read in lambda: site.history(start, end, "--buses", "1,9"), by_http:
        wait_for(lambda: {len(one.get("buses", [])) for one in read()} == {1, 2}, "both models' estimates")
    assert "no bus 8" in site.query("history", start, end, "--buses", "1,8").stderr


def test_history_is_whole_after_two_estimators_are_restarted_in_a_long_cut(lab):
    site = lab.wired(apart=[2]).begin()
    site.meters[2].behind = 7  # So that each timestamp gets a second version.
    two, others = site.role("estimator")[:2], site.role("estimator")[2:]
    time.sleep(4)
    cut_at = next_second()
    site.cut([*two, "concentrator-1", "concentrator-2"], others)
    time.sleep(22)
    site.kill(*two)
    lab.heal()
    site.start(*two)
    time.sleep(8)
    done = site.query("history", cut_at - 2, cut_at + 4)
    promise(done.returncode == 0, done.stderr.splitlines()[-1])
