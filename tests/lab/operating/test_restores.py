"""Whatever a lost site made after its backup is foreign to the restored one."""

import json
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest
from asking import line, open_points, report, running, scada_api, topology
from circuit import chain, iso
from harness import BINARY, Watch, end, meridian, wait_for
from http_client import Api
from lab import edit_rows, estimates, following, let_pass, promise, soon
from meridian import Estimate, Site, Subscription
from meridian.roster import Roster
from meridian.site import holder_of
from shelves import saved_span
from substations import mesh


def back_up(site):
    wait_for(lambda: site.run("backup", site.logs / "backup", check=False).returncode == 0, "a backup")


def readmit(folder):
    wait_for(lambda: meridian("readmit", folder, check=False).returncode == 0, "the readmission")


def lose_and_restore(site, readmits=True):
    site.kill(*site.nodes)
    shutil.rmtree(site.folder)
    meridian("restore", site.logs / "backup", site.folder)
    site.start(*site.nodes)
    if readmits:
        readmit(site.folder)
    site.wait_ready()


def add_operator(site):
    site.run("user add", "ana", "--role", "operator")
    return shutil.copytree(site.folder / "bundles/users/ana", site.logs / "laptop")


def gets_in(bundle):
    return meridian("audit", bundle, check=False).returncode == 0


def test_a_user_who_was_added_after_the_backup_can_be_removed_from_the_restored_site(lab):
    site = running(lab)
    back_up(site)
    laptop = add_operator(site)
    lose_and_restore(site)
    site.run("user add", "ana", "--role", "operator")
    site.run("user remove", "ana")
    time.sleep(2)
    promise(not soon(lambda: meridian("switch", laptop, 1, 2, "open", check=False).returncode == 0, 10),
            "the removed user has opened a line")


def test_a_bundle_drops_the_changes_that_the_restored_site_lacks(lab):
    site = running(lab)
    laptop = add_operator(site)
    back_up(site)
    meridian("hold", laptop, "blizzard", "--from", iso(time.time() - 2), "--to", iso(time.time()))
    lose_and_restore(site)
    assert "blizzard" not in site.run("audit").stdout
    done = meridian("audit", laptop, check=False)
    promise(done.returncode or "blizzard" not in done.stdout, "it shows a hold that the site lacks")


def test_only_the_backups_certificates_and_new_ones_get_in_through_two_restores(lab):
    site = running(lab)

    def add(name):
        site.run("user add", name, "--role", "operator")
        return shutil.copytree(site.folder / "bundles/users" / name, site.logs / name)

    kept = add("kept")
    back_up(site)
    lost = add("lost")
    lose_and_restore(site)
    between = add("between")
    meridian("hold", kept, "blizzard", "--from", iso(time.time() - 2), "--to", iso(time.time()))
    assert [gets_in(one) for one in (kept, lost, between)] == [True, False, True]
    lose_and_restore(site)
    assert "blizzard" not in meridian("audit", kept).stdout and not gets_in(between)
    later = add("later")
    shutil.rmtree(site.logs / "backup")
    back_up(site)
    lose_and_restore(site)
    assert [gets_in(one) for one in (kept, lost, between, later)] == [True, False, False, True]


def test_a_restore_on_the_old_machines_works_after_a_new_authority(lab):
    site = running(lab)
    laptop = add_operator(site)
    back_up(site)
    site.run("authority renew")
    site.run("credential renew", "users")
    wait_for(lambda: site.run("credential retire", check=False).returncode == 0, "the old ones to end")
    later = shutil.copytree(site.folder / "changes", site.logs / "later")
    site.kill(*site.nodes)
    shutil.rmtree(site.folder)
    meridian("restore", site.logs / "backup", site.folder)
    own = set((site.folder / "changes").iterdir())
    shutil.copytree(later, site.folder / "changes", dirs_exist_ok=True)
    site.start(*site.nodes)
    wait_for(lambda: all(list(site.folder.glob(f"data/{name}/change-*")) for name in site.nodes), "a start")
    for file in set((site.folder / "changes").iterdir()) - own:
        file.unlink()
    readmit(site.folder)
    site.wait_ready()
    site.run("user add", "eve")
    assert gets_in(laptop)


