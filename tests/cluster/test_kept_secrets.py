"""A command's keys and certificates are in the site's folder if its change stands, and not otherwise."""

import re
import shutil
import socket
import subprocess
from pathlib import Path

from harness import BINARY, Cluster, end, meridian, read_rows, wait_for
from http_client import operator_api


def credentials_of(cluster: Cluster) -> dict[str, bytes]:
    return {file.name: file.read_bytes() for file in (cluster.folder / "credentials").iterdir()}


def key_file_of_a_station(cluster: Cluster) -> tuple[str, Path]:
    rows = read_rows(cluster.folder / "stations.csv")
    station = next(row["station"] for row in rows if row["signed"] == "yes")
    return station, cluster.folder / "credentials" / f"station-{station}.key"


def copy_of(cluster: Cluster, folder: Path) -> Path:
    return Path(shutil.copytree(cluster.folder, folder, ignore=shutil.ignore_patterns("data")))


def test_a_refused_command_leaves_every_credential_as_it_was(idle_cluster):
    before = credentials_of(idle_cluster)
    for command, *arguments in (
        ("authority renew",),
        ("key renew-secret",),
        ("key rotate",),
        ("credential renew", "nodes"),
        ("user add", "someone"),
        ("roster add", "gateway"),
        ("roster add-cell",),
    ):
        done = idle_cluster.run(command, *arguments, user="operator", check=False)
        assert "nothing was changed" in done.stderr, command
        assert credentials_of(idle_cluster) == before, command


def test_a_command_that_is_killed_once_its_change_is_taken_loses_no_secret(idle_cluster):
    cluster = idle_cluster
    station, key_file = key_file_of_a_station(cluster)
    before = credentials_of(cluster)
    # Without these the stores take a change, but its command goes on waiting.
    away = cluster.names("estimator")[:3]
    cluster.kill(*away)
    commands = [("key rotate", station), ("user add", "someone"), ("credential renew", "store-1")]
    commands += [("key renew-secret",), ("authority renew",)]
    for count, command in enumerate(commands, 1):
        process = cluster.spawn(*command)
        wait_for(lambda: cluster.report("store-1")["site"]["changes"] == count, f"{command} to be taken")
        process.kill()
        assert process.wait() < 0
    cluster.start(*away)
    cluster.wait_up()

    cluster.run("bundle")
    after = credentials_of(cluster)
    renewed = {key_file.name, "someone.pem", "store-1.pem", "authority.key", "authority.crt"}
    renewed |= {"estimators.key", "stores.key", "concentrators.key"}
    assert {name for name in after if after[name] != before.get(name)} == renewed
    cluster.run("user add", "someone")
    meridian("audit", cluster.folder / "bundles" / "users" / "someone")
    assert "already has a credential" in cluster.run("user add", "someone", check=False).stderr
    assert "Ended 1 keys" in cluster.run("key retire", station, "--from", "now").stdout


def test_a_node_that_is_cut_off_costs_no_key_or_token(idle_cluster, tmp_path):
    cluster = idle_cluster
    station, key_file = key_file_of_a_station(cluster)
    old_key = key_file.read_text()
    lagging = cluster.node("concentrator-1")
    cluster.kill("concentrator-1")
    # It answers commands, and looks for every other node at a port of this test's that never does.
    astray = copy_of(cluster, tmp_path / "astray")
    sockets = {port: socket.create_server(("127.0.0.1", 0)) for port in cluster.ports.values()}
    ports = {port: listener.getsockname()[1] for port, listener in sockets.items()}
    ports[lagging["port"]] = lagging["port"]
    config = astray / "meridian.toml"
    text = re.sub(r"(?<=link_port = )\d+", lambda found: str(ports[int(found[0])]), config.read_text())
    config.write_text(text)
    node = subprocess.Popen([BINARY, "node", astray, "concentrator-1"])
    try:
        wait_for(lambda: cluster.node("concentrator-1")["up"], "it to answer")
        granting = cluster.spawn("user add", "someone", "--token", output=tmp_path / "token")
        rotated = cluster.run("key rotate", station)
        assert granting.wait() == 0
    finally:
        end(node)
        for listener in sockets.values():
            listener.close()
    assert "concentrator-1 is up but lacks the change" in rotated.stderr
    assert key_file.read_text() != old_key
    assert (tmp_path / "token").read_text().startswith("meridian_")


def test_no_key_is_retired_in_favour_of_one_that_the_folder_lacks(idle_cluster, tmp_path):
    station, _ = key_file_of_a_station(idle_cluster)
    meridian("key", "rotate", copy_of(idle_cluster, tmp_path / "elsewhere"), station)
    done = idle_cluster.run("key retire", station, "--from", "now", check=False)
    assert "nothing was changed" in done.stderr and "key rotate" in done.stderr
    assert len(idle_cluster.run("audit", "--json").stdout.splitlines()) == 1


def test_bundle_mends_a_change_that_was_cut_short(idle_cluster):
    idle_cluster.run("user add", "someone")
    (copy,) = (idle_cluster.folder / "bundles" / "users" / "someone" / "changes").iterdir()
    whole = copy.read_bytes()
    copy.write_bytes(whole[:10])
    idle_cluster.run("bundle")
    assert copy.read_bytes() == whole


def test_a_gateway_signs_with_its_new_certificate_as_soon_as_it_shows_it(idle_cluster, tmp_path):
    cluster, name = idle_cluster, "credentials/gateway-1.pem"
    own = copy_of(cluster, tmp_path / "gateway")
    cluster.kill("gateway-1")
    gateway = subprocess.Popen([BINARY, "node", own, "gateway-1"])
    try:
        wait_for(lambda: cluster.node("gateway-1")["up"], "the gateway to start")
        api = operator_api(cluster)
        cluster.run("credential renew", "gateway-1")
        wait_for(lambda: len({node["detail"]["site"]["digest"] for node in cluster.status()["nodes"]}) == 1,
                 "the change to spread")
        assert api.change(action="switch", bus=7, to_bus=9999, closed=False).status == 409
        Path(shutil.copy(cluster.folder / name, own / "new")).replace(own / name)
        assert api.change(action="drain", concentrator="concentrator-1", on=True).status == 200
    finally:
        end(gateway)
