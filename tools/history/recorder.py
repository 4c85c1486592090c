"""Subscribes in every way that a user can, and writes down what arrives and when."""

from __future__ import annotations

import itertools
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
ROAM_EVERY_S = 1.3
STOP_S = 20  # Long enough that a second signal never interrupts a recorder's last write.
CORRECTED_S = 16  # No version of a timestamp is decided later than this.


def watched_buses(site: Site) -> str:
    """Some of every cell's."""
    buses = sorted({int(row["bus"]) for row in site.table("channels.csv")})
    firsts = [site.members("cells.csv", "bus", cell)[0] for cell in site.cells if len(site.cells) > 1]
    return ",".join(map(str, sorted({*buses[:: len(buses) // 5], *firsts})))


def _messages(site: Site, gateway: dict[str, Any], cue: int, requests: list[bytes]) -> Iterator[bytes]:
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
            if message[0] == cue:
                link.sendall(b"".join(struct.pack("<I", len(request)) + request for request in requests))


def _place(versions: dict[int, int], rate: int) -> bytes:
    """Asks for everything that a subscriber lacks, given the newest version that it holds of each slot."""
    first_slot = max(versions, default=-1) + 1
    held = [versions[slot] for slot in range(first_slot - CORRECTED_S * rate, first_slot) if slot in versions]
    return struct.pack(f"<qI{len(held)}I", first_slot, len(held), *held)


def _ask_for_everything(site: Site, versions: dict[int, dict[int, int]]) -> tuple[int, list[bytes]]:
    """In protocol 2."""
    places = [struct.pack("<H", cell) + _place(held, site.rate) for cell, held in versions.items() if held]
    want = struct.pack("<B?III??I?", feed.WANT, True, 0, 0, 1, True, True, 0, False)
    return feed.OFFER, [want, struct.pack("<BqI", feed.START, 0, len(places)) + b"".join(places)]


def _ask_for_cell(site: Site, cell: int, versions: dict[int, int]) -> tuple[int, list[bytes]]:
    """In protocol 1."""
    buses = site.members("cells.csv", "bus", cell) if len(site.cells) > 1 else []
    fields = feed.RESUME, not buses, len(buses), *buses, 0, 1, True, True
    return feed.WELCOME, [struct.pack(f"<B?I{len(buses)}iII??", *fields) + _place(versions, site.rate)]


def _record_feed(
    site: Site, gateways: list[dict[str, Any]], file: Path, stalls: bool = False, cell: int = 0
) -> None:
    """Resumes from the next slot whenever the link breaks. With several gateways, it also keeps moving on."""
    versions: dict[int, dict[int, int]] = {each: {} for each in site.cells}
    next_stall = time.time() + STALL_EVERY_S - STALL_S
    with file.open("wb", 1 << 16) as out:
        for gateway in itertools.cycle(gateways):
            leave = time.time() + ROAM_EVERY_S
            ask = _ask_for_cell(site, cell, versions[cell]) if cell else _ask_for_everything(site, versions)
            try:
                for message in _messages(site, gateway, *ask):
                    now, records = time.time(), feed.decode(message, cell or 1)
                    out.write(feed.entry(message, records, now))
                    for record in records:
                        versions[record.cell][record.slot] = record.version
                    if len(gateways) > 1 and now > leave:
                        break
                    if stalls and now > next_stall:
                        time.sleep(STALL_S)
                        next_stall = now + STALL_EVERY_S
            except OSError:
                pass
            time.sleep(0.2)


def _record_watch(site: Site, file: Path, *options: str) -> None:
    words = site.command("watch", "--json", "--corrections", *options)
    with file.open("wb", 1 << 16) as out, file.with_suffix(".log").open("wb") as log:
        process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log)
        try:
            for line in process.stdout or ():
                out.write(b"%.6f %b" % (time.time(), feed.abridge(line)))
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
    # A group's gateways are heard only by the client that asks for one cell.
    gateways = [gateway for gateway in site.with_role("gateway") if "group" not in gateway]
    buses = "--buses", watched_buses(site)
    jobs: list[tuple[Any, ...]] = [
        *((_record_feed, site, [gateway], folder / f"{gateway['name']}.feed") for gateway in gateways),
        (_record_feed, site, gateways[:1], folder / f"{gateways[0]['name']}.stalling.feed", True),
        (_record_feed, site, gateways, folder / f"{feed.ROAMING}.feed"),
        *(
            (_record_feed, site, gateways[-1:], folder / f"{gateways[-1]['name']}.cell-{n}.feed", False, n)
            for n in site.cells
        ),
        (_record_watch, site, folder / "one-gateway.watch", *buses, "--gateway", gateways[0]["name"]),
        (_record_watch, site, folder / "last-gateway.watch", *buses, "--gateway", gateways[-1]["name"]),
        (_record_watch, site, folder / "two-gateways.watch", *buses, "--two-gateways"),
        (_record_pauses, folder / "pauses.txt"),
    ]
    if len(site.cells) > 1:
        own = ",".join(set(buses[1].split(",")) & set(map(str, site.members("cells.csv", "bus", 1))))
        jobs.append((_record_watch, site, folder / "client.cell-1.watch", "--buses", own))
    processes = [multiprocessing.Process(target=_until_terminated, args=job, daemon=True) for job in jobs]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            # Python drops a SystemExit that is raised while a link's generator is being finalised.
            while process.is_alive():
                process.join(STOP_S)
                process.terminate()
