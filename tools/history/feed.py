"""What subscribers received: the feed of docs/reference/binary-feed.md, and the JSON of `meridian watch`."""

from __future__ import annotations

import hashlib
import json
import struct
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import compact
from .compact import Fields
from .site import slot_of

WELCOME, BUS_LIST, DELIVERY, SKIP, MISSED, RESUME = 0x80, 0x84, 0x85, 0x86, 0x88, 0x8A
OFFER, WANT, START, PLAN, NAMES, PIECE, CELL_SKIP = 0x8B, 0x8C, 0x8D, 0x8E, 0x8F, 0x91, 0x92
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
    "impossible injection",
    "implausible value",
    "recently excluded",
}

# Bus columns are kept for one slot in this many. It is prime to five, so every replica's turn is among them.
COLUMNS_EVERY = 7
# Before each message of a .feed file: when it came, the bytes kept, and a hash of the whole content.
ENTRY = struct.Struct("<dI8s")
DAMAGED = bytes(8)  # In place of that hash: the content doesn't match its digest.
PIECE_HEAD = 38  # Kind, mark, digest and the record's length.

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
    loose_bound: NDArray[np.float32] | None = None  # Protocol 1 has none.


@dataclass
class Record:
    slot: int
    received: float = 0.0
    mark: int = FIRST
    version: int = 0  # 0 for a skip.
    reason: str = ""
    digest: str = ""
    estimator: str = ""
    counts: tuple[int, ...] = ()  # Empty if it came joined to other cells.
    content: str = ""  # "FORM:HASH". Hashes are comparable between records of the same form.
    resumed: bool = False  # Its time had come before the subscriber asked for it.
    shortfall: str = ""  # Why the estimate is not usable.
    unseen: int | None = None  # Buses that the stations of which it had sound frames don't determine.
    overdue: int = 0  # Stations that it names as missing, whose frames came in time for a second version.
    body: bytes = b""  # Binary only: the findings, and the bus columns if they were kept.
    cell: int = 1
    intact: bool = True  # Its content matches its digest, as far as the subscriber can tell.
    plan: compact.Plan | None = None  # In protocol 2, where `body` is the estimate's own record.

    def unpack(self) -> tuple[list[Finding], Columns | None]:
        return self._unpack_piece(self.plan) if self.plan else self._unpack_delivery()

    def _unpack_piece(self, plan: compact.Plan) -> tuple[list[Finding], Columns | None]:
        estimate = compact.Estimate(self.body)
        first, chunks = estimate.sections()[0], estimate.chunks()
        findings = [
            Finding(subject, verdict, *plan.names[subject, index], reason)
            for subject, verdict, reason, index in compact.findings(first)
        ]
        if not chunks:
            return findings, None
        status, magnitude, degrees, _, *bounds = compact.buses(chunks, plan, self.cell).astype("f4")
        return findings, Columns(status.astype("u1"), _voltage(magnitude, degrees), *bounds)

    def _unpack_delivery(self) -> tuple[list[Finding], Columns | None]:
        fields, findings = Fields(self.body), []
        for _ in range(fields.count()):
            subject, verdict, reason, station = fields.take("BBBH")
            findings.append(Finding(subject, verdict, station, fields.string(), reason))
        if not fields.rest():
            return findings, None
        status, magnitude, degrees, _, bound = map(fields.array, ("u1", "<f4", "<f4", "<u2", "<u2"))
        bound = (bound.astype("<u4") << 16).view("<f4")
        return findings, Columns((status & 127).astype("u1"), _voltage(magnitude, degrees), bound)


def _voltage(magnitude: compact.Array, degrees: compact.Array) -> compact.Array:
    voltage: compact.Array = magnitude * np.exp(1j * np.radians(degrees.astype(float)))
    return voltage


@dataclass
class Subscriber:
    name: str
    records: list[Record] = field(default_factory=list)  # One for each cell, also of a joined record.
    gateway: str = ""  # Empty for the client library, which fails over.
    stalls: bool = False
    cells: tuple[int, ...] = (1,)  # Those that it asked for.
    bus_lists: set[tuple[int, tuple[int, ...]]] = field(default_factory=set)  # With their cells.
    reasons: list[str] = field(default_factory=list)  # By code.
    told_of_misses: list[tuple[float, int]] = field(default_factory=list)  # When, and of how many.

    @staticmethod
    def of(file: Path, cells: tuple[int, ...]) -> Subscriber:
        """A file's name is a gateway's or a client's, and then perhaps `.stalling` or `.cell-N`."""
        name, _, habit = file.stem.partition(".")
        asked = (int(habit.removeprefix("cell-")),) if habit.startswith("cell-") else cells
        return Subscriber(file.stem, [], name if file.suffix == ".feed" else "", habit == "stalling", asked)

    def of_cell(self, cell: int) -> Subscriber:
        return replace(self, records=[record for record in self.records if record.cell == cell])


