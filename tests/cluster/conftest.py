from __future__ import annotations

import shutil
from pathlib import Path
from typing import Callable, Iterator

import cores
import pytest
from fixtures import isolate
from harness import Cluster


@pytest.fixture(scope="module", autouse=True)
def own_cores_and_network() -> Iterator[None]:
    """For a module, as its tests may share a site."""
    with cores.reserved(alone=True):
        isolate()
        yield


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
