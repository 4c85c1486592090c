"""The operator's procedures are safe at a bad time, from an old folder, and to run again."""

import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from circuit import chain, iso
from harness import meridian, read_rows, wait_for, write_rows
from http_client import Api
from lab import USUAL_TIMES, edit_rows, estimates, let_pass, promise, soon, time_of
from lab import rows_of


def back_up(site):
    return shutil.copytree(site.folder, site.logs / "backup", ignore=shutil.ignore_patterns("data"))


@pytest.mark.parametrize("renewed", ["admin", "users"])
def test_a_backup_from_before_users_were_renewed_can_issue_credentials(lab, renewed):
    site = lab.wired().begin()
    backup = back_up(site)
    site.run("credential renew", "users")
    site.run("credential retire")
    meridian("credential", "renew", backup, renewed)
    for user in "admin", "operator", "viewer":
        meridian("status", backup, user=user)


def test_a_backup_from_before_a_new_mac_secret_does_not_hand_out_the_old_one(lab):
    lab.needs("ip")  # Its ports are fixed.
    write_rows(lab.folder / "machines.csv", [{"name": f"m{n}", "host": f"127.0.8.{n}"} for n in range(1, 6)])
    site = lab.simulated("--mac", "--machines", lab.folder / "machines.csv").begin()
    backup = back_up(site)
    site.run("key renew-secret")
    shutil.copy(site.folder / "credentials" / "estimators.key", backup / "credentials")
    meridian("credential", "renew", backup, "nodes")
    meridian("bundle", backup)
    current = (site.folder / "credentials" / "stores.key").read_text()
    handed_out = {file.read_text() for file in (backup / "bundles").rglob("stores.key")}
    assert handed_out
    promise(handed_out == {current}, "the stores' bundles lack the current secret")


def test_restart_keeps_a_cells_majority_while_another_cell_is_lost(lab):
    site = lab.wired(chain(40), "--cells", 2, **USUAL_TIMES)
    site.up()
    site.wait_ready()
    watch = site.watch("--cells", 1)
    site.kill(*site.role("estimator", cell=2)[:3])
    wait_for(lambda: not site.status()["ready"], "the loss to show")
    start = time.time()
    site.run("restart", *site.role("estimator", cell=1), "--pause", 0.5, check=False)
    time.sleep(3)
    skips = sum("majority" in one.get("reason", "") and time_of(one) > start for one in watch.records())
    promise(not skips, f"the healthy cell had no majority for {skips} timestamps")


def test_an_interrupted_restart_can_be_run_again(lab):
    site = lab.wired()
    site.up()
    site.wait_ready()

    def drained():
        return [node["name"] for node in site.status()["nodes"] if node.get("draining")]

    first = site.spawn("restart", "concentrator-1")
    wait_for(drained, "the drain")
    first.terminate()
    first.wait()
    site.run("restart", "concentrator-1", check=False)
    promise(soon(lambda: not drained(), 3), f"still drained: {drained()}")


def test_restart_does_not_undo_a_drain_that_was_saved_meanwhile(lab):
    site = lab.wired()
    site.up()
    site.wait_ready()
    restart = site.spawn("restart", "gateway-2", "concentrator-3", "--pause", 3)
    wait_for(lambda: "restart" in site.run("audit").stdout, "the restart to begin")
    site.run("drain", "concentrator-3")
    restart.wait()
    promise(site.node("concentrator-3")["draining"], "the drained concentrator is at work again")


def test_restart_works_on_a_cell_that_is_not_yet_cut(lab):
    site = lab.wired(chain(24)).begin()
    site.run("roster add-cell")
    site.start(*(added := [node["name"] for node in site.status()["nodes"] if not node["up"]]))
    site.run("restart", added[0], "--pause", 0.5)


