"""What must outlast a change of the model."""

import shutil
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest
from circuit import LINE, Circuit, behind_a_breaker, chain, edit_branches, is_misleading, iso, tripped
from harness import basis_of, read_rows, wait_for, write_rows
from http_client import Api, operator_token
from lab import bus_of, following, is_whole, let_pass, next_second, promise, rows_of
from lab import time_of


def recut(site):
    site.run("roster add-cell")
    site.start(*(node["name"] for node in site.status()["nodes"] if not node["up"]))
    site.change_model("model recut")


def remove_its_station(site):
    site.change_model("station remove", 101)


def list_it_from_its_other_end(site):
    site.stage("turned", lambda model: edit_branches(model / "grid.m", lambda rows: [
        ["102", "101", *row[2:]] if row[:2] == ["101", "102"] else row for row in rows]))
    site.change_model("model activate", "turned")


def copy_disks(site):
    def copy(file, to):
        with suppress(FileNotFoundError):  # A running estimator removes what the stores have taken.
            shutil.copy2(file, to)

    for name in site.role("estimator"):
        wait_for((site.data_folder(name) / "branches").exists, "a memory to copy")
        shutil.copytree(site.data_folder(name), site.logs / name, copy_function=copy)


def start_on_old_disks(site):
    names = site.role("estimator")
    site.kill(*names)
    for name in names:
        shutil.rmtree(site.data_folder(name))
        (site.logs / name).rename(site.data_folder(name))
    site.start(*names)


def bring_back_old_disks(site):
    start_on_old_disks(site)
    site.wait_ready()


@pytest.mark.parametrize("step",
                         [recut, remove_its_station, list_it_from_its_other_end, bring_back_old_disks])
def test_an_open_breaker_is_remembered(lab, step):
    grid = behind_a_breaker(24)
    site = lab.wired(grid, apart=[101]).begin()
    copy_disks(site)
    site.become(after := tripped(grid, (101, 102)))
    time.sleep(1)
    site.meters[101].silent = True

    def bus():
        return bus_of([one for one in following(site.feed, 2)
                       if is_whole(one) and len(one["buses"]) > 26][-1], 102)

    assert not is_misleading(bus(), after.voltage[102])
    step(site)
    promise(not is_misleading(last := bus(), after.voltage[102]),
            f"the bus behind it is at {abs(after.voltage[102]):.2f} pu, and is published as {last}")


def test_a_switch_stays_when_a_later_model_adds_a_second_circuit(lab):
    site = lab.wired(chain(4, meters={1: [2], 4: [3]})).begin()
    site.change_model("switch", 2, 3, "open")
    site.stage("doubled", lambda model: edit_branches(model / "grid.m", lambda rows: [
        [*row[:10], "1", *row[11:]] for row in [*rows, rows[1]]]))
    site.change_model("model activate", "doubled")
    promise(not Api(site).get("model")["branches"]["in_service"][1],
            "nobody released the line, and it is closed")


def station_tables(site, station, bus):
    address = site.meters[station].address if station in site.meters else ""
    write_rows(site.logs / "stations.csv", [{"station": station, "address": address}])
    write_rows(site.logs / "channels.csv", [{"station": station, "channel": "V", "kind": "V", "bus": bus}])
    return "--stations", site.logs / "stations.csv", "--channels", site.logs / "channels.csv"


def test_two_changes_that_both_say_saved_both_hold(lab):
    site = lab.wired(chain(8)).begin()
    for old in 2, 4, 6:
        adding = site.spawn("station add", *station_tables(site, 100 + old, old))
        removing = site.spawn("station remove", old)
        saved = adding.wait() == 0, removing.wait() == 0
        stations = Api(site).get("model", time=iso(time.time() + 60))["stations"]["id"]
        done = 100 + old in stations, old not in stations
        promise(done == saved == (True, True), f"the commands said {saved}, and the model has {done}")


