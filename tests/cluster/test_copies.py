"""Whenever the stores claim three copies, their disks hold three: through restarts, losses and removals."""

import re
import shutil
import time

import pytest
from disks import copies_in
from harness import PATIENCE_S, is_running, wait_for


def claims(cluster, *keys):
    stores = [node for node in cluster.status()["nodes"] if node["role"] == "store" and node["up"]]
    return all(node["detail"].get(key) for node in stores for key in keys)


def await_three_copies(cluster):
    wait_for(lambda: claims(cluster, "caught_up", "three_copies"), "the stores to claim three copies")


def lacking(cluster, blocks, stores):
    copies = copies_in([cluster.data_folder(name) for name in stores])
    return [block for block in blocks if copies[block] < 3]


@pytest.fixture
def past(make_cluster):
    """Six stores with a sealed past and no more frames coming, and its blocks."""
    cluster = make_cluster("--buses", 100, "--stores", 6)
    cluster.up()
    simulator = cluster.simulate()
    folders = [cluster.data_folder(name) for name in cluster.names("store")]
    wait_for(lambda: any(stream == 1 for _, stream in copies_in(folders)), "sealed frames")
    simulator.terminate()
    simulator.wait()
    cluster.restart("store-6")  # A catch-up has everything sealed.
    await_three_copies(cluster)
    return cluster, [block for block, count in copies_in(folders).items() if block[1] < 65536 and count >= 3]


def test_a_store_is_removed_only_once_the_others_hold_its_blocks(past):
    cluster, blocks = past
    assert blocks
    leaving = cluster.node("store-1")["pid"]
    removal = cluster.spawn("roster remove", "store-1")
    others = [f"store-{number}" for number in range(2, 7)]
    while is_running(leaving) and removal.poll() is None:
        time.sleep(0.002)
    for name in others:
        cluster.pause(name)
    assert lacking(cluster, blocks, others) == []
    for name in others:
        cluster.resume(name)
    assert removal.wait(PATIENCE_S) == 0

    cluster.kill("store-2", "store-3")
    for name in "store-2", "store-3":
        shutil.rmtree(cluster.data_folder(name))
    cluster.start("store-2", "store-3")
    await_three_copies(cluster)
    assert lacking(cluster, blocks, others) == []


def test_a_store_is_not_removed_if_the_others_lack_room(past):
    cluster, _ = past
    stores = cluster.names("store")
    settings = cluster.folder / "meridian.toml"
    settings.write_text(re.sub(r"(?m)^disk_cap_mb = \S+", "disk_cap_mb = 0.001", settings.read_text()))
    cluster.restart(*stores[1:])
    refusal = cluster.run("roster remove", "store-1", check=False)
    assert refusal.returncode != 0 and "make room" in refusal.stderr
    assert cluster.names("store") == stores and cluster.node("store-1")["up"]