def test_resume_works_from_a_bundle_that_is_older_than_a_replacement(lab):
    site = lab.wired().begin()
    older = back_up(site)
    site.wipe("estimator-2")
    site.run("roster replace", "estimator-2", "--first-port", 7100)
    site.start("estimator-2")
    site.wait_ready()
    site.kill(*site.role("estimator"))
    site.start(*site.role("estimator")[:3])
    done = meridian("resume", older, "--dead", "estimator-4,estimator-5", check=False)
    resumed = time.time()
    assert done.returncode == 0, done.stderr
    wait_for(lambda: estimates(site.feed.records(), resumed), "estimates")


def test_a_rollback_just_before_a_scheduled_model_cancels_nothing(lab):
    site = lab.wired().begin()
    for name, sigma in ("bad", 0.002), ("next", 0.003):
        site.stage(name, lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": sigma}))
    bad, due = site.change_model("model activate", "bad")["model"], time.time() + 9
    site.run("model activate", "next", "--at", iso(due))
    site.run("model rollback")
    used = site.feed.next(lambda record: time_of(record) > due + 1)["model"]
    promise(used != bad, "the model that was rolled back stays, and the scheduled one never comes")


def test_staging_a_model_changes_no_stations_way_of_signing(lab):
    site = lab.simulated("--signed-share", 1).begin()
    site.stage("later", lambda model: edit_rows(model / "stations.csv", lambda row: {"signed": "mac"}))
    site.simulator.kill()
    site.simulate()
    options = "--stations", 1, "--format", "frames"
    rows = wait_for(lambda: rows_of(site.query("export", *let_pass(1), *options)), "its frames")
    size = min(len(row["proof"]) // 2 for row in rows)
    promise(size > 64, f"the model in force has Ed25519, and the station sends a MAC of {size} bytes")


def test_a_restored_folder_hands_out_no_ended_key(lab):
    site = lab.simulated("--signed-share", 1).begin()
    backup = back_up(site)
    site.run("key rotate", 1)
    site.run("key retire", 1, "--from", "now")
    ended = (backup / "credentials" / "station-1.key").read_bytes()
    refusal = meridian("bundle", backup, "--stations", 1, check=False)
    assert refusal.returncode == 1 and "credential renew" in refusal.stderr
    meridian("credential", "renew", backup, "station-1")
    meridian("bundle", backup, "--stations", 1)
    [handed_out] = (backup / "bundles").rglob("station-1.key")
    assert handed_out.read_bytes() != ended


def test_a_restored_folder_hands_out_no_retired_authority(lab):
    site = lab.wired().begin()
    site.run("authority renew")
    early = back_up(site).rename(site.logs / "early")
    wait_for(lambda: site.run("credential renew", "nodes", "stations", "users", check=False).returncode == 0,
             "the nodes to trust it")
    site.run("credential retire", "--wait", 100, "--force")
    backup = back_up(site)
    site.run("authority retire")
    for command in ("bundle", backup), ("credential", "renew", backup, "admin"), ("doctor", backup):
        done = meridian(*command, check=False)
        promise(done.returncode and "meridian authority retire" in done.stdout + done.stderr, done)
    meridian("authority", "retire", backup)
    trusted = "credentials/authority.crt"
    assert (backup / trusted).read_text() == (site.folder / trusted).read_text()
    meridian("bundle", backup)
    done = meridian("credential", "renew", early, "admin", check=False)
    promise("meridian authority retire" in done.stderr, done)
    meridian("authority", "retire", early)
    meridian("credential", "renew", early, "admin")
    meridian("bundle", early)


def test_keys_are_rotated_for_a_station_that_only_a_staged_model_has(lab):
    site = lab.simulated("--mac", "--signed-share", 1).begin()
    site.run("model export", site.logs / "full")
    site.change_model("station remove", 1)
    site.run("model stage", site.logs / "full", "full")
    key = site.folder / "credentials" / "station-1.key"
    staged = key.read_text()
    site.run("key renew-secret")
    wait_for(lambda: site.run("key rotate", check=False).returncode == 0, "the nodes to have the secret")
    promise(key.read_text() != staged, "it keeps its key of the former secret")
    assert "Ended 1 key" in site.run("key retire", 1, "--wait", 1).stdout


def test_a_restored_folder_does_not_shorten_retention(lab):
    lab.needs("ip")  # Its ports are fixed.
    write_rows(lab.folder / "machines.csv", [{"name": f"m{n}", "host": f"127.0.8.{n}"} for n in range(1, 6)])
    site = lab.simulated("--machines", lab.folder / "machines.csv", retention_s=20)
    backup = back_up(site)
    site.set("retention_s", 0)
    site.environments["store-1"] = {"MERIDIAN_DATA_FOLDER": str(lab.folder / "disk")}
    for folder in site.folder, backup:
        meridian("bundle", folder)
        if site.running:
            site.kill("store-1")
        site.launch("store-1", folder=folder / "bundles" / "machines" / site.nodes["store-1"]["machine"])
        wait_for(lambda: site.node("store-1")["up"], "the store")
        promise("may_delete" not in site.node("store-1")["detail"], "it is out to delete")
    assert "retention_s = 0, not 20" in meridian("doctor", backup, check=False).stdout


def test_a_change_that_only_a_lost_node_had_undoes_no_saved_one(lab):
    site = lab.wired().begin()
    unaware = back_up(site)
    site.run("roster add", "gateway", "--note", "stranded")
    site.kill(*site.nodes)
    # As if store-1 had been lost just as it took the change.
    for name in site.nodes.keys() - {"store-1"}:
        for file in site.data_folder(name).glob("change-*"):
            file.unlink()
    shutil.rmtree(site.folder / "changes")
    site.launch(*site.nodes.keys() - {"store-1"})
    wait_for(lambda: site.status()["ready"], "estimates")
    meridian("roster", "add", unaware, "gateway", "--note", "saved")
    site.start("store-1")

    def audit():
        entries = [json.loads(line) for line in meridian("audit", unaware, "--json").stdout.splitlines()]
        return {entry["note"]: "void" in entry for entry in entries}

    is_void = wait_for(lambda: "stranded" in (found := audit()) and found, "the change to come back")
    assert is_void["stranded"] and not is_void["saved"]


def test_a_new_site_does_not_obey_the_changes_in_an_earlier_sites_data(lab):
    earlier = lab.wired(chain(4)).begin()
    earlier.run("switch", 2, 3, "open")
    earlier.kill(*earlier.nodes)
    site = lab.wired(chain(4))
    shutil.copytree(earlier.folder / "data", site.folder / "data", dirs_exist_ok=True)
    site.begin().run("switch", 3, 4, "open")
    assert len(site.run("audit", "--json").stdout.splitlines()) == 1


def test_model_diff_lists_changed_loads_and_generators(lab):
    site = lab.simulated("--buses", 300)
    site.run("model export", site.logs / "next")
    assert " 0 differences" in site.run("model diff", site.logs / "next").stdout
    case = site.logs / "next" / "grid.m"
    text = re.sub(r"(mpc\.bus = \[\s*\S+\s+\S+\s+)\S+", r"\g<1>512", case.read_text())
    case.write_text(re.sub(r"(mpc\.gen = \[\s*\S+\s+)\S+", r"\g<1>768", text))
    said = site.run("model diff", site.logs / "next").stdout
    assert re.search(r"~ bus .*load MVA \S+ -> 512", said) and re.search(r"~ generator .* -> 768", said)


def test_model_list_shows_a_switch_that_is_set_as_the_model_has_it(lab):
    site = lab.wired().begin()
    site.run("switch", 2, 3, "closed")
    assert "2-3 circuit 1: switched closed" in site.run("model list").stdout
    site.run("switch", 2, 3, "release")
    wait_for(lambda: "closed" not in site.run("model list").stdout, "the release")


def signs_with_ed25519(site):
    site.simulator.kill()
    site.simulate()
    options = "--stations", 1, "--format", "frames"
    rows = wait_for(lambda: rows_of(site.query("export", *let_pass(1), *options)), "its frames")
    return min(len(row["proof"]) // 2 for row in rows) > 64


def test_a_model_with_ed25519_comes_into_force_with_such_keys(lab):
    site = lab.simulated("--signed-share", 1, "--mac").begin()
    key = site.folder / "credentials" / "station-1.key"
    site.stage("signed", lambda model: edit_rows(model / "stations.csv", lambda row: {"signed": "yes"}))
    staged = key.read_text()
    site.stage("other", lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": 0.002}))
    assert key.read_text() == staged
    site.run("key rotate")
    assert "nothing was changed" in site.run("model activate", "signed", user="operator", check=False).stderr
    assert "copy their bundles" in site.run("model activate", "signed").stderr
    assert signs_with_ed25519(site)


def test_a_rollback_brings_back_a_removed_station_or_says_why_not(lab):
    site = lab.simulated("--signed-share", 1).begin()
    site.run("station remove", 1)
    assert "need new credentials" in site.run("model rollback", user="operator", check=False).stderr
    site.run("model rollback")
    assert signs_with_ed25519(site)
    site.run("credential renew", "station-1")


def test_a_model_that_names_no_concentrators_keeps_its_stations_on_theirs(lab):
    site = lab.simulated("--paths", 1, "--concentrators", 9).begin()
    site.run("roster add", "concentrator")
    site.stage("next", lambda model: edit_rows(model / "stations.csv", lambda row: {"concentrators": ""}))
    assert " 0 differences" in site.run("model diff", site.logs / "next").stdout

    def lists():
        return Api(site).get("model", time=iso(time.time() + 60))["stations"]["concentrators"]

    before = lists()
    site.run("model activate", "next")
    assert lists() == before


def test_a_backup_from_before_a_node_and_a_station_were_added_can_issue_credentials(lab):
    lab.needs("ip")  # Its ports are fixed.
    write_rows(lab.folder / "machines.csv", [{"name": f"m{n}", "host": f"127.0.8.{n}"} for n in range(1, 6)])
    site = lab.simulated("--signed-share", 1, "--machines", lab.folder / "machines.csv").begin()
    backup = back_up(site)
    site.run("roster add", "gateway", "--machine", "m3")
    write_rows(site.logs / "s.csv", [{"station": one, "signed": "yes"} for one in (998, 999)])
    write_rows(site.logs / "c.csv",
               [{"station": one, "channel": "V", "kind": "V", "bus": 1} for one in (998, 999)])
    site.run("station add", "--stations", site.logs / "s.csv", "--channels", site.logs / "c.csv")
    site.run("credential revoke", "station-998")
    meridian("credential", "renew", backup, "admin")
    meridian("bundle", backup)
    for name in "gateway-3.pem", "station-999.pem", "station-999.key":
        assert list((backup / "bundles").rglob(name))


def test_a_staged_model_undoes_no_station_that_was_added_or_removed_since(lab):
    site = lab.simulated().begin()

    def stage(name, sigma):
        site.stage(name, lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": sigma}))

    stage("first", 0.002)
    site.run("station remove", 1)
    assert "station 1 was removed" in site.run("model activate", "first", check=False).stderr
    stage("second", 0.003)
    site.run("model activate", "second", "--at", iso(time.time() + 3600))
    write_rows(site.logs / "s.csv", [{"station": 999}])
    write_rows(site.logs / "c.csv", [{"station": 999, "channel": "V", "kind": "V", "bus": 1}])
    site.run("station add", "--stations", site.logs / "s.csv", "--channels", site.logs / "c.csv")
    assert "station 999 was added" in site.run("model activate", "second", check=False).stderr
    site.run("model stage", site.logs / "second", "meant")
    site.run("model activate", "meant")
    site.run("station add", "--stations", site.logs / "s.csv", "--channels", site.logs / "c.csv")
    stage("third", 0.004)
    site.run("station remove", 999)
    site.run("station add", "--stations", site.logs / "s.csv", "--channels", site.logs / "c.csv")
    assert "station 999 was added" in site.run("model activate", "third", check=False).stderr


def test_a_model_that_was_active_undoes_no_later_station_add(lab):
    site = lab.simulated().begin()
    write_rows(site.logs / "s.csv", [{"station": 999}])
    write_rows(site.logs / "c.csv", [{"station": 999, "channel": "V", "kind": "V", "bus": 1}])
    site.change_model("station add", "--stations", site.logs / "s.csv", "--channels", site.logs / "c.csv")
    assert "station 999 was added" in site.run("model activate", "initial", check=False).stderr
    site.change_model("model rollback")
    site.run("model activate", "initial")


def drop_station_2(model):
    for table in model / "stations.csv", model / "channels.csv":
        write_rows(table, [row for row in read_rows(table) if row["station"] != "2"])


def test_a_model_that_was_rolled_back_can_be_activated_after_a_change_of_roster(lab):
    site = lab.wired(chain(4)).begin()
    site.stage("less", drop_station_2)
    site.change_model("model activate", "less")
    site.change_model("model rollback")
    site.run("roster add", "concentrator")
    promise(site.run("model activate", "less", check=False).returncode == 0, "it is refused")


def test_a_staged_model_undoes_no_added_station_that_a_waiting_model_had_too(lab):
    site = lab.wired(chain(4)).begin()
    site.run("model export", whole := site.logs / "whole")
    site.stage("less", drop_station_2)
    site.change_model("model activate", "less")
    site.stage("old", lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": 0.003}))
    site.run("model stage", whole, "whole")
    site.run("model activate", "whole", "--at", iso(time.time() + 3600))
    for table in "stations.csv", "channels.csv":
        write_rows(site.logs / table, [row for row in read_rows(whole / table) if row["station"] == "2"])
    site.run("station add", "--stations", site.logs / "stations.csv",
             "--channels", site.logs / "channels.csv")
    late = site.run("model activate", "old", "--at", iso(time.time() + 7200), check=False)
    promise("station 2 was added" in late.stderr, f"it isn't refused: {late.stderr}")


def test_a_staged_model_takes_no_new_concentrator_from_a_device_that_pushes(lab):
    site = lab.wired(chain(6), pushing=range(1, 7)).begin()
    site.stage("old", lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": 0.003}))
    site.run("roster add", "concentrator")
    site.stage("fresh", lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": 0.004}))
    assert "concentrator-4" in (site.logs / "fresh" / "stations.csv").read_text()
    late = site.run("model activate", "old", check=False)
    promise("concentrator-4 was put on the list" in late.stderr, f"it isn't refused: {late.stderr}")
    site.run("model activate", "fresh")


@pytest.mark.parametrize("second", ["model activate", "station remove"])
def test_a_rollback_undoes_only_the_last_of_two_changes_in_quick_succession(lab, second):
    site = lab.wired(chain(4)).begin()
    site.run("station remove", 2)
    site.run("model recut")  # Its long notice gives the next command the same slot, even on a busy machine.
    site.run("station remove", 3)
    site.stage("next", lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": 0.003}))
    site.run(second, "next" if second == "model activate" else 4)
    site.run("model rollback")
    site.run("model export", site.logs / "after")
    assert "0.003" not in {row["sigma"] for row in read_rows(site.logs / "after" / "channels.csv")}
    stations = {row["station"] for row in read_rows(site.logs / "after" / "stations.csv")}
    promise(stations == {"1", "4"}, f"the stations are {stations}")


def test_a_cancelled_model_undoes_no_later_activation(lab):
    site = lab.wired(chain(4)).begin()
    later = iso(time.time() + 3600)
    for name, sigma in ("planned", 0.003), ("first", 0.004), ("second", 0.005):
        site.stage(name, lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": sigma}))

    def last_model():
        listed = [line.split() for line in site.run("model list").stdout.splitlines()]
        return [words[1] for words in listed if words[2:4] == ["active", "from"]]

    site.run("model activate", "planned", "--at", later)
    site.run("model rollback", "--at", later)
    for name in "first", "second":
        site.change_model("model activate", name)
        promise(last_model() == [name], f"{last_model()} takes the place of {name} in an hour")
    site.run("model rollback", user="operator")
    assert last_model() == ["first"]
    site.run("model activate", "planned", "--at", later)
    site.run("model activate", "second")
    assert last_model() == ["planned"]


def test_trying_a_model_that_was_scheduled_twice_does_not_cancel_it(lab):
    site = lab.wired(chain(4)).begin()
    later = iso(time.time() + 3600)
    for name, sigma in ("planned", 0.003), ("better", 0.004):
        site.stage(name, lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": sigma}))
        site.run("model activate", name, "--at", later)
    site.change_model("model activate", "better")
    site.change_model("model rollback")
    listed = [line.split() for line in site.run("model list").stdout.splitlines()]
    assert [words[1] for words in listed if words[2:4] == ["active", "from"]] == ["better"]


def test_a_plan_goes_by_the_model_in_force_and_not_by_an_old_folder(lab):
    site = lab.wired(chain(4)).begin()
    old = back_up(site)
    site.change_model("station remove", 2)

    def planned(name):
        meridian("plan", old, "--out", site.logs / name, "--seconds", 1)
        return {row["station"] for row in read_rows(site.logs / name / "stations.csv") if row["address"]}

    promise(planned("plan") == {"1", "3", "4"}, "it counts on a station that was removed")
    shutil.rmtree(old / "credentials")
    assert planned("without a credential") == {"1", "3", "4"}


def test_shadow_fails_a_model_that_misreads_a_slow_station(lab):
    site = lab.wired(chain(4), apart=[2], rates={2: 10}, rate=30).begin()
    start, end = let_pass(2)
    wait_for(lambda: not site.lacking(1, start, end), "the frames")
    span = "--from", iso(start), "--seconds", 2
    site.run("model export", folder := site.logs / "model")
    site.run("model shadow", folder, *span)
    edit_rows(folder / "channels.csv",
              lambda row: {"channel": "V_OTHER"} if (row["station"], row["kind"]) == ("2", "V") else {})
    promise("fit the candidate worse" in site.run("model shadow", folder, *span, check=False).stderr,
            "it passes")
    site.run("model export", thin := site.logs / "thin")
    for table in thin / "stations.csv", thin / "channels.csv":
        write_rows(table, [row for row in read_rows(table) if row["station"] in ("2", "4")])
    promise("fit the candidate worse" in site.run("model shadow", thin, *span, check=False).stderr,
            "it passes one that leaves buses dark between that station's frames")


def test_shadow_fails_a_model_that_reads_less(lab):
    site = lab.wired(chain(4)).begin()
    start, end = let_pass(1)
    wait_for(lambda: not site.lacking(1, start, end), "the frames")
    span = "--from", iso(start), "--seconds", 1
    site.run("model export", folder := site.logs / "model")
    rows = read_rows(folder / "channels.csv")
    renamed = [rows[0] | {"channel": "V_OTHER"}, *rows[1:]]
    site.run("model shadow", folder, *span)
    for channels in renamed, [row for row in rows if row["kind"] == "V" and row["bus"] != "4"]:
        write_rows(folder / "channels.csv", channels)
        assert "fit the candidate worse" in site.run("model shadow", folder, *span, check=False).stderr


def test_commands_that_refresh_an_agents_bundle_at_once_leave_it_whole(lab):
    site = lab.simulated()
    bundle = site.folder / "bundles" / "agents" / "station-1"
    site.run("bundle", "--stations", 1)
    whole = sorted(bundle.rglob("*"))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: site.run("bundle", "--stations", 1), range(48)))
    assert sorted(bundle.rglob("*")) == whole


def test_releasing_a_hold_frees_no_other_span_unasked(lab):
    site = lab.wired().begin()
    for hour in 10, 14:
        site.run("hold", "trip", "--from", f"2030-01-01T{hour}:00:00Z", "--to", f"2030-01-01T{hour}:01:00Z")
    refused = site.run("hold", "trip", "--release", check=False)
    promise(refused.returncode == 1, "both were released")
    assert "T10:00" in refused.stderr and "T14:00" in refused.stderr
    site.run("hold", "trip", "--release", "--all")
    assert "no hold is named" in site.run("hold", "trip", "--release", check=False).stderr


def test_no_bundle_gets_the_key_of_an_overruled_change(lab):
    site = lab.simulated("--signed-share", 1).begin()
    unaware = back_up(site)
    site.run("key rotate", 1)
    site.kill(*site.nodes)
    # As if only this folder and a lost node had it.
    for file in (site.folder / "data").glob("*/change-*"):
        file.unlink()
    shutil.rmtree(site.folder / "changes")
    site.launch(*site.nodes)
    wait_for(lambda: meridian("key", "rotate", unaware, 2, check=False).returncode == 0, "a change")
    assert "credential renew" in site.run("bundle", "--stations", 1, check=False).stderr
    site.run("credential renew", "admin")
    site.run("bundle", "--stations", 1)


def test_a_ban_and_its_end_reach_an_agents_bundle(lab):
    site = lab.wired().begin()
    site.run("bundle", "--stations", 1)
    bundle = site.folder / "bundles" / "agents" / "station-1"

    def contents():
        return {file: file.read_bytes() for file in bundle.rglob("*") if file.is_file()}

    for words in ["ban"], ["ban", "--undo"], ["drain"]:
        before = contents()
        site.run(words[0], "concentrator-1", *words[1:])
        promise(contents() != before, f"the bundle is as it was before {words}")


def test_a_bundle_of_agents_gets_back_a_station_that_one_model_lacked(lab):
    site = lab.wired(chain(4)).begin()
    site.run("bundle", "--stations", "1,2")
    (bundle,) = (site.folder / "bundles" / "agents").iterdir()
    site.stage("less", drop_station_2)
    site.change_model("model activate", "less")
    site.run("bundle")
    site.change_model("model rollback")
    promise((bundle / "credentials" / "station-2.pem").exists(), "the bundle has lost it")
    site.change_model("station remove", 2)
    site.run("bundle")
    promise(not (bundle / "credentials" / "station-2.pem").exists(), "it would get the next station 2's keys")


def test_commission_confirms_its_own_table_on_an_export_with_corrections(lab):
    site = lab.wired(chain(6)).begin()
    folder = lab.folder / "turned"
    tables = chain(6).write(folder)
    wrong, first, second = folder / "channels.csv", folder / "first.csv", folder / "second.csv"

    def turn(row):
        return {"correction_angle": 120 * ((row["station"], row["channel"]) == ("3", "V"))}

    earlier = let_pass(1)
    edit_rows(wrong, turn)
    site.stage("staged", lambda staged: edit_rows(staged / "channels.csv", turn))
    site.change_model("model activate", "staged")

    def export():
        done = site.query("export", *let_pass(1))
        rows = rows_of(done)
        return len({row["station"] for row in rows}) == 6 and "corrected" in rows[0] and done.stdout

    (folder / "readings.csv").write_text(wait_for(export, "readings under the wrong table"))
    assert {row["correction_ratio"] for row in rows_of(site.query("export", *earlier))} == {"1"}
    options = "commission", *tables[:4], "--readings", folder / "readings.csv"
    assert meridian(*options, "--channels", wrong, "--out", first, check=False).returncode == 3
    again = meridian(*options, "--channels", first, "--out", second, check=False)
    assert again.returncode == 0 and read_rows(first) == read_rows(second), again.stdout
