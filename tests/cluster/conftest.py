from __future__ import annotations

import os
import shutil
from pathlib import Path
from typing import Callable, Iterator

import pytest
from harness import Cluster

CORES_EACH = 4


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """The upgrades take longest, and would otherwise run on alone at the end."""
    items.sort(key=lambda item: item.path.name != "test_upgrade.py")


@pytest.fixture(scope="session", autouse=True)
def own_cores() -> None:
    """Keeps each of several test processes, and its sites, on a few cores of its own.

    Spread thinly, a site's threads keep waking idle cores. A virtual machine waits for its host each time,
    and with a busy host several sites together come to a standstill.
    """
    if worker := os.environ.get("PYTEST_XDIST_WORKER"):
        first = CORES_EACH * int(worker.removeprefix("gw"))
        if cores := sorted(os.sched_getaffinity(0))[first:first + CORES_EACH]:
            os.sched_setaffinity(0, cores)


@pytest.fixture
def make_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Makes a site from options of `meridian init` (120 buses by default). Nothing runs yet."""
    made: list[Cluster] = []

    def make(*init_options: object) -> Cluster:
        made.append(Cluster(tmp_path / f"cluster-{len(made)}", *init_options))
        return made[-1]

    yield make
    for cluster in made:
        cluster.close()
        print(cluster.log_tails())  # pytest shows it only after a failure.
        shutil.rmtree(cluster.folder, ignore_errors=True)


@pytest.fixture
def idle_cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    """A small site with every node up, and no stations."""
    cluster = make_cluster()
    cluster.up()
    return cluster


@pytest.fixture
def cluster(idle_cluster: Cluster) -> Cluster:
    """A small site with simulated stations, and estimates flowing."""
    idle_cluster.simulate()
    idle_cluster.wait_ready()
    return idle_cluster
