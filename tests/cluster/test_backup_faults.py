"""No run makes a backup worse, a sound one restores, and the restored site keeps what it was given."""

import csv
import fcntl
import random
import re
import shutil
import signal
import subprocess
import time
from datetime import datetime, timezone

import pytest
from harness import ROOT, end, meridian, read_rows, wait_for
from test_backup import flip, span, wait_caught_up, without_paths
from test_devices import expect_archived, make_device, make_site  # noqa: F401

RATE = 120


def verify(backup):
    return meridian("backup", "verify", backup, check=False)


def restore(cluster, backup, has_idle_cell=False):
    cluster.close()
    shutil.rmtree(cluster.folder)
    done = meridian("restore", backup, cluster.folder)
    cluster.spawn("up")
    wait_for(lambda: all(node["up"] for node in cluster.status()["nodes"]), "the nodes to answer")
    wait_for(lambda: cluster.run("readmit", check=False).returncode == 0, "the readmission")
    if not has_idle_cell:
        cluster.wait_up()
    wait_caught_up(cluster)
    return done


def times_of(window):
    return [datetime.fromtimestamp(one * 512 / RATE - 0.001, timezone.utc) for one in (window, window + 1)]


def frames(cluster, window):
    times = times_of(window)
    return without_paths(cluster.run("export", *span(*times), "--format", "frames", check=False).stdout)[1:]


@pytest.fixture
def with_a_window(make_cluster):
    """A running site, and a full window that has its receipt."""
    cluster = make_cluster("--grid", ROOT / "examples/five-buses/grid.raw", "--rate", RATE)
    cluster.up()
    time.sleep(1)  # Frames are due, and none comes.
    cluster.simulate()
    cluster.wait_ready()
    wait_caught_up(cluster)
    window = int(time.time() * RATE) // 512 + 1
    wait_for(lambda: len(list(cluster.folder.glob(f"data/*/receipts/*/{window + 1:012}"))) == 5, "receipts")
    wait_for(lambda: time.time() > (window + 1) * 512 / RATE + 23, "the last version of an estimate")
    return cluster, window


def test_a_backup_keeps_its_good_keys_and_restores_beside_stray_files(idle_cluster, tmp_path):
    cluster, backup = idle_cluster, tmp_path / "backup"
    wait_caught_up(cluster)
    cluster.run("user add", "ana", "--role", "operator")

    def serials():
        return {row.split()[2] for row in cluster.run("user list").stdout.splitlines() if row[:4] == "ana "}

    first = serials()
    cluster.run("credential renew", "ana")
    cluster.run("credential revoke", *(serials() - first))
    users = cluster.folder / "bundles/users"
    (users / "ana.zip").write_text("sent by mail")
    shutil.copytree(users / "ana", users / "ana (copy)")
    cluster.run("backup", backup)

    def change_a_digit(file):
        text = file.read_text()
        file.write_text(text[:-2] + ("1" if text[-2] == "0" else "0") + "\n")

    signer = read_rows(cluster.folder / "station_keys.csv")[0]["station"]
    spoilers = {
        "credentials/estimators.key": change_a_digit,
        f"credentials/station-{signer}.key": change_a_digit,
        "credentials/authority.key": lambda file: file.unlink(),
        "credentials/stores.key": lambda file: file.write_text(""),
        "credentials/store-1.pem": lambda file: shutil.copy(file.with_name("store-2.pem"), file),
        f"credentials/station-{signer}.pem": lambda file: file.write_bytes(file.read_bytes()[::-1]),
        "channels.csv": lambda file: file.write_text("".join(file.read_text().splitlines(True)[:-1])),
    }
    good = {name: (cluster.folder / name).read_bytes() for name in spoilers}
    for name, spoil in spoilers.items():
        spoil(cluster.folder / name)
        done = cluster.run("backup", backup, check=False)
        assert done.returncode == 3 and f"the site's {name} is" in done.stderr
    with (backup / "lock").open() as lock:  # As another machine's reader shows over NFS.
        fcntl.flock(lock, fcntl.LOCK_SH)
        assert "another command is using" in cluster.run("backup", backup, check=False).stderr
    assert verify(backup).returncode == 0
    restore(cluster, backup)
    del good["credentials/store-1.pem"]  # Every node gets a new one. `verify` has checked this copy.
    assert {name: (cluster.folder / name).read_bytes() for name in good} == good
    meridian("audit", users / "ana")


