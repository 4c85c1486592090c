"""A site is backed up while it runs, loses every machine, and lives again."""

import json
import shutil
import time
from datetime import datetime, timedelta, timezone
from types import SimpleNamespace

import pytest

from harness import ROOT, Cluster, end, meridian, wait_for
from http_client import Api


def now():
    return datetime.now(timezone.utc)


def span(start, stop):
    return "--from", start.isoformat(), "--to", stop.isoformat()


def wait_caught_up(cluster, key="caught_up"):
    wait_for(lambda: all(node["detail"].get(key) for node in cluster.status()["nodes"]
                         if node["role"] == "store"), key)


def fetched_mb(done):
    return float(done.stdout.split()[-2])


def flip(file, at):
    content = bytearray(file.read_bytes())
    content[at] ^= 1
    file.write_bytes(content)


def segments_at(backup, moment):
    return sorted(backup.glob(f"archive/*/{int(moment.timestamp() * 60) // 512:012}-*.segment"))


@pytest.fixture(scope="module")
def lost(tmp_path_factory):
    """What is left of a site: its backup, and what it had answered."""
    scratch = tmp_path_factory.mktemp("lost")
    cluster = Cluster(scratch)
    kept = SimpleNamespace(cluster=cluster, backup=scratch / "backup")
    try:
        cluster.up()
        simulator = cluster.simulate()
        cluster.wait_ready()
        wait_caught_up(cluster)
        start = now() + timedelta(seconds=2)
        kept.early = start, start + timedelta(seconds=4)
        cluster.run("user add", "ana", "--role", "operator")
        cluster.run("backup", kept.backup)
        # From a bundle, so that the site's folder hasn't seen it.
        meridian("hold", cluster.folder / "bundles/users/ana", "storm", *span(*kept.early))
        line = Api(cluster).whole_estimate(flows="true")["flows"][0]
        cluster.run("switch", line["bus"], line["to_bus"], "open", "--circuit", line["circuit"])
        kept.switching = cluster.watch().next(lambda record: "switching" in record)["switching"]
        receipt = f"receipts/*/{int(kept.early[1].timestamp() * 60) // 512 + 1:012}"
        wait_for(lambda: list(cluster.data_folder("store-1").glob(receipt)), "receipts")
        wait_for(lambda: now() > kept.early[1] + timedelta(seconds=23), "the last version of an estimate")

        before = meridian("backup", "verify", kept.backup).stdout
        files = set(kept.backup.rglob("*.segment"))
        killed = cluster.spawn("backup", kept.backup, "--mb-per-s", 0.5)
        wait_for(lambda: set(kept.backup.rglob("*.segment")) > files, "the backup to be under way")
        kept.second_at_once = cluster.run("backup", kept.backup, check=False)
        killed.kill()
        assert killed.wait() == -9
        kept.around_the_kill = before, meridian("backup", "verify", kept.backup).stdout

        (cluster.data_folder("store-2") / "novel").mkdir()
        (cluster.data_folder("store-2") / "novel/kind").write_bytes(bytes(range(256)) * 5000)
        cluster.kill("store-1")
        kept.large = cluster.run("backup", kept.backup)
        kept.small = cluster.run("backup", kept.backup)
        flip(max(segments_at(kept.backup, start), key=lambda file: file.stat().st_size), 100)
        kept.mended = cluster.run("backup", kept.backup, "--mend")
        cluster.start("store-1")
        wait_caught_up(cluster)

        last_acknowledged = now() - timedelta(seconds=1)
        cluster.run("backup", kept.backup)
        kept.late = last_acknowledged - timedelta(seconds=1), last_acknowledged
        kept.after = now() + timedelta(seconds=0.2), now() + timedelta(seconds=1)
        time.sleep(1)
        kept.frames = [cluster.run("export", *span(*times), "--format", "frames").stdout
                       for times in (kept.early, kept.late)]
        kept.history = cluster.run("history", *span(*kept.early)).stdout
        assert cluster.run("export", *span(*kept.after)).stdout.count("\n") > 100
        end(simulator)
        cluster.kill("store-1", "store-2", "store-3")
        kept.with_two_stores = cluster.run("backup", kept.backup, check=False)
    finally:
        cluster.close()
    return kept


@pytest.fixture
def cluster(lost):
    shutil.rmtree(lost.cluster.folder, ignore_errors=True)
    yield lost.cluster
    lost.cluster.close()


def without_paths(frames):
    """Which path's copy came first differs from store to store."""
    return [row[:4] + row[6:] for row in (line.split(",") for line in frames.splitlines())]


