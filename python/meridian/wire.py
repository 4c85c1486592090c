"""The messages of the binary feed, as docs/reference/binary-feed.md lays them out."""

from __future__ import annotations

import enum
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .compact import Columns
from .records import Estimate, Finding, Frequency, Island, Status
from .site import Gateway

PROTOCOL = 1
STRIPES_PROTOCOL = 3
SHEDDING_REASONS = ("the subscriber's link is too narrow", "the subscriber read too slowly")
CROWDED_INTERVAL_S = 1.0
ALL_CELLS, NO_CELL = 0, 0xFFFF  # In place of a stripe, which goes by the lowest cell of its group.
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
SUBJECTS = ("station", "channel", "zero injection", "branch", "breaker", "concentrator")
VERDICTS = ("excluded", "flagged", "missing")
DEAD_BIT = 0x80
FILTER_ENTRIES_MAX = 100_000
MALFORMED = (ValueError, LookupError, OverflowError, struct.error)


class Kind(enum.IntEnum):
    WELCOME = 0x80
    SUBSCRIBE = 0x81
    UNSUBSCRIBE = 0x82
    TIME = 0x83
    BUS_LIST = 0x84
    DELIVERY = 0x85
    SKIP = 0x86
    REFUSAL = 0x87
    MISSED_CORRECTIONS = 0x88
    GATEWAYS = 0x89
    RESUME = 0x8A
    OFFER = 0x8B
    WANT = 0x8C
    START = 0x8D
    PLAN = 0x8E
    NAMES = 0x8F
    PIECE = 0x91
    CELL_SKIP = 0x92
    PROGRESS = 0x93
    HOLDING = 0x94
    MISSED_VERSIONS = 0x98
    SKIPPED_CELLS = 0x99
    MODEL_USED = 0x9A
    TAP_PLAN = 0x9B
    GROUP_GATEWAYS = 0x9C
    ELSEWHERE = 0x9D
    TAP_STEPS = 0x9E
    WANT_ON_TERMS = 0x9F
    TIME_UNPROVEN = 0xEE
    WANTED_CELLS = 0xF1
    CROWDED = 0xF3


class Refused(Exception):
    """No gateway can serve this subscription or query."""


@dataclass(frozen=True)
class Filter:
    """The listed buses and all those of the listed areas; every bus if neither is given."""

    buses: Sequence[int | str] | None = None  # Numbers, names or mRIDs.
    areas: Sequence[int] | None = None
    every: int = 1  # Only slots that are a multiple of this.
    findings: bool = True
    cells: Sequence[int] = ()  # If any: only these, and only their buses.

    def __post_init__(self) -> None:
        if self.every < 1:
            raise ValueError("every must be at least 1")
        if sum(len(part) for part in (self.buses, self.areas) if part is not None) > FILTER_ENTRIES_MAX:
            raise ValueError(f"a filter takes at most {FILTER_ENTRIES_MAX} buses and areas")


class Skip(NamedTuple):
    slot: int
    until_slot: int  # Not included.
    by: str
    reason: str
    cell: int = 1