def test_a_backup_says_so_when_the_stores_have_lost_saved_frames(with_a_window, tmp_path):
    cluster, window = with_a_window
    holders = {file.relative_to(cluster.folder).parts[1]
               for file in cluster.folder.glob(f"data/**/{window:012}-*.segment")}
    cluster.kill(*holders)
    for file in cluster.folder.glob(f"data/**/{window:012}-*.segment"):
        file.unlink()
    for name in sorted(holders)[:3]:
        shutil.rmtree(cluster.data_folder(name))
    cluster.start(*holders)
    wait_caught_up(cluster)
    for _ in range(2):
        done = cluster.run("backup", tmp_path / "backup", check=False)
        assert done.returncode == 3 and "couldn't give all that was saved" in done.stderr


def test_the_only_copy_outlasts_stopped_prunes_mending_and_the_restored_retention(with_a_window, tmp_path):
    cluster, window = with_a_window
    backup, chance = tmp_path / "backup", random.Random(52)
    saved = frames(cluster, window)
    assert len(saved) >= 512
    cluster.run("backup", backup)

    def restored_segments():
        shutil.rmtree(tmp_path / "trial", ignore_errors=True)
        meridian("restore", backup, tmp_path / "trial")
        return [file.read_bytes() for file in sorted(tmp_path.glob(f"trial/data/**/{window:012}-*.segment"))]

    def stop_a_prune():
        indexes = set(backup.glob("archive/*/index-*[0-9]"))
        wait_for(lambda: time.time() > (backup / "manifest").stat().st_mtime + 5, "a new window")
        run = cluster.spawn("backup", backup, "--prune", "--mb-per-s", 0.03)
        wait_for(lambda: set(backup.glob("archive/*/index-*[0-9]")) - indexes, "its first checkpoint")
        run.kill()
        assert run.wait() == -9

    def mend_while_spoilt(pattern, place):
        """The fault passes, as a bad cable's does."""
        file = max(backup.glob(pattern), key=lambda one: one.stat().st_size)
        flip(file, place)
        done = cluster.run("backup", backup, "--mend", check=False)
        assert done.returncode == 3 and "keeps its damaged files" in done.stderr
        assert verify(backup).returncode == 1
        flip(file, place)

    def back_up_without(pattern):
        files = {file: file.read_bytes() for file in backup.glob(pattern)}
        for file in files:
            file.unlink()
        done = cluster.run("backup", backup, check=False)
        assert done.returncode == 3 and "keeps its damaged files" in done.stderr
        assert verify(backup).returncode == 1
        for file, content in files.items():
            file.write_bytes(content)

    at_first = restored_segments()
    assert len(at_first) >= 3
    cluster.run("retention", 10)
    wait_for(lambda: not list(cluster.folder.glob(f"data/**/{window:012}-*.segment")), "the window to go")
    segment, page = f"archive/*/{window:012}-*.segment", next(backup.glob(f"archive/*/{window:012}-*")).parent
    steps = [lambda: mend_while_spoilt(segment, chance.randrange(1000)),
             lambda: mend_while_spoilt(segment, -1 - chance.randrange(40)),
             lambda: mend_while_spoilt(f"summaries/{page.name}/*.tables", -1),
             lambda: cluster.run("key renew-secret")]
    chance.shuffle(steps)
    steps += [lambda: back_up_without(f"archive/{page.name}/*"),
              lambda: back_up_without(f"archive/{page.name}/index-*")]
    for step in [stop_a_prune, *steps]:
        step()
        cluster.run("backup", backup)
        assert verify(backup).returncode == 0
        assert restored_segments() == at_first
        assert not list(tmp_path.glob("trial/data/*/reserve"))

    assert "--release" in restore(cluster, backup).stdout
    cluster.simulate()
    later = f"data/**/{int(time.time() * RATE) // 512 + 1:012}-*.segment"
    wait_for(lambda: list(cluster.folder.glob(later)), "a new window")
    wait_for(lambda: not list(cluster.folder.glob(later)), "retention to delete that")
    assert frames(cluster, window) == saved
    cluster.run("hold", "restored", "--release", "--all")
    wait_for(lambda: not frames(cluster, window), "the hold to end")


