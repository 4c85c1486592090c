"""Open bugs that a change of the model brings out."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from circuit import LINE, Circuit, chain, edit_branches, is_misleading, iso
from harness import BINARY, end, read_rows, wait_for, write_rows
from http_client import Api
from lab import bus_of, edit_rows, following, is_whole, let_pass, next_second, promise, rows_of, soon
from test_known_values import behind_a_breaker, tripped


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


def bring_back_old_disks(site):
    names = site.role("estimator")
    site.kill(*names)
    for name in names:
        shutil.rmtree(site.data_folder(name))
        (site.logs / name).rename(site.data_folder(name))
    site.start(*names)
    site.wait_ready()


@pytest.mark.parametrize("step",
                         [recut, remove_its_station, list_it_from_its_other_end, bring_back_old_disks])
def test_an_open_breaker_is_remembered(lab, step):
    grid = behind_a_breaker(24)
    site = lab.wired(grid, apart=[101]).begin()
    for name in site.role("estimator"):
        wait_for((site.data_folder(name) / "branches").exists, "a memory to copy")
        shutil.copytree(site.data_folder(name), site.logs / name)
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
        time.sleep(4)
        stations = Api(site).get("model")["stations"]["id"]
        done = 100 + old in stations, old not in stations
        promise(done == saved, f"(added, removed): the commands said {saved}, and the model has {done}")


def test_a_folder_is_one_model_on_processors_with_and_without_fma(lab):
    if " fma " not in Path("/proc/cpuinfo").read_text():
        pytest.skip("it takes a processor with FMA")
    site = lab.simulated("--buses", 5000, "--concentrators", 2)
    site.environments["gateway-2"] = {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2"}
    site.start("gateway-1", "gateway-2")
    hashes = {site.report(name)["site"]["model"] for name in site.role("gateway")}
    promise(len(hashes) == 1, f"the gateways have the models {hashes}")


def test_a_comtrade_record_has_a_channel_that_was_added_in_its_span(lab):
    site = lab.wired(chain(3, meters={1: [2], 2: [1]}))
    site.become(chain(3))
    site.begin().stage("wider", lambda model: write_rows(model / "channels.csv", [
        *(rows := read_rows(model / "channels.csv")), rows[-1] | {"channel": "I3", "to_bus": 3}]))
    start = next_second()
    site.change_model("model activate", "wider")
    span = start, let_pass(1)[1], "--stations", 2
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
    site = site_with_a_case(lab, lambda rows: [*rows, rows[1]])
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


def schedule(site, edit):
    """Has a model with that edit of station 1 take effect in half an hour."""
    site.stage("later", lambda model: edit_rows(
        model / "stations.csv", lambda row: edit if row["station"] == "1" else {}))
    site.run("model activate", "later", "--at", iso(time.time() + 1800))


def test_a_concentrator_that_boots_with_its_clock_ahead_uses_no_future_model(lab):
    site = lab.wired(apart=[1]).begin()
    schedule(site, {"address": ""})
    time.sleep(1)
    site.kill(*site.role("concentrator", "estimator"))
    site.give_clocks("concentrator-1")(3600)
    before = site.meters[1].connections, site.meters[2].connections
    site.start("concentrator-1")
    wait_for(lambda: site.meters[2].connections > before[1], "the other device to be dialled")
    promise(soon(lambda: site.meters[1].connections > before[0], 3),
            "it doesn't read a device that retires in half an hour")


def test_an_agent_that_boots_with_its_clock_ahead_uses_no_future_model(lab):
    site = lab.wired(chain(3, signed=(1,))).begin()
    schedule(site, {"signed": "no"})
    end(site.agents[1])
    site.give_clocks("agent")(3600)
    lab.callback(subprocess.Popen([BINARY, "agent", site.folder, "1", site.meters[1].address],
                                  env=os.environ | site.environments["agent"]).kill)
    options = "--stations", 1, "--format", "frames"
    rows = wait_for(lambda: rows_of(site.query("export", *let_pass(1), *options)), "its frames")
    judgements = {row["judgement"] for row in rows}
    promise(judgements == {"verified"}, f"it must sign for half an hour yet, and frames are {judgements}")
