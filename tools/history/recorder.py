"""Subscribes in every way that a user can, and writes down what arrives and when."""

from __future__ import annotations

import multiprocessing
import signal
import socket
import ssl
import struct
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Callable, Iterator

from . import feed
from .site import Site

SILENCE_S = 3  # A gateway speaks four times a second.
STALL_S, STALL_EVERY_S = 6, 20


def watched_buses(site: Site) -> str:
    buses = sorted({int(row["bus"]) for row in site.table("channels.csv")})
    return ",".join(map(str, buses[:: len(buses) // 5]))


def _messages(site: Site, gateway: dict[str, Any], first_slot: int) -> Iterator[bytes]:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname = False  # A certificate names the node, and not its host.
    tls.load_verify_locations(site.folder / "credentials" / "authority.crt")
    tls.load_cert_chain(site.folder / "credentials" / "viewer.pem")
    with (
        socket.create_connection((gateway["host"], gateway["link_port"]), SILENCE_S) as plain,
        tls.wrap_socket(plain) as link,
        link.makefile("rb", 1 << 16) as stream,
    ):
        while (size := int.from_bytes(stream.read(4), "little")) and len(
            message := stream.read(size)
        ) == size:
            yield message
            if message[0] == feed.WELCOME:
                everything = struct.pack("<B?III??q", feed.SUBSCRIBE, True, 0, 0, 1, True, True, first_slot)
                link.sendall(struct.pack("<I", len(everything)) + everything)


def _record_feed(site: Site, gateway: dict[str, Any], folder: Path, stalls: bool) -> None:
    """Stays with one gateway, and resumes from the next slot whenever the link breaks."""
    next_slot = 0
    next_stall = time.time() + STALL_EVERY_S - STALL_S
    with (folder / f"{gateway['name']}{'.stalling' if stalls else ''}.feed").open("wb", 1 << 22) as file:
        while True:
            try:
                for message in _messages(site, gateway, next_slot):
                    file.write(feed.entry(message, now := time.time()))
                    if message[0] == feed.SKIP or message[:2] == bytes((feed.DELIVERY, feed.FIRST)):
                        next_slot = feed.decode(message)[-1].slot + 1
                    if stalls and now > next_stall:
                        time.sleep(STALL_S)
                        next_stall = now + STALL_EVERY_S
            except OSError:
                pass
            time.sleep(0.2)


def _record_watch(site: Site, file: Path, *options: str) -> None:
    words = site.command("watch", "--json", "--corrections", "--buses", watched_buses(site), *options)
    with file.open("wb", 1 << 22) as out, file.with_suffix(".log").open("wb") as log:
        process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log)
        try:
            for line in process.stdout or ():
                out.write(b"%.6f %b" % (time.time(), line))
        finally:
            process.kill()


def _record_pauses(file: Path) -> None:
    """How late a sleeper wakes here. It excuses nothing, but tells a stalled machine from a slow product."""
    with file.open("w") as out:
        while True:
            due = time.time() + 0.005
            time.sleep(0.005)
            if (late := time.time() - due) > 0.005:
                print(due, late, file=out)


def _until_terminated(job: Callable[..., None], *arguments: object) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    job(*arguments)


@contextmanager
def recording(site: Site, folder: Path) -> Iterator[None]:
    """Each subscriber is a process, so that none waits for another's turn at the interpreter."""
    gateways = site.with_role("gateway")
    jobs: list[tuple[Any, ...]] = [
        *((_record_feed, site, gateway, folder, False) for gateway in gateways),
        (_record_feed, site, gateways[0], folder, True),
        (_record_watch, site, folder / "one-gateway.watch", "--gateway", gateways[0]["name"]),
        (_record_watch, site, folder / "two-gateways.watch", "--two-gateways"),
        (_record_pauses, folder / "pauses.txt"),
    ]
    processes = [multiprocessing.Process(target=_until_terminated, args=job, daemon=True) for job in jobs]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.join()
