"""The manual's limits hold at their stated numbers, and retention deletes only what it may."""

import json
import re
import resource
import socket
import struct
import time
from contextlib import ExitStack, suppress
from datetime import datetime, timedelta, timezone
from pathlib import Path

from harness import PATIENCE_S, read_rows, wait_for
from http_client import Api
from link import Link
from test_output import SEND_CONFIGURATION, command

SUBSCRIBE, DELIVERY, REFUSAL = 0x81, 0x85, 0x87
WINDOW = 512


def test_retention_deletes_what_is_not_held_and_reads_say_so(make_cluster):
    rate = 120  # For short windows.
    cluster = make_cluster("--buses", 100, "--rate", rate, "--set", "retention_s=5")

    def span(first_slot, stop_slot):
        ends = (datetime.fromtimestamp((end - 0.25) / rate, timezone.utc) for end in (first_slot, stop_slot))
        return [f"--{option}={end.isoformat()}" for option, end in zip(("from", "to"), ends)]

    def export(window):
        # One that starts between two slots also reads the earlier, which must be of the same window.
        return cluster.run("export", *span(window * WINDOW + 0.5, (window + 1) * WINDOW), check=False)

    def is_deleted(window):
        done = export(window)
        files = list((cluster.folder / "data").glob(f"*/{window:012}-*.segment"))
        return not files and done.returncode == 3 and "retention" in done.stderr and len(done.stdout) < 60

    cluster.up()
    now = int(time.time() * rate)
    cluster.run("hold", "everything", *span(now, now + 3600 * rate))
    cluster.simulate()
    cluster.wait_ready()
    # A site is ready before its first station comes, and the window might end by then.
    cluster.watch("--buses", "none").next(lambda record: record["counts"]["checked"] > 0)
    held = int(time.time() * rate) // WINDOW
    cluster.run("hold", "one-slot", *span(held * WINDOW + 7, held * WINDOW + 8))
    wait_for(lambda: list((cluster.folder / "data").glob(f"*/{held + 1:012}-*.segment")), "both to be sealed")
    before = wait_for(lambda: (done := export(held)).returncode == 0 and done.stdout, "a complete read")
    assert before.count("\n") > 1

    cluster.run("hold", "everything", "--release")
    wait_for(lambda: is_deleted(held + 1), "the later window to be deleted")
    after = wait_for(lambda: (done := export(held)).returncode == 0 and done.stdout, "the held window")
    assert set(after.splitlines()) >= set(before.splitlines())
    cluster.run("hold", "one-slot", "--release")
    wait_for(lambda: is_deleted(held), "the released window to be deleted")


def _filters_have_100_000_entries(cluster):
    for entries, answer in (100_000, DELIVERY), (100_001, REFUSAL):
        with Link(cluster, "gateway-1", "viewer") as link:
            buses = struct.pack("<I", entries) + struct.pack("<i", 7) * entries
            link.send(SUBSCRIBE, b"\0" + buses + struct.pack("<II??q", 0, 1, False, False, 0))
            assert link.receive(answer)


def _trends_have_2_000_000_values(cluster):
    channels = read_rows(cluster.folder / "channels.csv")
    stations = ",".join({row["station"] for row in channels})

    def trend(points):  # One for each slot, so that none is lost to rounding.
        start = datetime(2020, 1, 1, tzinfo=timezone.utc)
        stop = start + timedelta(seconds=(points - 0.25) / 30)
        span = "--from", start.isoformat(), "--to", stop.isoformat()
        return cluster.run("trend", *span, "--stations", stations, "--points", points, check=False)

    most = 2_000_000 // len(channels)
    assert trend(most).returncode in (0, 3)
    assert (refused := trend(most + 1)).returncode == 1 and "2000000" in refused.stderr


def _a_gateway_has_1024_streams(cluster, api):
    address = "127.0.0.1", int(re.findall(r":(\d+)", api.address)[0])
    statuses = []
    with ExitStack() as stack:
        for _ in range(33):  # In batches, since connections that have sent nothing yet have their own limit.
            batch = [stack.enter_context(socket.create_connection(address, PATIENCE_S)) for _ in range(32)]
            for link in batch:
                link.sendall(b"GET /api/v1/live?buses=none&every=600 HTTP/1.1\r\nHost: localhost\r\n\r\n")
            statuses += [link.recv(12, socket.MSG_WAITALL)[9:] for link in batch]
    assert (statuses.count(b"200"), statuses.count(b"503")) == (1024, 32)


def _output_has_8_clients_on_loopback(cluster, notice):
    cluster.spawn("output", "--buses", 7, "--port", 0, output=notice)
    port = int(wait_for(lambda: re.search(r":(\d+)\n", notice.read_text()), "the port")[1])
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    listening = [row[1] for row in sockets if row[3] == "0A"]
    assert f"0100007F:{port:04X}" in listening and f"00000000:{port:04X}" not in listening

    def is_served(stack):
        link = stack.enter_context(socket.create_connection(("127.0.0.1", port), PATIENCE_S))
        with suppress(ConnectionError):
            link.sendall(command(SEND_CONFIGURATION))
            return link.recv(1) == b"\xaa"
        return False

    with ExitStack() as stack:
        assert [is_served(stack) for _ in range(9)] == [True] * 8 + [False]


def _a_token_is_written_nowhere(cluster):
    token = cluster.run("user add", "wall", "--token").stdout.strip()
    session = wait_for(lambda: (r := Api(cluster, token=token).open("session")).status == 200 and r, "entry")
    assert "wall" in json.dumps(json.load(session))
    assert Api(cluster, token=token + "0").open("session").status == 401
    for file in cluster.folder.parent.rglob("*"):
        with suppress(FileNotFoundError, IsADirectoryError):  # Stores remove their logs meanwhile.
            assert token.encode() not in file.read_bytes(), file


def test_each_limit_is_the_stated_one(make_cluster, tmp_path):
    """They share a site, since starting one takes longer than all of them."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = make_cluster("--rate", 30)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    _filters_have_100_000_entries(cluster)
    _trends_have_2_000_000_values(cluster)
    _a_gateway_has_1024_streams(cluster, Api(cluster))
    _output_has_8_clients_on_loopback(cluster, tmp_path / "output.txt")
    _a_token_is_written_nowhere(cluster)
