"""Nothing that a viewer asks for, or stops asking for, ends a gateway."""

import json
import time
from datetime import datetime, timedelta, timezone

from harness import end, wait_for
from http_client import Api


def gateway_pids(cluster):
    return [node["up"] and node["pid"] for node in cluster.status()["nodes"] if node["role"] == "gateway"]


def test_streams_of_a_cell_that_is_still_to_come(make_cluster):
    cluster = make_cluster("--buses", 200, "--rate", 10)
    cluster.up()
    cluster.simulate()
    cluster.run("roster add-cell")
    wait_for(lambda: all(node["up"] for node in cluster.status()["nodes"]), "the new cell")
    pids, api = gateway_pids(cluster), Api(cluster)
    cluster.run("model recut")
    later = (datetime.now(timezone.utc) + timedelta(minutes=1)).isoformat()
    assert api.open("live", cells=2, time=later).status == 400

    def first_stream():
        """Asked for so often that one comes between the clock's changeover and the feed's."""
        answers = (api.open("live", cells=2) for _ in range(200))
        return next((answer for answer in answers if answer.status == 200), None)

    with wait_for(first_stream, "the cut") as stream:
        wait_for(lambda: json.loads(stream.readline())["type"] == "estimate", "the new cell's estimates")
    assert gateway_pids(cluster) == pids


def test_a_relay_lets_go_of_cells_that_nobody_wants(make_cluster, monkeypatch):
    monkeypatch.setenv("MALLOC_PERTURB_", "165")  # Freed memory is overwritten, so that using it shows.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0")
    relays = [f"gateway-{number}" for number in range(3, 9)]  # Each has an even chance to meet the moment.
    cluster = make_cluster("--buses", 200, "--cells", 2, "--rate", 10, "--gateways", 8)
    config = cluster.folder / "meridian.toml"
    for name in relays:
        config.write_text(config.read_text().replace(f'name = "{name}"', f'name = "{name}"\nrelay = true'))
    cluster.up()
    cluster.simulate()
    pids = gateway_pids(cluster)

    def cells_taken_in():
        nodes = cluster.status()["nodes"]
        return {tuple(node["detail"].get("cells", [])) for node in nodes if node["name"] in relays}

    for name in relays:
        watch = cluster.watch("--gateway", name, "--buses", "none")
        watch.next()
        wait_for(lambda: cluster.report(name)["cells"] == [1, 2], "the second cell")
        end(watch.process)
        time.sleep(0.13)
    wait_for(lambda: cells_taken_in() <= {(1,), ()}, "the relays to let go")
    assert gateway_pids(cluster) == pids
