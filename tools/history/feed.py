"""What subscribers received: the binary feed of docs/subscribing.md, and the JSON of `meridian watch`."""

from __future__ import annotations

import hashlib
import json
import struct
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .site import slot_of

WELCOME, BUS_LIST, DELIVERY, SKIP, MISSED, RESUME = 0x80, 0x84, 0x85, 0x86, 0x88, 0x8A
ROAMING = "roaming"  # In place of a gateway's name: a feed that keeps resuming at the next gateway.
FIRST, CORRECTION, LATE = range(3)
STATUSES = ("anchored", "checked", "unchecked", "contested", "unobservable")
ANCHORED, CONTESTED, UNOBSERVABLE = 0, 3, 4
STATION, CHANNEL, ZERO_INJECTION = range(3)
EXCLUDED, FLAGGED, MISSING = range(3)
FAILED_TESTS = {
    "contradicts neighbours",
    "contradicts signed data",
    "outvoted by signed stations",
    "residual",
    "clock error",
    "quarantined",
}

# Bus columns are kept for one slot in this many. It is prime to five, so every replica's turn is among them.
COLUMNS_EVERY = 7
# Before each message of a .feed file: when it came, the bytes kept, and a hash of the whole content.
ENTRY = struct.Struct("<dI8s")

Mask = NDArray[np.bool_]


class Finding(NamedTuple):
    subject: int
    verdict: int
    station: int
    name: str
    reason: int = 0


def missing_stations(findings: list[Finding]) -> frozenset[int]:
    return frozenset(f.station for f in findings if f.subject == STATION and f.verdict == MISSING)


def unheard_stations(findings: list[Finding], reasons: list[str]) -> frozenset[int]:
    """Those left out for any cause but a test of their readings, such as no frame or a bad signature."""
    unused = (f for f in findings if f.subject == STATION and f.verdict != FLAGGED)
    return frozenset(f.station for f in unused if reasons[f.reason] not in FAILED_TESTS)


class Columns(NamedTuple):
    status: NDArray[np.uint8]
    voltage: NDArray[np.complex128]
    bound: NDArray[np.float32]


@dataclass
class Record:
    slot: int
    received: float = 0.0
    mark: int = FIRST
    version: int = 0  # 0 for a skip.
    reason: str = ""
    digest: str = ""
    estimator: str = ""
    counts: tuple[int, ...] = ()
    content: str = ""  # A hash, comparable between records of the same form: "binary:..." or "json:...".
    resumed: bool = False  # Its time had come before the subscriber asked for it.
    shortfall: str = ""  # Why the estimate is not usable.
    unseen: int | None = None  # Buses that the stations of which it had sound frames don't determine.
    body: bytes = b""  # Binary only: the findings, and the bus columns if they were kept.

    def unpack(self) -> tuple[list[Finding], Columns | None]:
        findings = []
        at = 4
        for _ in range(int.from_bytes(self.body[:4], "little")):
            subject, verdict, reason, station, size = struct.unpack_from("<BBBHI", self.body, at)
            name = self.body[at + 9:at + 9 + size].decode()
            findings.append(Finding(subject, verdict, station, name, reason))
            at += 9 + size
        if at == len(self.body):
            return findings, None
        lists = []
        for kind in ("u1", "<f4", "<f4", "<u2", "<u2"):
            lists.append(np.frombuffer(self.body, kind, struct.unpack_from("<I", self.body, at)[0], at + 4))
            at += 4 + lists[-1].nbytes
        status, magnitude, degrees, _, bound = lists
        voltage = magnitude * np.exp(1j * np.radians(degrees.astype(float)))
        return findings, Columns(
            (status & 127).astype(np.uint8), voltage, (bound.astype("<u4") << 16).view("<f4")
        )


@dataclass
class Subscriber:
    name: str
    records: list[Record] = field(default_factory=list)
    gateway: str = ""  # Empty for the client library, which fails over.
    stalls: bool = False
    bus_lists: list[list[int]] = field(default_factory=list)
    reasons: list[str] = field(default_factory=list)  # By code.
    told_of_misses: list[tuple[float, int]] = field(default_factory=list)  # When, and of how many.