@pytest.mark.parametrize("change", ["hold", "retention"])
def test_a_prune_spares_what_a_change_during_its_run_keeps(with_a_window, tmp_path, change):
    cluster, window = with_a_window
    backup, saved = tmp_path / "backup", frames(cluster, window)
    cluster.run("backup", backup)
    cluster.run("retention", 10)
    wait_for(lambda: not list(cluster.folder.glob(f"data/**/{window:012}-*.segment")), "the window to go")
    indexes = set(backup.glob("archive/*/index-*[0-9]"))
    run = cluster.spawn("backup", backup, "--prune", "--mb-per-s", 0.03)
    wait_for(lambda: set(backup.glob("archive/*/index-*[0-9]")) - indexes, "its first checkpoint")
    run.send_signal(signal.SIGSTOP)
    cluster.run(change, *(("late", *span(*times_of(window))) if change == "hold" else (0,)))
    run.send_signal(signal.SIGCONT)
    run.wait(120)
    cluster.run("backup", backup, "--prune")
    restore(cluster, backup)
    assert frames(cluster, window) == saved


@pytest.mark.parametrize("way", ["at once", "secret later", "higher keys"])
def test_frames_under_keys_from_after_the_backup_wait(make_site, make_device, tmp_path, way):  # noqa: F811
    device = make_device(60, [1, 2])
    cluster = make_site({1: {"signed": "yes"}, 2: {"signed": "mac"}})
    cluster.up()
    wait_caught_up(cluster)
    bundle, field = cluster.run("bundle", "--stations", "1,2").stdout.strip(), tmp_path / "field"
    cluster.run("backup", tmp_path / "backup")

    def rotate():
        cluster.run("key renew-secret")
        cluster.run("key rotate")
        shutil.copytree(bundle, field, dirs_exist_ok=True, copy_function=shutil.copy)

    if way == "higher keys":  # As an earlier restore of the backup may have made.
        cluster.run("key renew-secret")
    rotate()
    restore(cluster, tmp_path / "backup")
    own, cluster.folder = cluster.folder, field
    cluster.spawn("agent", "1,2", device.address, "--spool", tmp_path / "spools")
    cluster.folder = own
    wait_for(lambda: len(device.delivered) > 240, "frames under the lost keys")
    under_lost_keys = device.delivered[:]
    if way == "secret later":
        cluster.run("key rotate")
    rotate()
    for station in 1, 2:
        expect_archived(cluster, station, device.rate, under_lost_keys)


def test_frames_wait_under_a_lost_key_whose_number_is_given_again(make_site, make_device,  # noqa: F811
                                                                  tmp_path):
    device = make_device(60, [1, 2])
    cluster = make_site({1: {"signed": "yes"}, 2: {"signed": "mac"}})
    cluster.up()
    wait_caught_up(cluster)
    bundle, field = cluster.run("bundle", "--stations", "1,2").stdout.strip(), tmp_path / "field"
    cluster.run("backup", tmp_path / "backup")
    restore(cluster, tmp_path / "backup")
    cluster.run("key rotate")
    shutil.copytree(bundle, field)
    keys = list(field.glob("credentials/station-*.key"))
    assert len(keys) == 2
    for key in keys:  # As an earlier restore's, which drew the same numbers.
        key.write_text(re.sub("[0-9a-f]{64}", lambda secret: secret[0][::-1], key.read_text()))
    own, cluster.folder = cluster.folder, field
    cluster.spawn("agent", "1,2", device.address, "--spool", tmp_path / "spools")
    cluster.folder = own
    wait_for(lambda: len(device.delivered) > 240, "frames under the lost keys")
    under_lost_keys = device.delivered[:]
    shutil.copytree(bundle, field, dirs_exist_ok=True, copy_function=shutil.copy)
    for station in 1, 2:
        expect_archived(cluster, station, device.rate, under_lost_keys)


def test_one_restored_store_brings_no_doubt_to_a_healthy_site(with_a_window, tmp_path):
    cluster, window = with_a_window
    made = datetime.fromtimestamp((cluster.folder / "meridian.toml").stat().st_mtime, timezone.utc)
    with_a_gap = "completeness", *span(made, times_of(window)[0])
    before = cluster.run(*with_a_gap).stdout
    [station] = csv.DictReader(before.splitlines())
    assert int(station["present"]) < int(station["due"])
    cluster.run("backup", tmp_path / "backup")
    meridian("restore", tmp_path / "backup", tmp_path / "trial")
    cluster.kill("store-1")
    shutil.rmtree(cluster.data_folder("store-1"))
    (tmp_path / "trial/data/store-1").rename(cluster.data_folder("store-1"))
    cluster.start("store-1")
    wait_caught_up(cluster)
    cluster.wait_ready()
    assert cluster.run(*with_a_gap).stdout == before


