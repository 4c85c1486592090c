"""Estimator processes that die and come back. How long that takes is checked in the seeded simulation."""

from pathlib import Path

from harness import Cluster, wait_for


def test_three_estimators_resume_on_the_operators_word(cluster: Cluster) -> None:
    watch = cluster.watch("--buses", "none")
    watch.next()
    names = cluster.names("estimator")
    dead = ",".join(names[3:])
    refusal = cluster.run("resume", "--dead", dead, check=False)
    assert refusal.returncode != 0 and "is not dead" in refusal.stderr

    cluster.kill(*names)
    cluster.start(*names[:3])
    wait_for(lambda: all("2 of the other four" in cluster.report(name).get("state", "")
                         for name in names[:3]), "the three to wait for a fourth")
    wait_for(lambda: watch.records()[-1].get("reason") == "no majority of estimators reachable", "a skip")

    assert cluster.run("resume", "--dead", dead).stdout.count("will resume without them") == 3
    assert watch.next()["estimator"] in names[:3]
    times = [record["time"] for record in watch.records()]
    assert times == sorted(set(times))


def test_resume_names_a_mistaken_argument(idle_cluster: Cluster) -> None:
    mistakes = {"store-1,estimator-1": "no estimator named store-1", "estimator-1": "must name two"}
    for dead, cause in mistakes.items():
        refusal = idle_cluster.run("resume", "--dead", dead, check=False)
        assert refusal.returncode != 0 and cause in refusal.stderr


def test_only_estimators_have_their_heaps_on_huge_pages(cluster: Cluster) -> None:
    def tunables(name: str) -> bytes:
        environment = Path(f"/proc/{cluster.node(name)['pid']}/environ").read_bytes()
        return environment.partition(b"GLIBC_TUNABLES=")[2]

    assert tunables("estimator-1").startswith(b"glibc.malloc.hugetlb=1")
    assert tunables("concentrator-1") == b""