def decode(message: bytes, cell: int) -> list[Record]:
    """An estimate's record, or one for each slot of a skip. Protocol 1 doesn't name the cell."""
    kind, fields = message[0], Fields(message, 1)
    if kind in (SKIP, CELL_SKIP):
        cell = fields.take("H")[0] if kind == CELL_SKIP else cell
        slots, _, reason = range(*fields.take("qq")), fields.string(), fields.string()
        return [Record(slot, reason=reason, cell=cell) for slot in slots]
    if kind == PIECE:
        mark, digest, size = fields.take("B32sI")
        head = compact.Estimate(body := fields.take(f"{size}s")[0])
        slot, version, cell = head.slot, head.version, head.cell
        estimator, counts = head.estimator, head.counts
    elif kind == DELIVERY:
        (mark, slot, version, digest), estimator = fields.take("BqI32s"), fields.string()
        _, *counts = fields.take("32s5I")
        fields.array("V13")
        body = fields.rest()
    else:
        return []
    return [Record(slot, 0, mark, version, "", digest.hex(), estimator, tuple(counts), body=body, cell=cell)]


def entry(message: bytes, records: list[Record], received: float) -> bytes:
    """A message, which holds these records, as a .feed file has it."""
    content = hashlib.sha256(message[2:]).digest()[:8]  # All but the kind and the mark.
    if message[0] == DELIVERY and records[0].slot % COLUMNS_EVERY:
        message = message[: -(5 * 4 + 13 * sum(records[0].counts))]
    elif message[0] == PIECE:
        estimate = compact.Estimate(body := records[0].body)
        content = content if estimate.matches(bytes.fromhex(records[0].digest)) else DAMAGED
        if estimate.slot % COLUMNS_EVERY:
            size = estimate.findings_end
            message = message[: PIECE_HEAD - 4] + struct.pack("<I", size) + body[:size]
    return ENTRY.pack(received, len(message), content) + message


def read_feed(file: Path, rate: int, cells: tuple[int, ...]) -> Subscriber:
    subscriber = Subscriber.of(file, cells)
    connected = 0.0
    plans: dict[bytes, compact.Plan] = {}  # This link's, by model.
    with file.open("rb") as stream:
        while len(head := stream.read(ENTRY.size)) == ENTRY.size:
            received, size, content = ENTRY.unpack(head)
            if len(message := stream.read(size)) < size:
                break
            kind, fields = message[0], Fields(message, 1)
            if kind == WELCOME:
                connected, plans = received, {}
                subscriber.reasons = [fields.string() for _ in range(fields.take("32xI")[0])]
            elif kind == BUS_LIST:
                subscriber.bus_lists.add((subscriber.cells[0], tuple(fields.array("<i4").tolist())))
            elif kind == PLAN:
                plans[fields.take("32s")[0]] = plan = compact.Plan()
                plan.add_cells(fields)
                subscriber.bus_lists |= {(cell, tuple(buses)) for cell, buses in plan.own_buses.items()}
            elif kind == NAMES:
                plans[fields.take("32s")[0]].add_names(fields)
            elif kind == MISSED:
                subscriber.told_of_misses.append((received, fields.take("Q")[0]))
            for record in decode(message, subscriber.cells[0]):
                record.received, record.resumed = received, record.slot / rate < connected
                record.content, record.intact = f"binary {kind}:{content.hex()}", content != DAMAGED
                record.plan = plans[compact.Estimate(record.body).model] if kind == PIECE else None
                subscriber.records.append(record)
    return subscriber


def abridge(line: bytes) -> bytes:
    """A JSON record of `watch` or `history`, with a hash in place of its frequencies, findings and buses."""
    head, comma, rest = line.partition(b',"frequencies":')
    return head + b',"hash":"%b"}\n' % hashlib.sha256(rest).hexdigest()[:16].encode() if comma else line


def from_json(fields: dict[str, Any], rate: int, cells: tuple[int, ...], received: float = 0) -> list[Record]:
    """One record for each cell of an abridged one."""
    slot = slot_of(fields["time"], rate)
    if fields["type"] != "estimate":
        return [Record(slot, received, reason=fields.get("reason", ""), cell=cell) for cell in cells]
    mark = CORRECTION if fields.get("correction") else LATE if fields.get("late") else FIRST
    parts = fields.get("cells", [fields | {"cell": cells[0]}])
    digests = [part["digest"] for part in parts if "digest" in part]
    alone = len(digests) == 1
    joined = digests[0] if alone else hashlib.sha256(bytes.fromhex("".join(digests))).hexdigest()
    counts = tuple(fields["counts"][status] for status in STATUSES)
    form = "json of " + " ".join(str(part["cell"]) for part in parts if "digest" in part)
    return [
        Record(
            slot,
            received,
            mark,
            part.get("version", 0),
            part.get("skipped", ""),
            part.get("digest", ""),
            part.get("estimator", ""),
            counts if alone else (),
            f"{form}:{fields['model']} {counts} {fields['hash']}",
            cell=part["cell"],
            intact=joined == fields["digest"],
        )
        for part in parts
    ]


def read_watch(file: Path, rate: int, cells: tuple[int, ...]) -> Subscriber:
    """Each line is the time of arrival, a blank, and an abridged record."""
    subscriber = Subscriber.of(file, cells)
    with file.open("rb") as lines:
        for line in lines:
            received, _, text = line.partition(b" ")
            if not line.endswith(b"\n"):
                break
            if (fields := json.loads(text))["type"] == "missed_corrections":
                subscriber.told_of_misses.append((float(received), fields["count"]))
            else:
                subscriber.records += from_json(fields, rate, subscriber.cells, float(received))
    return subscriber