def test_the_surviving_folder_knows_of_the_restore(lab):
    site = lab.simulated("--signed-share", 1).begin()
    back_up(site)
    site.run("key rotate", 1)
    lost = re.findall(r"add key \d+ of", site.run("audit").stdout)
    first = shutil.copytree(site.folder, site.logs / "first", ignore=shutil.ignore_patterns("data"))
    site.kill(*site.nodes)
    shutil.rmtree(site.folder)
    meridian("restore", site.logs / "backup", site.folder)
    site.start(*site.nodes)
    readmit(site.folder)
    wait_for(lambda: meridian("key", "rotate", first, 1, check=False).returncode == 0, "a new key")
    assert lost[-1] not in site.run("audit").stdout


def test_a_restored_folder_voids_nothing_of_a_site_that_runs_on(lab):
    site = running(lab)
    back_up(site)
    laptop = add_operator(site)
    meridian("restore", site.logs / "backup", site.logs / "copy")
    for command in ("audit",), ("export", "--from=-2s", "--to=-1s"):
        done = meridian(command[0], site.logs / "copy", *command[1:], check=False)
        assert done.returncode == 1 and "another copy" in done.stderr
    assert gets_in(laptop)


def test_a_restore_of_a_machine_that_stopped_between_its_folders_runs_again(lab):
    site, data = lab.wired(), lab.folder / "data"
    machine, other = (site.nodes[name]["machine"] for name in ("store-1", "estimator-1"))
    site.config.write_text(site.config.read_text().replace(f'machine = "{other}"', f'machine = "{machine}"'))
    back_up(site.begin())
    words = "restore", site.logs / "backup", data, "--machine", machine
    meridian(*words)
    shutil.rmtree(data / "store-1")
    done = meridian(*words, check=False)
    promise(done.returncode == 0, done.stderr)
    shutil.rmtree(data / "store-1")
    (data / "estimator-1/changes-fetched").touch()
    assert "replaces nothing" in meridian(*words, check=False).stderr


def test_a_restored_site_does_not_take_old_switch_positions_for_fresh(lab):
    site = running(lab, mesh())
    api = scada_api(site)
    report(api, line(4, 5, False))
    wait_for(lambda: open_points(api), "the report to take effect")
    back_up(site)
    report(api, line(4, 5, True))
    lose_and_restore(site)

    def passes_for_fresh():
        report(api)
        with api.open("live") as stream:
            record = json.loads(stream.readline())
        return (record["type"] == "estimate" and "model unconfirmed" not in str(record)
                and not topology(api)["feed"]["stale"]
                and [one for one in open_points(api) if one["quality"] == "good"])

    promise(not (old := soon(passes_for_fresh, 20)), old)


def test_a_heartbeat_that_comes_before_the_stores_answer_leaves_a_restored_feed_stale(lab):
    def tell_stores(which):
        for name in site.role("store"):
            site.running[name].send_signal(which)

    site = running(lab, mesh())
    report(api := scada_api(site), line(4, 5, False))
    back_up(site)
    lose_and_restore(site)
    wait_for(lambda: api.open("model").status == 200, "the gateway")
    tell_stores(signal.SIGSTOP)
    (waking := threading.Timer(0.7, tell_stores, [signal.SIGCONT])).start()
    request = b'{"points": []}', {"Content-Type": "application/json"}
    answer = wait_for(lambda: (got := api.open("topology", *request)).status == 200 and json.load(got), "200")
    waking.join()
    assert answer.get("needs_scan")


