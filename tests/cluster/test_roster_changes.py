"""Nodes are drained, added, removed, replaced and restarted while estimates flow."""

import json
import os
import shutil
import time
from pathlib import Path

from harness import PATIENCE_S, is_running, wait_for


def test_a_concentrator_is_drained_and_another_banned(cluster):
    cluster.run("drain", "concentrator-1", user="operator")
    wait_for(lambda: cluster.report("concentrator-1")["stations"] == 0, "its stations to leave")
    cluster.run("drain", "concentrator-1", "--undo")
    cluster.run("ban", "concentrator-2", user="operator")
    wait_for(lambda: cluster.report("concentrator-2")["links"] == [], "its links to drop")
    cluster.watch("--buses", "none").next(lambda record: record["measurements"] == [], "a whole estimate")
    cluster.run("ban", "concentrator-2", "--undo")
    wait_for(lambda: cluster.node("concentrator-2")["ready"], "it to work again")


def test_nodes_join_and_leave(cluster):
    start = cluster.watch("--buses", "none").next()["time"]
    for role in ("store", "gateway", "concentrator"):
        cluster.run("roster add", role)
    wait_for(lambda: all(node["ready"] for node in cluster.status()["nodes"]), "the new nodes to work")
    wait_for(lambda: cluster.report("concentrator-4")["stations"] > 0, "stations to move over")
    end = cluster.watch("--buses", "none").next()["time"]
    before = cluster.run("export", "--from", start, "--to", end).stdout

    leaving = {"store-1", "gateway-1", "concentrator-1"}
    for name in sorted(leaving):
        cluster.run("roster remove", name)
    assert not leaving & {node["name"] for node in cluster.status()["nodes"]}
    cluster.watch("--buses", "none").next(lambda record: record["measurements"] == [], "a whole estimate")
    assert set(before.splitlines()) <= set(
        cluster.run("export", "--from", start, "--to", end).stdout.splitlines()
    )
    assert len(before.splitlines()) > 1000


def test_a_subscriber_outlives_every_gateway_that_it_started_with(cluster):
    watch = cluster.watch("--buses", "none")
    watch.next()
    first = cluster.names("gateway")
    for _ in first:
        cluster.run("roster add", "gateway")
    wait_for(lambda: all(node["ready"] for node in cluster.status()["nodes"]), "the new gateways to work")
    pids = [cluster.node(name)["pid"] for name in first]
    for name in first:
        cluster.run("roster remove", name)
    wait_for(lambda: not any(map(is_running, pids)), "the first gateways to exit")
    since = cluster.watch("--buses", "none").next()["time"]
    watch.next(lambda record: record["time"] > since)
    listed = json.loads((cluster.folder / "gateways.json").read_text())
    assert [gateway["name"] for gateway in listed["gateways"]] == cluster.names("gateway")
    assert len(listed["revoked_serials"]) == len(first)


def test_a_destroyed_store_and_estimator_are_replaced(cluster):
    destroyed = ("store-2", "estimator-3")
    cluster.kill(*destroyed)
    for name in destroyed:
        shutil.rmtree(cluster.data_folder(name))
        cluster.run("roster replace", name)
    wait_for(lambda: all(node["ready"] for node in cluster.status()["nodes"]), "the replacements to work")
    wait_for(lambda: cluster.report("store-2")["three_copies"], "three copies")
    cluster.watch("--buses", "none").next(lambda record: record["estimator"] == "estimator-3")
    cluster.doctor()


def test_the_chosen_nodes_restart_in_turn(cluster):
    def starts() -> dict[str, str]:
        return {node["name"]: node["detail"]["started"] for node in cluster.status()["nodes"]}

    chosen = {"estimator-1", "estimator-2", "store-1", "gateway-1", "concentrator-1"}
    before = starts()
    cluster.run("restart", *sorted(chosen), "--pause", 0.2)
    assert {name for name, started in starts().items() if started != before[name]} == chosen
    assert not cluster.node("concentrator-1")["draining"]
    cluster.wait_ready()
    threads = Path(f"/proc/{cluster.node('gateway-1')['pid']}/task").iterdir()
    http = next(int(thread.name) for thread in threads if (thread / "comm").read_text() == "http\n")
    assert os.sched_getscheduler(http) == os.sched_getscheduler(0)  # Not the real-time one of its last life.


def test_a_command_outwaits_slow_stores_and_keeps_the_secret_that_it_made(idle_cluster):
    away = "store-3", "store-4", "store-5"
    idle_cluster.kill(*away)
    adding = idle_cluster.spawn("user add", "ana")
    wait_for(lambda: idle_cluster.report("store-1").get("site", {}).get("changes"), "the change")
    time.sleep(5.5)  # A node waits 5 s for three copies.
    idle_cluster.start(*away)
    assert adding.wait(PATIENCE_S) == 0
    idle_cluster.run("audit", user="ana")


def test_no_certificate_is_retired_for_one_that_was_not_kept(idle_cluster):
    file = idle_cluster.folder / "credentials" / "viewer.pem"
    old = file.read_bytes()
    idle_cluster.run("credential renew", "viewer")
    file.write_bytes(old)
    assert "renew it again" in idle_cluster.run("credential retire", check=False).stderr
    idle_cluster.run("audit", user="viewer")
