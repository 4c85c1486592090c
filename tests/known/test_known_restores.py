"""Open bugs of backups, and of what outlives a restore."""

import os
import shutil
import subprocess
import time

import pytest
from asking import running
from harness import BINARY, Watch, meridian, wait_for
from lab import built, estimates, promise, rows_of, soon
from operating.test_restores import back_up, lose_and_restore
from shelves import RATE, sealed_window


def run_aside(lab, output, *words):
    with output.open("ab") as file:
        process = subprocess.Popen(words, stdout=file)
    lab.callback(process.wait)
    lab.callback(process.kill)
    return process


def watch_with(lab, program, folder):
    output = lab.folder / "watch.jsonl"
    return Watch(run_aside(lab, output, program, "watch", folder, "--json"), output)


def test_a_version_has_one_content_though_the_original_runs_beside_a_restored_site(lab):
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
    restored = watch_with(lab, BINARY, copy)
    restored.next()

    def count_forks():
        ours, theirs = ({(one["time"], one["version"]): one["digest"] for one in estimates(feed.records())}
                        for feed in (site.feed, restored))
        return sum(ours[key] != theirs[key] for key in ours.keys() & theirs.keys())

    promise(not (count := soon(count_forks, 30)), f"{count} versions have two contents")


def test_a_running_subscriber_of_release_0_4_comes_back_after_a_restore(lab):
    def hand_over():
        site.run("bundle")
        return shutil.copytree(site.folder / "bundles/users/ana", lab.folder / "viewer", dirs_exist_ok=True)

    old, site = built("released/0.4.0/build/meridian"), lab.wired()
    site.set_format(4)
    site.begin().run("user add", "ana", "--role", "viewer")
    back_up(site)
    site.run("credential renew", "nodes")
    wait_for(lambda: site.run("credential retire", check=False).returncode == 0, "the retirement")
    watch = watch_with(lab, old, hand_over())
    watch.next()
    lose_and_restore(site)
    hand_over()
    start = time.time()
    site.watch().next()
    promise(soon(lambda: estimates(watch.records(), start), 6), "it stays dark")


def test_a_backup_with_no_reserve_can_be_pruned_on_a_full_disk_that_makes_no_holes(lab):
    lab.needs("strace")
    (disk := lab.folder / "disk").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", disk]).returncode:
        pytest.skip("it takes the right to mount a small disk")
    lab.callback(subprocess.run, ["umount", disk], check=True)
    site = running(lab, rate=RATE)
    _, span = sealed_window(site)
    wait_for(lambda: site.run("backup", disk / "backup", check=False).returncode == 0, "a backup")
    site.run("retention", 5)
    wait_for(lambda: not rows_of(site.query("export", *span)), "the frames to go")
    (disk / "backup/reserve").unlink()
    room = os.statvfs(disk)
    (disk / "other").write_bytes(bytes(room.f_bfree * room.f_frsize))
    done = subprocess.run(
        ["strace", "-fqq", "-o/dev/null", "-etrace=fallocate", "-einject=fallocate:error=EOPNOTSUPP",
         BINARY, "backup", site.folder, disk / "backup", "--prune"], capture_output=True, text=True)
    promise(done.returncode != 1 or "No space left" not in done.stderr, done.stderr)
    assert "All of it is sound" in meridian("backup", "verify", disk / "backup").stdout
