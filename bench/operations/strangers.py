#!/usr/bin/python3
"""Knocks at every link port of a trial site without a credential, while age_bench --site measures it.

Usage: strangers.py SITE SECONDS
"""

import multiprocessing
import socket
import ssl
import sys
import time
import tomllib
from contextlib import suppress
from pathlib import Path

IDLE_CONNECTIONS_PER_PORT = 200
PROCESSES = 3


def first_flight() -> bytes:
    """A ClientHello costs its sender nothing to repeat, and the node a key exchange and a signature."""
    outgoing = ssl.MemoryBIO()
    session = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="localhost")
    with suppress(ssl.SSLWantReadError):
        session.do_handshake()
    return outgoing.read()


def knock(ports: list[int], seconds: float) -> int:
    hello = first_flight()
    idle = [
        socket.create_connection(("127.0.0.1", port))
        for port in ports * (IDLE_CONNECTIONS_PER_PORT // PROCESSES)
    ]
    count = 0
    limit = time.monotonic() + seconds
    while time.monotonic() < limit:
        connections = [socket.create_connection(("127.0.0.1", port), timeout=5) for port in ports]
        for connection in connections:
            connection.sendall(hello)
        for connection in connections:
            with connection, suppress(OSError):
                count += bool(connection.recv(1))
    for connection in idle:
        connection.close()
    return count


def main() -> None:
    config = tomllib.loads((Path(sys.argv[1]) / "meridian.toml").read_text())
    if not config["trial"]:
        sys.exit("this is only for a trial site, on loopback")
    ports = [node["link_port"] for node in config["node"]]
    seconds = float(sys.argv[2])
    with multiprocessing.Pool(PROCESSES) as pool:
        answered = sum(pool.starmap(knock, [(ports, seconds)] * PROCESSES))
    print(f"{answered / seconds:.0f} handshakes a second were begun, over {len(ports)} nodes")


if __name__ == "__main__":
    main()