def test_a_restored_sites_feed_is_stale_until_a_scan_even_with_the_old_times(lab):
    site = running(lab, mesh())
    api = scada_api(site)
    scan = [point | {"time": iso(time.time() - 60)}
            for point in (line(4, 5, False), line(1, 2, True), line(2, 3, True))]
    report(api, *scan)
    back_up(site)
    lose_and_restore(site)

    def is_asked_for_a_scan(*points):
        request = json.dumps({"points": points}).encode(), {"Content-Type": "application/json"}
        return "needs_scan" in wait_for(
            lambda: (got := api.open("topology", *request)).status == 200 and json.load(got), "an answer")

    assert is_asked_for_a_scan() and is_asked_for_a_scan(scan[1])
    [point] = wait_for(lambda: open_points(api), "the report to take effect")
    assert point["quality"] == "doubtful" and topology(api)["feed"]["stale"]
    assert not is_asked_for_a_scan(*scan)
    wait_for(lambda: [one["quality"] for one in open_points(api)] == ["good"], "the scan to take effect")
    assert not topology(api)["feed"]["stale"]


def test_running_subscribers_come_back_to_a_site_that_was_restored_from_before_a_renewal(lab):
    def hand_over():
        site.run("bundle")
        return shutil.copytree(site.folder / "bundles/users/ana", site.logs / "viewer", dirs_exist_ok=True)

    def await_estimates():
        start = time.time()
        while type(record := next(feed)) is not Estimate or record.time.timestamp() < start:
            promise(time.time() < start + 40, "Python's subscriber stays dark")
        promise(soon(lambda: estimates(watch.records(), start), 40), "`watch` stays dark")

    site = running(lab)
    site.run("user add", "ana", "--role", "viewer")
    back_up(site)
    site.run("credential renew", "nodes")
    wait_for(lambda: site.run("credential retire", check=False).returncode == 0, "the retirement")
    bundle = hand_over()
    assert Site.load(bundle).revoked_serials
    with (site.logs / "viewer.jsonl").open("wb") as output:
        watch = Watch(subprocess.Popen([BINARY, "watch", bundle, "--json"], stdout=output), Path(output.name))
    lab.callback(watch.process.wait)
    lab.callback(watch.process.kill)
    with Subscription(Site.load(bundle)) as feed:
        await_estimates()
        lose_and_restore(site)
        hand_over()
        await_estimates()


@pytest.mark.parametrize("signing", ["ed25519", "mac"])
def test_frames_under_a_lost_key_are_archived_after_two_rotations(lab, signing):
    site = running(lab, chain(3, signed=(1,)))
    if signing == "mac":
        site.stage("mac", lambda model: edit_rows(
            model / "stations.csv", lambda row: {"signed": "mac" if row["station"] == "1" else "no"}))
        site.change_model("model activate", "mac")
    bundle = site.run("bundle", "--stations", 1).stdout.strip()
    back_up(site)
    end(site.agents[1])
    lose_and_restore(site)
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    site.run("key rotate")
    field = shutil.copytree(bundle, lab.folder / "field")
    [key] = field.glob("credentials/station-*.key")  # As an earlier restore's, which drew the same number.
    key.write_text(re.sub("[0-9a-f]{64}", lambda secret: secret[0][::-1], key.read_text()))
    own, site.folder = site.folder, field
    site.spawn("agent", 1, site.meters[1].address, "--spool", lab.folder / "spool")
    site.folder, sent = own, len(site.meters[1].delivered)
    wait_for(lambda: len(site.meters[1].delivered) > sent + site.rate, "frames under the lost key")
    span = let_pass(1)
    site.run("key rotate")
    shutil.copytree(bundle, field, dirs_exist_ok=True, copy_function=shutil.copy)
    saved_span(site)
    promise(soon(lambda: not site.lacking(1, *span), 5), "they go on waiting")