def _string(message: bytes, at: int) -> tuple[str, int]:
    end = at + 4 + struct.unpack_from("<I", message, at)[0]
    return message[at + 4:end].decode(), end


def _strings(message: bytes, at: int) -> list[str]:
    strings, end = [], at + 4
    for _ in range(struct.unpack_from("<I", message, at)[0]):
        string, end = _string(message, end)
        strings.append(string)
    return strings


def decode(message: bytes) -> list[Record]:
    """A delivery's record, or one for each slot of a skip."""
    if message[0] == SKIP:
        first, until = struct.unpack_from("<qq", message, 1)
        reason, _ = _string(message, _string(message, 17)[1])
        return [Record(slot, reason=reason) for slot in range(first, until)]
    mark, slot, version, digest = struct.unpack_from("<BqI32s", message, 1)
    estimator, at = _string(message, 46)
    *counts, frequencies = struct.unpack_from("<6I", message, at + 32)
    body = message[at + 56 + 13 * frequencies:]
    return [Record(slot, 0.0, mark, version, "", digest.hex(), estimator, tuple(counts), body=body)]


def entry(message: bytes, received: float) -> bytes:
    """A message as a .feed file holds it."""
    content = hashlib.sha256(message[2:]).digest()[:8]  # All but the kind and the mark.
    if message[0] == DELIVERY and (record := decode(message)[0]).slot % COLUMNS_EVERY:
        message = message[: -(5 * 4 + 13 * sum(record.counts))]
    return ENTRY.pack(received, len(message), content) + message


def read_feed(file: Path, rate: int) -> Subscriber:
    gateway, _, habit = file.stem.partition(".")
    subscriber = Subscriber(file.stem, gateway=gateway, stalls=habit == "stalling")
    connected = 0.0
    with file.open("rb") as stream:
        while len(head := stream.read(ENTRY.size)) == ENTRY.size:
            received, size, content = ENTRY.unpack(head)
            if len(message := stream.read(size)) < size:
                break
            if message[0] == WELCOME:
                connected, subscriber.reasons = received, _strings(message, 33)
            elif message[0] == BUS_LIST:
                buses = np.frombuffer(message, "<i4", offset=5).tolist()
                subscriber.bus_lists += [buses] if buses not in subscriber.bus_lists else []
            elif message[0] == MISSED:
                subscriber.told_of_misses.append((received, int.from_bytes(message[1:9], "little")))
            elif message[0] in (DELIVERY, SKIP):
                for record in decode(message):
                    record.received, record.content = received, f"binary:{content.hex()}"
                    record.resumed = record.slot / rate < connected
                    subscriber.records.append(record)
    return subscriber


def from_json(fields: dict[str, Any], rate: int, received: float = 0.0) -> Record:
    slot = slot_of(fields["time"], rate)
    if fields["type"] != "estimate":
        return Record(slot, received, reason=fields.get("reason", ""))
    correction, late = fields.pop("correction", False), fields.pop("late", False)
    return Record(
        slot,
        received,
        CORRECTION if correction else LATE if late else FIRST,
        fields["version"],
        digest=fields["digest"],
        estimator=fields["estimator"],
        counts=tuple(fields["counts"][status] for status in STATUSES),
        content="json:" + hashlib.sha256(json.dumps(fields, sort_keys=True).encode()).hexdigest()[:16],
    )


def read_watch(file: Path, rate: int) -> Subscriber:
    """Each line is the time of arrival, a blank, and what `meridian watch` printed."""
    subscriber = Subscriber(file.stem)
    with file.open("rb") as lines:
        for line in lines:
            received, _, text = line.partition(b" ")
            if not line.endswith(b"\n"):
                break
            if (fields := json.loads(text))["type"] == "missed_corrections":
                subscriber.told_of_misses.append((float(received), fields["count"]))
            else:
                subscriber.records.append(from_json(fields, rate, float(received)))
    return subscriber
