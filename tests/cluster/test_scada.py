"""`meridian scada` between an IEC 60870-5-104 server and running nodes."""

import json
import shutil
import socket
import struct
import threading
from contextlib import suppress

from harness import end, meridian, wait_for, write_rows
from http_client import Api, start_real_site


class Server:
    """Has double points at common address 1."""

    def __init__(self, closed):
        self.closed = closed
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._lock = threading.RLock()
        self.address = f"iec104://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        while True:
            try:
                self.link, self._sent, self._received = self._listener.accept()[0], 0, 0
            except OSError:  # A test has shut it down.
                return
            with suppress(OSError), self.link, self.link.makefile("rb") as stream:
                while head := stream.read(2):
                    self._answer(stream.read(head[1]))

    def _answer(self, frame):
        with self._lock:
            if frame[0] == 0x07:
                self.link.sendall(bytes([0x68, 4, 0x0B, 0, 0, 0]))
            elif frame[0] % 2 == 0:
                self._received += 2
                for address, closed in self.closed.items():
                    self.report(address, closed, cause=20)
                self._send(100, 10, 0, 20)

    def _send(self, kind, cause, address, value):
        fields = 0x68, 14, self._sent, self._received, kind, 1, cause, 1, address, value
        self.link.sendall(struct.pack("<BBHHBBHHHxB", *fields))
        self._sent += 2

    def report(self, address, closed, cause=3):
        with self._lock:
            self.closed[address] = closed
            self._send(3, cause, address, 2 if closed else 1)


def start_scada(cluster, api, *options):
    """Points 1 and 2 are the first branches, and the model lacks point 3."""
    model = api.get("model")
    numbers, branches = model["buses"]["number"], model["branches"]
    ends = zip(branches["from"], branches["to"], branches["circuit"][:2] + ["none"])
    rows = [
        {"ioa": ioa, "bus": numbers[one], "to_bus": numbers[other], "circuit": circuit}
        for ioa, (one, other, circuit) in enumerate(ends, 1)
    ]
    write_rows(cluster.logs / "points.csv", rows)
    server = Server({1: False, 2: True, 3: True})
    process = cluster.spawn("scada", server.address, "--points", cluster.logs / "points.csv", *options)
    return server, process, ["{bus}-{to_bus}/{circuit}".format(**row) for row in rows]


def wait_until_open(api, *names):
    def is_so():
        return {point["name"] for point in api.get("topology")["points"] if not point["closed"]} == set(names)

    wait_for(is_so, f"just {names} to be open")


def test_positions_arrive_past_a_frozen_gateway_and_a_lost_link(cluster):
    api = Api(cluster, "gateway-2")
    server, process, (one, two, _) = start_scada(cluster, api, "--stale-after", 3)
    wait_until_open(api, one)
    cluster.pause("gateway-1")
    server.report(3, False)
    server.report(2, False)
    wait_until_open(api, one, two)

    server.closed[1] = True
    server.link.shutdown(socket.SHUT_RDWR)
    wait_until_open(api, two)
    assert "points.csv:4: no circuit" in next(cluster.logs.glob("*scada.log")).read_text()
    process.terminate()
    assert process.wait() == 0
    wait_for(lambda: api.get("topology")["feed"]["stale"], "the feed to be stale")


def test_a_real_site_takes_a_viewers_bundle_only_with_a_token(make_cluster, monkeypatch):
    cluster = start_real_site(make_cluster)
    api = Api(cluster, holder="admin")
    cluster.run("user add", "feeder", "--role", "viewer")
    token = cluster.run("user add", "ems", "--role", "scada").stdout.split()[-1]
    with monkeypatch.context() as patch:
        patch.setenv("MERIDIAN_USER", "feeder")
        assert start_scada(cluster, api)[1].wait(60) == 1
        assert "MERIDIAN_TOKEN" in next(cluster.logs.glob("*scada.log")).read_text()
        patch.setenv("MERIDIAN_TOKEN", token)
        names = start_scada(cluster, api)[2]
    wait_until_open(api, names[0])


def test_a_restored_site_gets_the_positions_that_its_backup_lacks(make_cluster, tmp_path):
    cluster = make_cluster("--buses", 100, "--rate", 10)
    up = cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    api = Api(cluster)
    server, _, (one, two, _) = start_scada(cluster, api, "--stale-after", 6)
    wait_until_open(api, one)
    numbers, branches = api.get("model")["buses"]["number"], api.get("model")["branches"]
    unscanned = {"bus": numbers[branches["from"][5]], "to_bus": numbers[branches["to"][5]],
                 "circuit": branches["circuit"][5], "closed": True}
    by_hand = {"points": [unscanned], "stale_after_s": 0}
    request = json.dumps(by_hand).encode(), {"Content-Type": "application/json"}
    ems = Api(cluster, token=cluster.run("user add", "ems", "--role", "scada").stdout.split()[-1])
    wait_for(lambda: ems.open("topology", *request).status == 200, "a report of a point that SCADA lacks")
    wait_for(lambda: cluster.run("backup", tmp_path / "backup", check=False).returncode == 0, "a backup")
    server.report(2, False)
    wait_until_open(api, one, two)
    end(up)
    shutil.rmtree(cluster.folder)
    meridian("restore", tmp_path / "backup", cluster.folder)
    cluster.up()
    cluster.run("readmit")
    cluster.wait_ready()
    wait_for(lambda: api.open("topology").status == 200, "an estimate in the archive")
    wait_until_open(api, one, two)
    wait_for(lambda: not api.get("topology")["feed"]["stale"], "the feed to be fresh")
