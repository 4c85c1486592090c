#!/usr/bin/python3
"""Times the network from a stations' machine to the concentrators', for sendings_bench deal --transits."""

import argparse
import itertools
import socket
import struct
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

SO_TIMESTAMPNS = 35
PROBE = struct.Struct("<qq")  # Its number, and when the one before it had left.
ENTRY = struct.Struct("<qq")  # When a probe had left and when it arrived, in microseconds.
STAMP = struct.Struct("@ll")
DRAIN_EVERY_S = 0.01  # The kernel stamps each arrival, so the reader needn't wake for it.
ENTRIES_IN_REPLY = 50

Address = tuple[str, int]


def send(link: socket.socket, options: argparse.Namespace) -> None:
    """A probe's time is taken after it has left, so that a pause of this process can't pass for transit."""
    options.folder.mkdir(exist_ok=True)
    files = {(socket.gethostbyname(host), options.port): (options.folder / machine).open("wb", buffering=0)
             for machine, host in (words.split("=") for words in options.machines)}
    left_us = dict.fromkeys(files, 0)
    for number in itertools.count():
        for address, before_us in left_us.items():
            link.sendto(PROBE.pack(number, before_us), address)
            left_us[address] = time.time_ns() // 1000
        with suppress(BlockingIOError, KeyError):
            entries, source = link.recvfrom(ENTRIES_IN_REPLY * ENTRY.size, socket.MSG_DONTWAIT)
            files[source].write(entries)
        time.sleep(-time.monotonic() % (options.every_ms / 1000))


def answer(link: socket.socket, options: argparse.Namespace) -> None:
    link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    link.bind(("", options.port))
    latest: dict[Address, tuple[int, int]] = {}  # A probe's number and arrival. The next says when it left.
    replies: dict[Address, bytes] = defaultdict(bytes)
    while True:
        try:
            probe, notes, _, sender = link.recvmsg(PROBE.size, socket.CMSG_SPACE(STAMP.size),
                                                   socket.MSG_DONTWAIT)
        except BlockingIOError:
            time.sleep(DRAIN_EVERY_S)
            continue
        if len(probe) != PROBE.size:
            continue
        number, left_us = PROBE.unpack(probe)
        if sender in latest and latest[sender][0] == number - 1:
            replies[sender] += ENTRY.pack(left_us, latest[sender][1])
        seconds, nanoseconds = STAMP.unpack(notes[0][2])
        latest[sender] = number, seconds * 10**6 + nanoseconds // 1000
        if len(replies[sender]) == ENTRIES_IN_REPLY * ENTRY.size:
            link.sendto(replies.pop(sender), sender)


def count_ms(folder: Path, from_s: float, until_s: float) -> list[tuple[int, int]]:
    """How many of a sender's probes arrived within each whole number of milliseconds."""
    return list(Counter(-((left_us - arrived_us) // 1000) for file in folder.glob("*")
                        for left_us, arrived_us in ENTRY.iter_unpack(file.read_bytes())
                        if from_s <= left_us / 1e6 < until_s).items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=8097)
    roles = parser.add_subparsers(required=True)
    sender = roles.add_parser("send", help="on a stations' machine")
    sender.add_argument("folder", type=Path, help="gets a file for each of the machines")
    sender.add_argument("machines", nargs="+", help="NAME=HOST of each concentrators' machine")
    sender.add_argument("--every-ms", type=float, default=1)
    sender.set_defaults(run=send)
    roles.add_parser("answer", help="on a concentrators' machine").set_defaults(run=answer)
    options = parser.parse_args()
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        options.run(link, options)


if __name__ == "__main__":
    main()