def test_a_comtrade_record_has_a_channel_that_was_added_in_its_span(lab):
    site = lab.wired(chain(3, meters={1: [2], 2: [1]}))
    site.become(chain(3))
    site.begin().stage("wider", lambda model: write_rows(model / "channels.csv", [
        *(rows := read_rows(model / "channels.csv")), rows[-1] | {"channel": "I3", "to_bus": 3}]))
    start = next_second()
    site.change_model("model activate", "wider")
    span = start, site.let_be_saved(1, 2)[1], "--stations", 2
    assert "I3" in {row["channel"] for row in rows_of(site.query("export", *span))}
    site.query("export", *span, "--format", "comtrade", "--out", site.logs).check_returncode()
    promise(any("I3" in file.read_text() for file in site.logs.glob("*.cfg")), "only the CSV form has it")


def test_history_keeps_the_name_of_a_removed_concentrator(lab):
    site = lab.wired(chain(4), pushing=[2, 3])
    liar = lab.meter(chain(4), [2, 3], site.rate, push=True)
    liar.push_to = [site.meters[2].push_to.pop()]
    site.begin()
    liar.forge = lambda station, readings: readings | {"V": readings["V"] * 1.1}
    site.feed.next(lambda record: any("concentrator" in one for one in record["measurements"]))
    span = let_pass(1)

    def named():
        return {one["concentrator"] for record in site.history(*span) for one in record["measurements"]
                if "concentrator" in one}

    before = wait_for(named, "history")
    site.run("roster remove", min(before))
    promise(named() == before, f"the same estimates named {before}, and now {named()}")


def site_with_a_case(lab, edit):
    """A chain of four buses whose case has the branches that `edit` makes."""
    grid = chain(4, meters={1: [2], 2: [1], 3: [4], 4: [3]})
    (lab.folder / "case.m").write_text(grid.case())
    edit_branches(lab.folder / "case.m", edit)
    return lab.wired(grid, case=(lab.folder / "case.m").read_text()).begin()


def test_a_switch_does_not_move_to_another_circuit_when_its_own_is_dropped(lab):
    site = site_with_a_case(lab, lambda rows: [*rows, [*rows[1][:3], "0.05", *rows[1][4:]]])
    site.change_model("switch", 2, 3, "open", "--circuit", 1)
    site.stage("single", lambda model: edit_branches(model / "grid.m", lambda rows: [rows[0], *rows[2:]]))
    site.change_model("model activate", "single")
    promise(all(Api(site).get("model")["branches"]["in_service"]), "the circuit that was in service is open")


def test_a_tap_keeps_its_side_when_a_later_model_lists_the_transformer_from_its_other_end(lab):
    grid = Circuit({(1, 2): LINE, (2, 3): 0.05j}, {2: 20 + 5j, 3: 10 + 2j}, {1: 1.03}, {1: [2], 2: [1, 3]})
    site = lab.wired(grid, case=grid.case().replace("0.05 0 0 0 0 0 0 1", "0.05 0 0 0 0 1 0 1")).begin()
    before = bus_of(site.change_model("tap", 2, 3, "--ratio", 1.05), 3)["vm"]
    site.stage("turned", lambda model: edit_branches(model / "grid.m", lambda rows: [
        rows[0], ["3", "2", *rows[1][2:8], "1", *rows[1][9:]]]))
    after = bus_of(site.change_model("model activate", "turned"), 3)["vm"]
    promise(abs(after - before) < 0.01, f"the bus behind it goes from {before} to {after} pu")


def afresh(site, start, end, bus):
    site.query("replay", start, end, "--out", site.logs / "afresh").check_returncode()
    return [row for row in read_rows(site.logs / "afresh" / "states.csv") if row["bus"] == str(bus)]


def test_estimating_afresh_uses_no_frame_with_a_wrong_clock(lab):
    site = lab.wired(chain(4, meters={1: [], 4: [3]}), apart=[1])
    site.meters[1].clock_error_s = -30
    site.launch(*site.role("store", "estimator", "concentrator"))
    wait_for(lambda: "far from now" in site.run("export", "--from=-1m", "--to=now", check=False).stdout,
             "the remark")
    start, end = let_pass(1)
    valued = [row for row in afresh(site, start - 30, end - 30, 1) if row["vm"]]
    promise(not valued, f"frames that are 30 s off give {len(valued)} values, and nothing is named")


