"""Open bugs of the operator's procedures."""

import os
import re
import shutil
import subprocess
import time

import harness
from harness import meridian, wait_for, write_rows
from circuit import chain
from http_client import Api
from lab import USUAL_TIMES, built, edit_rows, estimates, lacks_a_station, let_pass, promise, soon, time_of
from lab import next_second, rows_of
from test_fixed_procedures import back_up


def test_a_rollback_brings_back_a_removed_station_or_says_why_not(lab):
    site = lab.simulated().begin()
    site.change_model("station remove", 1)
    rollback = site.run("model rollback", check=False)
    if rollback.returncode == 0 and "station" not in rollback.stdout + rollback.stderr:
        time.sleep(4)
        renewal = site.run("credential renew", "station-1", check=False)
        promise(renewal.returncode == 0, f"it is in the model, and: {renewal.stderr.splitlines()[-1]}")


def test_a_new_site_does_not_obey_the_changes_in_an_earlier_sites_data(lab):
    earlier = lab.wired(chain(4)).begin()
    earlier.change_model("switch", 2, 3, "open")
    earlier.kill(*earlier.nodes)
    site = lab.wired(chain(4))
    shutil.copytree(earlier.folder / "data", site.folder / "data", dirs_exist_ok=True)
    site.launch(*site.nodes)
    obeyed = soon(lambda: site.node("gateway-1")["detail"].get("site", {}).get("changes"), 4)
    promise(not obeyed, "the earlier site's switch is in force")


def test_model_diff_lists_changed_loads(lab):
    site = lab.wired().begin()
    site.run("model export", site.logs / "next")
    (site.logs / "next" / "grid.m").write_text(re.sub(
        r"(?m)^(\s*2\s+1\s+)\S+", r"\g<1>500", (site.logs / "next" / "grid.m").read_text(), count=1))
    said = site.run("model diff", site.logs / "next").stdout
    promise(" 0 differences" not in said, f"a load went from 3 to 500 MW, and it says: {said}")


def test_a_model_that_names_no_concentrators_keeps_its_stations_on_theirs(lab):
    site = lab.simulated("--paths", 1, "--concentrators", 9).begin()
    site.change_model("roster add", "concentrator")
    before = Api(site).get("model")["stations"]["concentrators"]
    site.stage("next", lambda model: edit_rows(model / "stations.csv", lambda row: {"concentrators": ""}))
    site.run("model activate", "next")
    time.sleep(4)
    after = Api(site).get("model")["stations"]["concentrators"]
    moved = sum(not set(old) & set(new) for old, new in zip(before, after))
    promise(not moved, f"{moved} stations keep none of the concentrators that their bundles name")


def test_stations_with_one_path_miss_no_estimate_at_a_new_certificate(lab):
    site = lab.simulated("--paths", 1, rate=60, **USUAL_TIMES).begin()

    def lacking(start):
        return sum(lacks_a_station(one) for one in estimates(site.feed.records(), start))

    start = time.time()
    time.sleep(3)
    assert not lacking(start)
    site.run("credential renew", "concentrator-1")
    site.run("credential retire", "concentrator-1")
    time.sleep(1)
    promise(not lacking(start), f"{lacking(start)} estimates lack stations")


def test_status_gives_up_on_no_running_node_of_a_crowded_machine(lab):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # For this test's thread and its processes.
    site = lab.simulated(rate=60)
    if os.geteuid() == 0:
        site.wrapper = ["setpriv", "--bounding-set=-sys_nice"]
    site.begin()
    for _ in range(60):
        lab.callback(subprocess.Popen(["timeout", "20", "sha1sum", "/dev/zero"]).terminate)
    start = time.time()
    while time.time() < start + 10:
        silent = [node["name"] for node in site.status(tries=1)["nodes"] if not node["up"]]
        promise(not silent, f"it calls {silent} down")


def test_the_first_releases_watch_starts_once_a_model_has_limits(lab, monkeypatch):
    released = built("released/0.1.0/build/meridian")
    with monkeypatch.context() as patch:
        patch.setattr(harness, "BINARY", released)
        site = lab.simulated("--buses", 300)
    site.begin().run("upgrade")

    def watch():
        words = released, "watch", site.folder, "--seconds", "1"
        return subprocess.run(words, capture_output=True, text=True, timeout=30)

    assert watch().returncode == 0
    site.stage("limited", lambda model: write_rows(model / "limits.csv", [{"bus": 6, "p_max": 500}]))
    site.change_model("model activate", "limited")
    promise((done := watch()).returncode == 0, done.stderr)


def test_completeness_has_nothing_due_from_a_removed_station(lab):
    site = lab.wired().begin()
    start = next_second()
    removed = time_of(site.change_model("station remove", 2))
    [row] = rows_of(site.query("completeness", start, let_pass(3)[1], "--stations", 2))
    promise(int(row["due"]) <= (removed - start) * site.rate + 1,
            f"it was in the model for {removed - start:.1f} s, and {row['due']} frames are due")


def test_a_model_with_ed25519_comes_into_force_with_such_keys(lab):
    site = lab.simulated("--signed-share", 1, "--mac").begin()
    site.stage("signed", lambda model: edit_rows(model / "stations.csv", lambda row: {"signed": "yes"}))
    site.stage("other", lambda model: edit_rows(model / "channels.csv", lambda row: {"sigma": 0.002}))
    if site.run("model activate", "signed", check=False).returncode == 0:
        site.simulator.kill()
        site.simulate()
        time.sleep(4)
        options = "--stations", 1, "--format", "frames"
        rows = wait_for(lambda: rows_of(site.query("export", *let_pass(1), *options)), "its frames")
        size = min(len(row["proof"]) // 2 for row in rows)
        promise(size > 64, f"the model has Ed25519, and the station sends a MAC of {size} bytes")


def test_a_backup_from_before_a_node_was_added_can_issue_credentials(lab):
    lab.needs("ip")  # Its ports are fixed.
    write_rows(lab.folder / "machines.csv", [{"name": f"m{n}", "host": f"127.0.8.{n}"} for n in range(1, 6)])
    site = lab.simulated("--machines", lab.folder / "machines.csv").begin()
    backup = back_up(site)
    site.run("roster add", "gateway", "--machine", "m3")
    done = [meridian(*words, check=False) for words in (("credential", "renew", backup, "admin"),
                                                        ("bundle", backup))]
    promise(not any(one.returncode for one in done), "".join(one.stderr[-150:] for one in done))