def test_a_backup_takes_only_what_is_new_and_is_never_left_half_done(lost):
    assert lost.around_the_kill[0] == lost.around_the_kill[1]
    assert "another command is using" in lost.second_at_once.stderr
    assert fetched_mb(lost.small) < fetched_mb(lost.large) - 2
    assert lost.with_two_stores.returncode == 1 and "stays as it was" in lost.with_two_stores.stderr
    assert "is damaged where it holds frames of station" in lost.mended.stderr
    assert "All of it is sound" in meridian("backup", "verify", lost.backup).stdout
    assert lost.backup.stat().st_mode & 0o077 == 0


def test_a_restored_site_has_all_that_was_saved_and_claims_no_more(lost, cluster):
    meridian("restore", lost.backup, cluster.folder)
    assert "replaces nothing" in meridian("restore", lost.backup, cluster.folder, check=False).stderr
    assert (cluster.folder / "credentials/authority.key").stat().st_mode & 0o077 == 0
    assert (cluster.data_folder("store-2") / "novel/kind").read_bytes() == bytes(range(256)) * 5000
    cluster.up()
    cluster.run("readmit")
    cluster.simulate()
    cluster.wait_ready()
    wait_caught_up(cluster, "three_copies")

    for times, frames in zip((lost.early, lost.late), lost.frames):
        again = cluster.run("export", *span(*times), "--format", "frames").stdout
        assert without_paths(again) == without_paths(frames)
    assert cluster.run("history", *span(*lost.early)).stdout == lost.history
    assert cluster.watch().next()["switching"] == lost.switching
    assert "storm" in meridian("audit", cluster.folder / "bundles/users/ana").stdout
    for command in "export", "history", "events":
        assert cluster.run(command, *span(*lost.after), check=False).returncode == 3, command
    # A station may have sent these as backfill after the backup, but no estimate can have come.
    yesterday = span(*(moment - timedelta(days=1) for moment in lost.early))
    assert "unknown whether more frames were saved" in cluster.run("export", *yesterday, check=False).stderr
    assert cluster.run("history", *yesterday).stdout == ""
    assert cluster.run("events", *yesterday).stdout == ""
    cluster.doctor()


def test_a_restored_site_that_starts_without_its_data_claims_nothing(lost, cluster):
    meridian("restore", lost.backup, cluster.folder)
    shutil.rmtree(cluster.folder / "data")
    cluster.up()
    wait_caught_up(cluster)
    assert "unknown whether more" in cluster.run("export", *span(*lost.early), check=False).stderr
    assert "have lost all that this backup has" in cluster.run("backup", lost.backup, check=False).stderr