def test_a_restored_feed_is_stale_until_all_its_points_are_reported_again(lab):
    site = running(lab, mesh())
    scan = [line(4, 5, False), line(1, 2, True), line(2, 3, True), line(1, 3, True)]
    report(api := scada_api(site), *scan)
    back_up(site)
    lose_and_restore(site)
    wait_for(lambda: open_points(api), "the backup's positions")

    def is_fresh():
        report(api, *scan[1:])
        return not topology(api)["feed"]["stale"]

    promise(not soon(is_fresh, 30), "it is fresh, though the open line is known only from the backup")
    request = b'{"points": [], "ends_scan": true}', {"Content-Type": "application/json"}
    assert "needs_scan" not in json.load(api.open("topology", *request))
    wait_for(is_fresh, "the feeder's word that it has no other points")
    assert [one["quality"] for one in open_points(api)] == ["doubtful"]


def test_a_user_who_was_removed_since_the_backup_stays_out_after_a_restore(lab):
    site = running(lab)
    laptop = add_operator(site)
    back_up(site)
    assert gets_in(laptop)
    site.run("user remove", "ana")
    lose_and_restore(site, readmits=False)
    promise(not soon(lambda: meridian("switch", laptop, 1, 2, "open", check=False).returncode == 0, 30),
            "the removed user has opened a line")
    site.run("user remove", "ana")
    assert "ana" not in site.run("readmit").stdout and not gets_in(laptop)


def node_is_accepted(site, name, certificate):
    """Whether the site deals with that node once it shows that certificate."""
    own = site.folder / f"credentials/{name}.pem"
    kept = own.read_bytes()
    site.kill(name)
    own.write_bytes(certificate)
    site.launch(name)

    def answer():
        return next(node for node in site.status()["nodes"] if node["name"] == name)

    wait_for(lambda: "serial" in answer().get("detail", {}), "the node to show its certificate")
    is_accepted = answer()["up"]
    site.kill(name)
    own.write_bytes(kept)
    site.start(name)
    return is_accepted


def test_no_certificate_that_a_node_had_before_a_restore_counts_after_it(lab):
    def certificates():
        return {name: (site.folder / f"credentials/{name}.pem").read_bytes() for name in names}

    site, names = running(lab), ("store-1", "estimator-2", "gateway-2", "concentrator-1")
    back_up(site)
    at_the_backup = certificates()
    site.run("credential renew", *names)
    since = certificates()
    site.run("credential revoke", *names)
    lose_and_restore(site)
    assert node_is_accepted(site, "store-1", certificates()["store-1"])
    for name, certificate in *at_the_backup.items(), *since.items():
        promise(not node_is_accepted(site, name, certificate), f"{name} is accepted again")


@pytest.mark.parametrize("is_renewed", [False, True])
def test_no_subscriber_of_a_restored_site_takes_a_gateway_that_the_lost_one_revoked(lab, is_renewed):
    site = running(lab)
    back_up(site)
    if is_renewed:
        site.run("credential renew", "gateway-2")
    stolen = (own := site.folder / "credentials/gateway-2.pem").read_bytes()
    site.run("credential revoke", "gateway-2")
    lose_and_restore(site)
    site.kill(*site.role("gateway"))
    own.write_bytes(stolen)
    site.launch("gateway-2")
    wait_for(lambda: any("serial" in node.get("detail", {}) for node in site.status()["nodes"]
                         if node["name"] == "gateway-2"), "the gateway")
    gateway, bundle = site.nodes["gateway-2"], Site.load(site.folder)
    with bundle.tls().wrap_socket(socket.create_connection((gateway["host"], gateway["link_port"]))) as link:
        serial = holder_of(link).serial
    assert not any(Roster(bundle, None).admits(one, serial) for one in bundle.gateways)


def test_nodes_that_a_restore_could_not_certify_anew_must_be_so_once_the_key_is_found(lab):
    site = running(lab)
    key = (site.folder / "credentials/authority.key").rename(lab.folder / "authority.key")
    wait_for(lambda: site.run("backup", site.logs / "backup", check=False).returncode == 3, "a backup")
    site.kill(*site.nodes)
    shutil.rmtree(site.folder)
    done = meridian("restore", site.logs / "backup", site.folder, check=False)
    assert "keep their certificates" in done.stdout
    key.rename(site.folder / "credentials/authority.key")
    site.start(*site.nodes)
    wait_for(lambda: "from before the restore" in site.run("readmit", check=False).stderr, "a refusal")
    site.run("credential renew", "nodes")
    wait_for(lambda: site.run("credential retire", "nodes", check=False).returncode == 0, "the retirement")
    readmit(site.folder)
    site.wait_ready()