def time_of(slot: int, frames_per_second: int) -> datetime:
    return EPOCH + timedelta(microseconds=(slot * 1_000_000 + frames_per_second // 2) // frames_per_second)


def _list(layout: str, numbers: Sequence[int | str] | None) -> bytes:
    listed = () if numbers is None else numbers
    return struct.pack(f"<I{len(listed)}{layout}", len(listed), *listed)


def _filter(wanted: Filter, corrections: bool) -> bytes:
    lists = _list("i", wanted.buses) + _list("i", wanted.areas)
    everything = wanted.buses is None and wanted.areas is None
    return bytes([everything]) + lists + struct.pack("<I??", wanted.every, wanted.findings, corrections)


def subscribe(wanted: Filter, corrections: bool, from_slot: int, held: Sequence[int]) -> bytes:
    """The request of protocol 1, for users' own clients.

    `held` is the newest version of each slot just before `from_slot`, oldest first, and 0 after a skip.
    """
    fields = _filter(wanted, corrections) + struct.pack("<q", from_slot)
    if corrections and from_slot:
        return bytes([Kind.RESUME]) + fields + _list("I", held)
    return bytes([Kind.SUBSCRIBE]) + fields


def want(wanted: Filter, corrections: bool, resuming: bool, stripe: int = ALL_CELLS) -> bytes:
    fields = _filter(wanted, corrections) + _list("H", wanted.cells) + bytes([resuming])
    if stripe == ALL_CELLS:
        return bytes([Kind.WANT]) + fields
    return bytes([Kind.WANT_ON_TERMS]) + fields + struct.pack("<??H?", False, False, stripe, False)


def start(from_slot: int, places: Sequence[tuple[int, int, Sequence[int]]]) -> bytes:
    """A place is a cell, its first slot, and what is held of those before."""
    listed = (struct.pack("<Hq", cell, slot) + _list("I", held) for cell, slot, held in places)
    return struct.pack("<BqI", Kind.START, from_slot, len(places)) + b"".join(listed)


class Reader:
    """Takes one message apart. Raises one of MALFORMED if it can't."""

    def __init__(self, message: bytes, offset: int = 1) -> None:
        self.kind = message[0]
        self._message = message
        self._offset = offset

    def take(self, layout: str) -> tuple[Any, ...]:
        values = struct.unpack_from(layout, self._message, self._offset)
        self._offset += struct.calcsize(layout)
        return values

    def count(self) -> int:
        return int(self.take("<I")[0])

    def blob(self) -> bytes:
        return bytes(self.take(f"{self.count()}s")[0])

    def text(self) -> str:
        return str(self.blob(), errors="replace")

    def array(self, layout: str) -> NDArray[Any]:
        size = self.count()
        values = np.frombuffer(self._message, layout, size, self._offset)
        self._offset += values.nbytes
        return values

    def _top_halves(self) -> NDArray[np.float32]:
        return (self.array("<u2").astype(np.uint32) << 16).view(np.float32)

    def _frequency(self) -> Frequency:
        area, status, hz, hz_per_s = self.take("<iBff")
        return Frequency(area, Status(status), hz, hz_per_s)

    def frequencies(self) -> list[Frequency]:
        return [self._frequency() for _ in range(self.count())]

    def islands(self) -> list[Island]:
        return [Island(self._frequency(), self.array("<i4").tolist()) for _ in range(self.count())]

    def columns(self, row_count: int, with_loose_bounds: bool) -> Columns:
        status, vm, va = self.array("u1"), self.array("<f4").astype(float), self.array("<f4").astype(float)
        sigma, bound = self._top_halves(), self._top_halves()
        loose_bound = self._top_halves() if with_loose_bounds else np.full(row_count, np.nan, np.float32)
        dead = status >= DEAD_BIT
        columns = Columns(status & np.uint8(DEAD_BIT - 1), dead, vm, va, sigma, bound, loose_bound)
        if any(len(column) != row_count for column in columns):
            raise ValueError("an estimate doesn't fit the list of buses")
        return columns

    def _finding(self, reasons: list[str]) -> Finding:
        subject, verdict, reason, station = self.take("<BBBH")
        return Finding(SUBJECTS[subject], VERDICTS[verdict], reasons[reason], station or None, self.text())

    def group_gateways(self) -> list[Gateway]:
        return [Gateway(self.text(), self.text(), self.take("<H")[0], frozenset(self.array("<u2").tolist()))
                for _ in range(self.count())]

    def gateways(self) -> tuple[int, list[Gateway], list[str]]:
        """The count of changes, the gateways, and the revoked serials."""
        changes = self.take("<Q")[0]
        gateways = [Gateway(self.text(), self.text(), self.take("<H")[0]) for _ in range(self.count())]
        return changes, gateways, [self.text() for _ in range(self.count())]

    def estimate(self, frames_per_second: int, reasons: list[str], bus: NDArray[np.int32]) -> Estimate:
        _mark, slot, version, digest = self.take("<BqI32s")
        estimator = self.text()
        model, *counts = self.take("<32s5I")
        frequencies = self.frequencies()
        findings = [self._finding(reasons) for _ in range(self.count())]
        return Estimate(
            slot=slot,
            time=time_of(slot, frames_per_second),
            version=version,
            digest=digest.hex(),
            estimator=estimator,
            model=model.hex(),
            counts=dict(zip(Status, counts)),
            frequencies=frequencies,
            findings=findings,
            bus=bus,
            **self.columns(len(bus), False)._asdict(),
        )