def test_damage_to_any_file_is_named(lost, tmp_path):
    backup = shutil.copytree(lost.backup, tmp_path / "backup")
    files = [backup / "manifest", backup / "manifest-spare", next(backup.glob("archive/*/index-*")),
             segments_at(backup, lost.early[0])[-1], next(backup.glob("summaries/*/*.index")),
             *(max(backup.glob(pattern), key=lambda file: file.stat().st_size)
               for pattern in ("pieces/*/*", "pieces-spare/*/*", "summaries/*/*.tables"))]
    for file in files:
        content = file.read_bytes()
        for spoil in (lambda: flip(file, 0), lambda: flip(file, len(content) // 2), lambda: flip(file, -1),
                      lambda: file.write_bytes(content[:-1]), file.unlink):
            spoil()
            done = meridian("backup", "verify", backup, check=False)
            assert done.returncode == 1 and f"{file.relative_to(backup)} is damaged" in done.stderr
            file.write_bytes(content)


@pytest.mark.parametrize("spoil, reason", [(lambda file: flip(file, 100), "saved data is missing"),
                                           (lambda file: file.unlink(), "unknown whether more")])
def test_what_a_damaged_backup_lacks_is_reported_by_reads(lost, cluster, tmp_path, spoil, reason):
    backup = shutil.copytree(lost.backup, tmp_path / "backup")
    spoil(segments_at(backup, lost.early[0])[-1])
    shutil.rmtree(backup / "pieces-spare")
    assert meridian("restore", backup, cluster.folder, check=False).returncode == 3
    cluster.up()
    wait_caught_up(cluster)
    assert reason in cluster.run("export", *span(*lost.early), check=False).stderr
    cluster.run("export", *span(*lost.late))


def test_a_backup_goes_into_no_folder_of_anybody_elses(lost, make_cluster, tmp_path):
    other = make_cluster()
    other.up()
    wait_caught_up(other)
    assert "backup of another site" in other.run("backup", lost.backup, check=False).stderr
    assert "is not a backup" in other.run("backup", other.logs, check=False).stderr
    assert "is not a backup" in meridian("restore", other.folder, tmp_path / "new", check=False).stderr


def test_a_backup_has_summaries_and_keeps_expired_frames_until_it_is_pruned(make_cluster, tmp_path):
    cluster = make_cluster("--grid", ROOT / "examples/five-buses/grid.raw", "--rate", 240)
    made = now()
    cluster.up()
    time.sleep(1)  # Frames are due, and none comes.
    cluster.simulate()
    cluster.wait_ready()
    wait_caught_up(cluster)
    window = int(now().timestamp() * 240) // 512 + 2
    times = span(*(datetime.fromtimestamp(one * 512 / 240 - 0.001, timezone.utc)
                   for one in (window, window + 2)))
    at_first = "--from", made.isoformat(), "--to", times[1]
    trend = "trend", *times, "--stations", 1, "--points", 1
    wait_for(lambda: list(cluster.data_folder("store-1").glob(f"receipts/*/{window + 1:012}")), "receipts")
    readings = cluster.run("export", *times, "--stations", 1).stdout
    (tmp_path / "alarms.csv").write_text("name,kind,high\nToo fast,frequency,61\n")
    cluster.run("alarms", tmp_path / "alarms.csv")
    cluster.run("backup", tmp_path / "whole")
    cluster.run("retention", 10, "--estimates", 0, "--summaries", 0)
    wait_for(lambda: cluster.run("export", *times, check=False).stdout.count("\n") == 1, "the frames to go")
    summary, history = cluster.run(*trend).stdout, cluster.run("history", *times, "--buses", 1).stdout
    wait_for(lambda: now().timestamp() > (window + 2) * 512 / 240 + 16, "the estimators' account")

    def unwatched():
        """Only the logbook knows."""
        lines = cluster.run("events", *at_first, check=False).stderr.splitlines()
        return [line for line in lines if "no record" in line]

    gaps = unwatched()
    cluster.run("backup", tmp_path / "whole")

    # What all five stores lose, the backup keeps.
    cluster.kill(*cluster.names("store"))
    for file in [*cluster.folder.glob("data/*/summaries/*/*.tables"), *cluster.folder.glob("data/*/logbook")]:
        file.write_bytes(bytes(file.stat().st_size))
    shutil.rmtree(cluster.data_folder("store-1") / "summaries")
    cluster.start(*cluster.names("store"))
    wait_for(lambda: "summaries may be incomplete" in cluster.run(*trend, check=False).stderr, "the loss")
    wait_for(lambda: cluster.run("backup", tmp_path / "whole", check=False).returncode == 0, "a backup")
    cluster.run("backup", shutil.copytree(tmp_path / "whole", tmp_path / "pruned"), "--prune")

    for name in "whole", "pruned":
        cluster.close()
        shutil.rmtree(cluster.folder)
        meridian("restore", tmp_path / name, cluster.folder)
        cluster.up()
        wait_caught_up(cluster)
        assert "Too fast" in cluster.run("alarms").stdout
        assert unwatched() == gaps
        assert cluster.run(*trend).stdout == summary
        for command in "trend", "completeness":
            with_a_gap = cluster.run(command, *at_first, check=False)
            assert "restored from a backup" in with_a_gap.stderr
        assert cluster.run("history", *times, "--buses", 1, check=False).stdout == history
        export = cluster.run("export", *times, "--stations", 1, check=False)
        assert export.stdout == readings if name == "whole" else "may have been deleted" in export.stderr

    def summary_bytes():
        cluster.run("backup", tmp_path / "pruned", "--prune")
        return sum(file.stat().st_size for file in tmp_path.glob("pruned/summaries/*/*.tables"))

    assert "another copy of this site" in cluster.run("backup", tmp_path / "whole", check=False).stderr
    unpruned = summary_bytes()
    cluster.simulate()
    cluster.run("retention", 5, "--estimates", 5, "--summaries", 5)
    cluster.run("hold", "restored", "--release", "--all")
    wait_for(lambda: summary_bytes() < unpruned, "summaries to be pruned")


def test_five_machines_are_restored_at_new_addresses(make_cluster, tmp_path):
    machines = tmp_path / "machines.csv"
    machines.write_text("name,host\n" + "".join(f"m{n},127.27.1.{n}\n" for n in range(1, 6)))
    cluster = make_cluster("--machines", machines)

    def start_machine(site, data, n):
        own, cluster.folder = cluster.folder, site / f"bundles/machines/m{n}"
        cluster.spawn("up", "--data", data / f"m{n}")
        cluster.folder = own

    def start_machines(data):
        for n in range(1, 6):
            start_machine(cluster.folder, data, n)
        cluster.wait_up()
        cluster.simulate()
        cluster.wait_ready()
        wait_caught_up(cluster)

    start_machines(tmp_path / "old")
    times = span(now() + timedelta(seconds=1), now() + timedelta(seconds=2))
    time.sleep(3)
    readings = cluster.run("export", *times).stdout
    cluster.run("backup", tmp_path / "backup")
    # The backup's administrator is refused from here on.
    cluster.run("credential renew", "admin")
    cluster.run("credential retire")
    assert "only its folder" in meridian("restore", tmp_path / "backup", tmp_path / "folder").stdout
    assert "restore" not in meridian("audit", tmp_path / "folder", "--offline").stdout
    hosts = ",".join(f"m{n}=127.27.2.{n}" for n in range(1, 6))
    beside = meridian("restore", tmp_path / "backup", tmp_path / "second", "--host", hosts, check=False)
    assert "still running on m1, m2" in beside.stderr and not list(tmp_path.glob("second*"))
    cluster.run("credential renew", "store-1")
    meridian("credential", "renew", tmp_path / "folder", "admin")
    meridian("audit", tmp_path / "folder")
    cluster.close()
    original = cluster.folder.rename(tmp_path / "original")

    meridian("restore", tmp_path / "backup", cluster.folder, "--host", hosts)
    for n in range(1, 6):
        meridian("restore", tmp_path / "backup", tmp_path / f"new/m{n}", "--machine", f"m{n}")
    assert not [file for file in (tmp_path / "new").rglob("*") if file.suffix in (".key", ".pem")]
    start_machines(tmp_path / "new")
    assert cluster.run("export", *times).stdout == readings
    assert "127.27.1." not in json.dumps(cluster.status())

    cluster.run("backup", tmp_path / "backup")
    assert "still runs" not in cluster.run("doctor", check=False).stdout
    for n in range(1, 6):
        start_machine(original, tmp_path / "old", n)
    wait_for(lambda: "still runs at 127.27.1.5" in cluster.run("doctor", check=False).stdout, "doctor")
    wait_for(lambda: "another copy" in meridian("backup", original, tmp_path / "backup", check=False).stderr,
             "a refusal")
    # Should the two ever meet, what the original has issued since the backup lets no old node in.
    in_force = cluster.run("credential list").stdout
    shutil.copytree(original / "changes", cluster.folder / "changes", dirs_exist_ok=True)
    assert cluster.run("credential list").stdout == in_force


def test_a_site_with_groups_is_restored_whole(tmp_path):
    cluster = Cluster(tmp_path, "--buses", 200, "--rate", 30, "--cells", 2, "--groups", 2)
    try:
        cluster.up()
        cluster.simulate()
        cluster.wait_ready()
        wait_caught_up(cluster)
        start = now() + timedelta(seconds=1)
        times = span(start, start + timedelta(seconds=2))

        def answers():
            frames = without_paths(cluster.run("export", *times, "--format", "frames").stdout)
            return frames, cluster.run("history", *times).stdout

        window_end = (int((start.timestamp() + 2) * 30) // 512 + 1) * 512 / 30
        wait_for(lambda: time.time() > window_end + 23, "the last version of the window's estimates")
        cluster.run("backup", tmp_path / "backup")
        before = answers()
        assert len(before[0]) > 1000 and before[1].count("\n") >= 10
        cluster.close()
        shutil.rmtree(cluster.folder)

        meridian("restore", tmp_path / "backup", cluster.folder)
        cluster.up()
        wait_caught_up(cluster, "three_copies")
        assert answers() == before
    finally:
        cluster.close()


@pytest.mark.parametrize("kind", ["index", "tables"])
def test_a_restore_goes_on_past_summaries_that_cannot_be_read(lost, tmp_path, kind):
    backup = shutil.copytree(lost.backup, tmp_path / "backup")
    for file in list(backup.glob(f"summaries/*/*.{kind}")):
        file.unlink()
        file.mkdir()  # Every read of it fails, as on a bad sector.
    assert meridian("restore", backup, tmp_path / "site", check=False).returncode == 3
    assert list(tmp_path.glob("site/data/*/*.segment"))