def test_estimating_afresh_remembers_an_open_breaker_through_a_change_of_model(lab):
    grid = behind_a_breaker()
    site = lab.wired(grid, apart=[101]).begin()
    start = next_second()
    site.become(after := tripped(grid, (101, 102)))
    time.sleep(1)
    site.meters[101].silent = True
    assert not is_misleading(bus_of(site.change_model("switch", 3, 4, "open"), 102), after.voltage[102])
    later, end = let_pass(1)
    for first in start, later:
        last = afresh(site, first, end, 102)[-1]
        promise(not is_misleading(last, after.voltage[102]), f"the bus is {last['status']}, and wrong")


def test_status_tells_of_estimates_that_a_change_came_too_late_for(lab):
    site = lab.wired().begin()
    old = site.change_model("switch", 2, 3, "open", "--at", iso(time.time() + 6))
    assert site.status()["late_models"] == []
    site.cut(site.role("estimator"), site.role("store", "gateway"))
    site.spawn("switch", 2, 3, "release")
    late = wait_for(lambda: site.status()["late_models"], "status to tell")
    assert old["model"].startswith(late[0]["model"])
    assert "A change of model is late" in site.run("status", check=False).stdout
    lab.heal()
    site.feed.next(lambda one: is_whole(one) and basis_of(one) != basis_of(old))
    assert site.status()["late_models"][0]["model"] == late[0]["model"]


def test_http_gives_the_model_of_an_estimate_that_lacked_many_changes(lab):
    site = lab.simulated("--cells", 2, "--concentrators", 2).begin()
    api = Api(site, token=operator_token(site))
    model = api.get("model")
    numbers, branches = model["buses"]["number"], model["branches"]

    transformers = [row for row, is_one in enumerate(branches["transformer"]) if is_one]

    def switch(count):
        """A tap beyond its range makes a new model."""
        row = transformers[count % len(transformers)]
        assert api.change(action="tap", bus=numbers[branches["from"][row]], tap=1.3 + count / 250,
                          to_bus=numbers[branches["to"][row]], circuit=branches["circuit"][row]).status == 200

    switch(0)
    old = site.feed.next(lambda one: is_whole(one) and one["model"] != model["hash"])["model"]
    apart = site.role("estimator", cell=2)
    site.cut(apart, [name for name in site.role("estimator", "store", "gateway") if name not in apart])
    for row in range(1, 40):
        switch(row)
    _, end = let_pass(3)
    lab.heal()
    late = wait_for(lambda: [one for one in site.history(end - 1, end) if one.get("model") == old], "history")
    site.kill("gateway-1")
    site.start("gateway-1")
    assert api.get("model", hash=old, time=late[0]["time"])["hash"] == old


def test_a_folder_is_one_model_on_processors_with_and_without_fma(lab):
    if " fma " not in Path("/proc/cpuinfo").read_text():
        pytest.skip("it takes a processor with FMA")
    site = lab.simulated("--buses", 5000, "--concentrators", 2)
    site.environments["gateway-2"] = {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2"}
    site.start("gateway-1", "gateway-2")
    hashes = {site.report(name)["site"]["model"] for name in site.role("gateway")}
    promise(len(hashes) == 1, f"the gateways have the models {hashes}")


def test_upgrade_gives_an_older_folder_the_exact_phasors_that_its_estimators_have(lab):
    site = lab.wired().begin()
    recorded = (site.folder / "exact_phasors").read_bytes()
    site.run("user add", "bo", "--role", "viewer")
    files = site.folder / "exact_phasors", site.folder / "bundles" / "users" / "bo" / "exact_phasors"
    for file in files:
        file.unlink()
    site.run("upgrade")
    assert [file.read_bytes() for file in files] == [recorded, recorded]


def test_a_trip_that_only_a_meter_saw_is_doubted_until_the_stores_have_told_of_it(lab):
    grid = behind_a_breaker()
    grid = replace(grid, breakers=(), meters=grid.meters | {101: [102]},
                   loads=grid.loads | {102: 100 + 5j})
    site = lab.wired(grid, apart=[101]).begin()
    copy_disks(site)
    site.become(tripped(grid, (101, 102)))
    time.sleep(1)
    site.meters[101].silent = True
    site.kill(*site.role("store")[:3])
    start_on_old_disks(site)
    start = time.time()
    first = site.feed.next(lambda one: is_whole(one) and time_of(one) > start)
    last = bus_of(site.feed.next(lambda one: is_whole(one) and time_of(one) > time_of(first) + 2), 102)
    assert last["status"] in ("contested", "unobservable")
