"""A rollback undoes only what it names, and an estimate says when it may lack a change."""

import json
import re
import shutil
import time

import pytest
from circuit import chain, iso
from harness import basis_of, read_rows, wait_for, write_rows
from http_client import Api
from lab import edit_rows, estimates, is_whole, let_pass, time_of


def stage_sigma(site, name, sigma):
    site.stage(name, lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": sigma}))


def last_model(site):
    """The name of the model that holds once all that wait have come."""
    [name] = [line.split()[1] for line in site.run("model list").stdout.splitlines() if "active from" in line]
    return name


def column_in_the_end(site, table, column):
    folder = site.logs / f"export-{time.monotonic_ns()}"
    site.run("model export", folder, "--model", last_model(site))
    return [row[column] for row in read_rows(folder / table)]


def add_station(site, number):
    write_rows(site.logs / "s.csv", [{"station": number, "signed": "yes"}])
    write_rows(site.logs / "c.csv", [{"station": number, "channel": "V", "kind": "V", "bus": 1}])
    site.run("station add", "--stations", site.logs / "s.csv", "--channels", site.logs / "c.csv")


def has_secrets_of(site, number):
    """Which of the station's present secrets the bundle of station 1 has."""
    bundle, files = site.folder / "bundles" / "agents" / "station-1", f"credentials/station-{number}.*"
    present = {file.read_bytes() for file in site.folder.glob(files)}
    return {file.suffix for file in bundle.glob(files) if file.read_bytes() in present}


def is_unconfirmed(record):
    return {"verdict": "flagged", "reason": "model unconfirmed"} in record["measurements"]


@pytest.mark.parametrize("is_called_off", [False, True])
def test_the_end_of_an_outage_undoes_no_other_activation(lab, is_called_off):
    site = lab.wired().begin()
    begins, ends = iso(time.time() + 3600), iso(time.time() + 7200)
    stage_sigma(site, "outage", 0.003)
    stage_sigma(site, "fix", 0.004)
    site.run("model activate", "outage", "--at", begins)
    assert "brought the model outage" in site.run("model rollback", "--at", ends).stderr
    assert "already" in site.run("model rollback", "--at", ends, check=False).stderr
    if is_called_off:
        site.run("model rollback", "--at", begins)
    told = site.run("model activate", "fix", user="operator").stderr
    assert ("outage is set to come" in told) != is_called_off
    assert last_model(site) == "fix"


@pytest.mark.parametrize("command", [("roster add", "concentrator"), ("roster remove", "concentrator-3")])
def test_a_rollback_passes_over_a_change_of_the_concentrators(lab, command):
    site = lab.wired(chain(9), pushing=range(4, 10)).begin()
    stage_sigma(site, "bad", 0.004)
    site.run("model activate", "bad")
    site.run(*command)
    lists = column_in_the_end(site, "stations.csv", "concentrators")
    site.run("model rollback")
    assert "0.004" not in column_in_the_end(site, "channels.csv", "sigma")
    assert column_in_the_end(site, "stations.csv", "concentrators") == lists


@pytest.mark.parametrize("waits_first", [False, True])
def test_an_edit_that_is_rolled_back_does_not_return_with_a_waiting_model(lab, waits_first):
    site = lab.wired(chain(4)).begin()

    def schedule():
        stage_sigma(site, "next", 0.003)
        site.run("model activate", "next", "--at", iso(time.time() + 3600))

    def edit():
        site.run("station remove", 2)
        add_station(site, 99)

    for step in (schedule, edit) if waits_first else (edit, schedule):
        step()
    for stations in "134", "1234":
        site.run("model rollback")
        assert column_in_the_end(site, "stations.csv", "station") == list(stations)
    assert "0.003" in column_in_the_end(site, "channels.csv", "sigma")


def test_a_shared_bundle_gets_back_a_station_whose_removal_is_rolled_back(lab):
    site = lab.simulated("--signed-share", 1).begin()
    site.run("bundle", "--stations", "1,2")
    site.run("credential renew", "station-2")
    site.run("station remove", 2)
    add_station(site, 2)
    usurpers = (site.folder / "credentials" / "station-2.key").read_bytes()
    assert not has_secrets_of(site, 2)
    site.run("model rollback")
    assert not has_secrets_of(site, 2)
    site.run("model rollback")
    assert has_secrets_of(site, 2) == {".pem", ".key"}
    assert (site.folder / "credentials" / "station-2.key").read_bytes() != usurpers


@pytest.mark.parametrize("way_out", ["removal", "rollback", "model"])
def test_a_new_stations_secrets_go_into_no_bundle_of_its_numbers_last_holder(lab, way_out):
    site = lab.simulated().begin()
    site.run("model export", site.logs / "without")
    add_station(site, 99)
    site.run("bundle", "--stations", "1,99")
    next((site.folder / "bundles").rglob("members.csv")).unlink()  # As release 0.3 made it.
    if way_out == "model":
        site.run("model stage", site.logs / "without", "without")
    site.run(*{"removal": ("station remove", "1,99"), "rollback": ("model rollback",),
               "model": ("model activate", "without")}[way_out])
    add_station(site, 99)
    site.run("bundle")
    assert not has_secrets_of(site, 99)
    assert site.run("credential list").stdout.count("station-99 ") == 1


def test_two_old_disks_hide_no_saved_change(lab):
    site = lab.wired().begin()

    def machines(*numbers):
        return [f"{role}-{number}" for role in ("store", "estimator") for number in numbers]

    site.kill(*machines(1, 2, 4, 5), *site.role("gateway", "concentrator"))
    for name in machines(1, 2):
        shutil.copytree(site.data_folder(name), site.logs / name)
    older = next(basis_of(one) for one in site.feed.records() if is_whole(one))
    site.start(*machines(1, 2))
    wait_for(lambda: site.run("switch", 2, 3, "open", check=False).returncode == 0, "the change to be saved")
    site.wipe(*machines(1, 2))
    site.kill(*machines(3))
    for name in machines(1, 2):
        (site.logs / name).rename(site.data_folder(name))
    shutil.rmtree(site.folder / "changes")  # Machines don't share the folder in which the command ran.
    start = time.time() + 3
    site.launch(*site.nodes.keys() - machines(3))
    site.feed.next(lambda one: is_whole(one) and time_of(one) > start + 2)
    site.start(*machines(3))
    site.feed.next(lambda one: is_whole(one) and basis_of(one) != older and not is_unconfirmed(one))
    lacking = [one for one in estimates(site.feed.records(), start) if basis_of(one) == older]
    assert lacking and all(map(is_unconfirmed, lacking))


def test_a_new_site_confirms_its_model_with_a_machine_down(lab):
    site = lab.wired()
    site.launch(*site.nodes.keys() - {"store-5", "estimator-5"})
    site.watch().next(lambda one: is_whole(one) and not is_unconfirmed(one))


def test_neither_a_rolling_restart_nor_two_lost_machines_costs_a_confirmation_or_a_read(lab):
    site = lab.wired().begin()
    start = time.time()
    site.run("restart", *site.role("store", "estimator"), "--pause", 0)
    span = let_pass(1)
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    site.kill("store-1", "store-2", "estimator-1", "estimator-2", "gateway-1")
    lost = time.time()
    site.feed.next(lambda one: is_whole(one) and time_of(one) > lost + 4)
    assert not any(map(is_unconfirmed, estimates(site.feed.records(), start)))
    assert Api(site, "gateway-2").open("model").status == 200
    assert site.lacking(1, *span) == 0


def test_a_change_at_short_notice_is_put_off_until_every_estimate_can_have_it(lab):
    site = lab.wired().begin()
    older = basis_of(site.feed.next())
    told = time_of({"time": site.run("switch", 2, 3, "open", "--at", "now").stdout.split()[-1].rstrip(".")})
    site.feed.next(lambda one: time_of(one) > told + 0.5)
    for one in estimates(site.feed.records()):
        assert (basis_of(one) == older) == (time_of(one) < told) or is_unconfirmed(one)


def test_the_retention_time_changes_without_a_restart(lab):
    site = lab.wired(retention_s=7200).begin()
    assert "takes an administrator" in site.run("retention", 60, user="operator", check=False).stderr
    for seconds in 3600, 0:
        site.run("retention", seconds)
        assert {site.report(store)["retention_s"] for store in site.role("store")} == {seconds}
    assert "delete nothing" in site.run("retention").stdout
    assert "other settings" not in site.run("doctor", check=False).stdout
    site.set("format", 3)  # The command must refuse by itself, as nodes of release 0.3 wouldn't.
    assert "`meridian upgrade` first" in site.run("retention", 60, check=False).stderr


def test_one_of_two_holds_of_a_name_is_released_by_its_id(lab):
    site = lab.wired().begin()
    for start in 1000, 2000, 3000:
        site.run("hold", "event", "--from", iso(time.time() + start), "--to", iso(time.time() + 4000))

    def ids():
        return re.findall(r"(?m)^  (\w{12}) ", site.run("hold", "event", "--release", check=False).stderr)

    first, *others = ids()
    assert json.loads(site.run("audit", "--json").stdout.splitlines()[0])["id"].startswith(first)
    site.run("hold", "event", "--release", "--id", first)
    assert ids() == others


@pytest.mark.parametrize("at_first", [0, 3600])
def test_a_restored_file_does_not_bring_back_a_shorter_retention(lab, at_first):
    site = lab.wired(retention_s=at_first).begin()
    stores = site.role("store")

    def restart_with(seconds):
        site.set("retention_s", seconds)
        site.restart(*stores)
        wait_for(lambda: site.says("caught_up", *stores), "the stores")

    site.run("retention", 60)
    restart_with(86400)
    assert site.report(stores[0])["retention_s"] == 86400
    restart_with(at_first)
    site.run("switch", 2, 3, "open")
    assert {site.report(store)["retention_s"] for store in stores} == {86400}
    site.run("retention", 60)
    assert site.report(stores[0])["retention_s"] == 60
    restart_with(at_first)
    assert site.report(stores[0])["retention_s"] == 60


def test_an_outage_whose_model_is_corrected_still_ends(lab):
    site = lab.wired().begin()
    begins, ends = iso(time.time() + 3600), iso(time.time() + 7200)
    stage_sigma(site, "outage", 0.003)
    stage_sigma(site, "corrected", 0.004)
    site.run("model activate", "outage", "--at", begins)
    site.run("model rollback", "--at", ends)
    first = last_model(site)
    assert first != "outage"
    site.run("model activate", "corrected", "--at", begins)
    assert last_model(site) == first


@pytest.mark.parametrize("waits", [False, True])
def test_a_new_station_does_not_get_the_rows_of_the_one_that_had_its_number(lab, waits):
    site = lab.wired(chain(4)).begin()

    def leave_out(model):
        for table in model / "stations.csv", model / "channels.csv":
            write_rows(table, [row for row in read_rows(table) if row["station"] != "4"])

    site.stage("without", leave_out)
    site.change_model("model activate", "without")
    ends = iso(time.time() + 3600)
    rollback = "model rollback", "without", "--at", ends
    write_rows(site.logs / "s.csv", [{"station": 4}])
    write_rows(site.logs / "c.csv", [{"station": 4, "channel": "V", "kind": "V", "bus": 2}])
    add = "station add", "--stations", site.logs / "s.csv", "--channels", site.logs / "c.csv"
    if waits:
        site.run(*rollback)
        assert "a different station 4" in site.run(*add, check=False).stderr
    for command in [("station remove", 4), add] if waits else [add, rollback]:
        site.run(*command)
    last = [line.split()[1] for line in site.run("model list").stdout.splitlines() if "active from" in line]
    site.run("model export", site.logs / "last", "--model", last[-1])
    rows = read_rows(site.logs / "last" / "channels.csv")
    assert [row["bus"] for row in rows if row["station"] == "4"] == ["2"]


def test_the_rollback_of_an_edit_of_a_waiting_model_undoes_nothing_else(lab):
    site = lab.wired().begin()

    def with_a_station(model):
        for table in model / "stations.csv", model / "channels.csv":
            rows = read_rows(table)
            new = {key: "" if key == "address" else value for key, value in rows[0].items()}
            write_rows(table, [*rows, new | {"station": 99}])

    stage_sigma(site, "fix", 0.004)
    site.change_model("model activate", "fix")
    site.stage("next", with_a_station)
    site.run("model activate", "next", "--at", iso(time.time() + 3600))
    site.run("station remove", 99)
    assert site.run("model rollback").stderr.count("This undoes") == 1
    site.run("model export", site.logs / "active")
    assert read_rows(site.logs / "active" / "channels.csv")[0]["sigma"] == "0.004"
    assert "99" in column_in_the_end(site, "stations.csv", "station")