def test_a_restored_site_saves_frames_and_grants_nothing_until_it_is_readmitted(lab):
    site = running(lab)
    laptop = add_operator(site)
    token = site.run("user add", "board", "--role", "viewer", "--token").stdout.strip()
    first = shutil.copytree(site.folder, site.logs / "first", ignore=shutil.ignore_patterns("data"))
    back_up(site)
    lose_and_restore(site, readmits=False)
    assert not gets_in(laptop) and not gets_in(first) and Api(site, token=token).open("model").status == 401
    assert "meridian readmit" in site.run("status").stdout
    assert "meridian readmit" in site.run("doctor", check=False).stdout
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    saved_span(site)
    feed = site.watch()
    records = following(feed, 6)
    assert records and not estimates(records)

    assert "admin, ana, board" in site.run("readmit").stdout
    assert gets_in(laptop) and gets_in(first)
    wait_for(lambda: Api(site, token=token).open("model").status == 200, "the token to count")
    [record, *_] = wait_for(lambda: estimates(feed.records()), "estimates")
    with Subscription(Site.load(site.folder)) as python_feed:
        assert next(one for one in python_feed if type(one) is Estimate).epoch == record["epoch"] > 0
    assert "nobody is suspended" in site.run("readmit", check=False).stderr


def run_aside(lab, output, *words):
    with output.open("ab") as file:
        process = subprocess.Popen(words, stdout=file)
    lab.callback(process.wait)
    lab.callback(process.kill)
    return process


def watch_with(lab, program, folder):
    output = lab.folder / "watch.jsonl"
    return Watch(run_aside(lab, output, program, "watch", folder, "--json"), output)


def test_a_version_of_an_epoch_has_one_content_though_the_original_runs_beside_a_restored_site(lab):
    site, copy = running(lab), lab.folder / "copy"
    site.meters[1].clients_max = 6
    back_up(site)
    site.change_model("station remove", 3)
    site.kill(*site.nodes)
    hosts = ",".join({f"{node['machine']}=127.0.9.1" for node in site.nodes.values()})
    meridian("restore", site.logs / "backup", copy, "--host", hosts)
    for name in site.nodes:
        run_aside(lab, lab.folder / "copy.log", BINARY, "node", copy, name)
    site.start(*site.nodes)
    readmit(copy)
    restored = watch_with(lab, BINARY, copy)

    def contents(feed):
        return {(one["time"], one["version"]): (one.get("epoch", 0), one["digest"])
                for one in estimates(feed.records())}

    shared = wait_for(lambda: contents(site.feed).keys() & contents(restored).keys(), "estimates of both")
    ours, theirs = contents(site.feed), contents(restored)
    assert all(ours[key][0] == 0 < theirs[key][0] for key in shared)

    # A subscriber that knows of the restore, and can reach only the original.
    stray = shutil.copytree(site.folder, lab.folder / "stray", ignore=shutil.ignore_patterns("data"))
    [epoch] = [file for file in (copy / "changes").iterdir() if b"action 50" in file.read_bytes()]
    shutil.copy(epoch, stray / "changes")
    gateways = json.loads((stray / "gateways.json").read_text())
    gateways["changes"] = json.loads((copy / "gateways.json").read_text())["changes"]
    (stray / "gateways.json").write_text(json.dumps(gateways))
    output = lab.folder / "stray.jsonl"
    misled = Watch(run_aside(lab, output, BINARY, "watch", stray, "--json"), output)
    with Subscription(Site.load(stray)) as python_feed:
        assert not any(type(next(python_feed)) is Estimate for _ in range(3 * site.rate))
    assert not estimates(misled.records())