def test_a_restored_site_doubts_nothing_for_an_idle_cell(with_a_window, tmp_path):
    cluster, window = with_a_window
    read = "history", *span(*times_of(window)), "--buses", 1
    history = cluster.run(*read).stdout
    cluster.run("roster add-cell")
    cluster.run("backup", tmp_path / "backup")
    restore(cluster, tmp_path / "backup", has_idle_cell=True)
    wait_for(lambda: cluster.run(*read, check=False).returncode == 0, "a complete read")
    assert cluster.run(*read).stdout == history


def test_a_backup_outlasts_damaged_indexes_and_sees_a_file_rewritten_in_place(with_a_window, tmp_path):
    cluster, window = with_a_window
    backup, trend = tmp_path / "backup", ("trend", *span(*times_of(window)), "--buses", 1, "--points", 1)
    cluster.run("retention", 10, "--summaries", 0)
    wait_for(lambda: not list(cluster.folder.glob(f"data/**/{window:012}-*.segment")), "the window to go")
    summary = cluster.run(*trend).stdout
    for text in "old", "new":
        (cluster.data_folder("store-2") / "novel").write_text(text)
        cluster.run("backup", backup)
    for index in backup.glob("summaries/*/*.index"):
        flip(index, 20)
    cluster.close()
    shutil.rmtree(cluster.folder)
    assert meridian("restore", backup, cluster.folder, check=False).returncode == 3
    cluster.up()
    wait_caught_up(cluster)
    assert cluster.run(*trend, check=False).stdout == summary
    assert (cluster.data_folder("store-2") / "novel").read_text() == "new"
    cluster.run("retention", 10, "--summaries", 10)
    cluster.run("hold", "restored", "--release", "--all")
    cluster.simulate()
    wait_for(lambda: cluster.run(*trend, check=False).stdout != summary, "the site's summary to go")
    cluster.run("backup", backup, "--mend")
    assert verify(backup).returncode == 0


@pytest.mark.parametrize("kept", [(), ("--estimates", 0)], ids=["nothing", "estimates"])
def test_a_backup_on_a_full_disk_can_be_pruned(make_cluster, tmp_path, request, kept):
    disk = tmp_path / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "none", disk], capture_output=True).returncode != 0:
        pytest.skip("it takes the right to mount a small disk")
    request.addfinalizer(lambda: subprocess.run(["umount", disk], check=True))
    cluster = make_cluster("--rate", RATE)
    cluster.up()
    simulator = cluster.simulate()
    cluster.wait_ready()
    wait_caught_up(cluster)
    time.sleep(40)
    cluster.run("backup", disk / "backup")
    window, used = int(time.time() * RATE) // 512 - 1, shutil.disk_usage(disk).used
    content = used - sum(file.stat().st_size for file in disk.glob("backup/reserve"))
    subprocess.run(["mount", "-o", f"remount,size={used + content // 10}", disk], check=True)
    cluster.run("retention", 5, *kept)
    wait_for(lambda: not frames(cluster, window), "the frames to go")
    end(simulator)
    cluster.kill(*cluster.names("estimator"))
    assert "No space left" in cluster.run("backup", disk / "backup", check=False).stderr
    assert "disk is full" in cluster.run("backup", disk / "backup", "--prune").stderr
    assert verify(disk / "backup").returncode == 0


def test_an_earlier_authority_replaces_nothing_in_a_backup(idle_cluster, tmp_path):
    cluster, backup = idle_cluster, tmp_path / "backup"
    wait_caught_up(cluster)

    def authority_in(folder):
        return {name: (folder / name).read_bytes()
                for name in ("credentials/authority.key", "credentials/authority.crt")}

    old = authority_in(cluster.folder)
    cluster.run("authority renew")
    new = authority_in(cluster.folder)
    cluster.run("backup", backup)
    for name, content in old.items():
        (cluster.folder / name).write_bytes(content)
        done = cluster.run("backup", backup, check=False)
        assert done.returncode == 3 and f"the site's {name} is" in done.stderr
    meridian("restore", backup, tmp_path / "restored")
    assert authority_in(tmp_path / "restored") == new
