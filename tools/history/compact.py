"""Reads estimates of formats 2 and 3 by docs/reference/estimate-format.md, with no code of the clients."""

from __future__ import annotations

import hashlib
import itertools
import struct
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

UNOBSERVABLE = 4
ORDER_MAX = 30


class Fields:
    """Takes a message's fields in turn."""

    def __init__(self, message: bytes, at: int = 0) -> None:
        self.message, self.at = message, at

    def take(self, layout: str) -> tuple[Any, ...]:
        values = struct.unpack_from("<" + layout, self.message, self.at)
        self.at += struct.calcsize("<" + layout)
        return values

    def count(self) -> int:
        return int(self.take("I")[0])

    def array(self, kind: Any) -> Array:
        size = self.count()
        values = np.frombuffer(self.message, kind, size, self.at)
        self.at += values.nbytes
        return values

    def string(self) -> str:
        return self.array("u1").tobytes().decode()

    def rest(self) -> bytes:
        return self.message[self.at:]


@dataclass
class Plan:
    """What a gateway has told a link about one model."""

    own_buses: dict[int, list[int]] = field(default_factory=dict)  # By cell.
    chunks: dict[int, list[list[Array]]] = field(default_factory=dict)  # Parents, steps, scales and rows.
    names: dict[tuple[int, int], tuple[int, str]] = field(default_factory=dict)  # By subject and index.

    def add_cells(self, fields: Fields) -> None:
        for _ in range(fields.take("HI")[1]):
            (cell,), numbers, _ = fields.take("H"), fields.array("<i4"), fields.array("<i4")
            self.own_buses[cell] = numbers[: fields.count()].tolist()
            self.chunks[cell] = []
            for _ in range(fields.count()):
                fields.count()  # Its section. A whole cell has them all, in order.
                self.chunks[cell].append([fields.array(k).astype(int) for k in ("<u2", "<u2", "u1", "<i4")])

    def add_names(self, fields: Fields) -> None:
        for _ in range(fields.count()):
            subject, index, station = fields.take("BiH")
            self.names[subject, index] = station, fields.string()


class Estimate:
    """A record, of which only the head and the findings need be there."""

    def __init__(self, record: bytes) -> None:
        fields = Fields(record)
        _, self.slot, self.version, self.cell = fields.take("BqIH")
        self.estimator = fields.string()
        self.model, _, *self.counts = fields.take("32s32s5I")
        fields.array("V13")
        self._listed = fields.array([("size", "<u4"), ("hash", "V8")]).tolist()
        self._record, self._start = record, fields.at
        self.findings_end: int = fields.at + self._listed[0][0]

    def sections(self) -> list[bytes]:
        fields = Fields(self._record, self._start)
        whole = len(self._record) > self.findings_end
        return [fields.take(f"{size}s")[0] for size, _ in self._listed[: None if whole else 1]]

    def chunks(self) -> list[bytes]:
        return list(itertools.takewhile(len, self.sections()[1:]))

    def matches(self, digest: bytes) -> bool:
        hashes = [hashlib.sha256(section).digest()[:8] for section in self.sections() if section]
        listed = [start for size, start in self._listed if size]
        return hashlib.sha256(self._record).digest() == digest and hashes == listed


def _codes(fields: Fields) -> tuple[Array, Array]:
    """The zeros of each first part, and the bits of all second parts."""
    ones = np.flatnonzero(np.unpackbits(fields.array("u1"), bitorder="little"))
    return np.diff(ones, prepend=-1) - 1, np.frombuffer(fields.rest() + bytes(8), "u1")


def _numbers(zeros: Array, seconds: Array, orders: Array) -> Array:
    orders = np.clip(orders, 0, ORDER_MAX)
    places = zeros + orders
    starts: Array = np.cumsum(places) - places
    words = seconds[(starts >> 3)[:, None] + np.arange(8)].view("<i8")[:, 0]
    numbers: Array = (words >> (starts & 7) & (1 << places) - 1) + (1 << places) - (1 << orders)
    return numbers


def findings(section: bytes) -> list[tuple[int, int, int, int]]:
    """Each is a subject, a verdict, a reason and an index."""
    fields = Fields(section)
    groups = [fields.take("BBBbI") for _ in range(fields.count())]
    counts = [group[4] for group in groups]
    if not groups:
        return []
    gaps = _numbers(*_codes(fields), np.repeat([group[3] for group in groups], counts))
    indices = (np.cumsum(part).tolist() for part in np.split(gaps, np.cumsum(counts)[:-1]))
    return [(group[0], group[1], group[2], index) for group, own in zip(groups, indices) for index in own]


def _chunk(section: bytes, parents: Array, steps: Array, scales: Array) -> Array:
    """A row for each bus: its status, magnitude, angle in degrees, sigma, bound and loose bound."""
    fields = Fields(section)
    palette, orders = fields.array("u1"), np.array(fields.take("5b"))
    zeros, seconds = _codes(fields)
    kinds = palette[zeros[: len(parents)]]
    valued = kinds & 7 != UNOBSERVABLE
    has = np.stack([valued, valued, valued, kinds & 16 > 0, kinds & 32 > 0])
    scaled = np.array([1, 1, 0, 0, 0])[:, None]
    folded = _numbers(zeros[len(parents):], seconds, (orders[:, None] + scaled * scales)[has])

    sums = np.zeros((5, 1 + len(parents)), int)  # Column 0 stands for no parent.
    sums[:, 1:][has] = np.where(folded % 2, -(folded + 1) // 2, folded // 2)
    sums[:2, 1:] *= [steps, 10 * steps]
    ancestors = np.append(0, parents)
    while ancestors.any():
        sums, ancestors = sums + sums[:, ancestors], ancestors[ancestors]
    values = [1 + sums[0, 1:].astype("i4") * 2.0**-26, sums[1, 1:].astype("i4") * (360 * 2.0**-32)]
    for column, origin, dropped_bits in (2, 2.0**-10, 20), (3, 2.0**-7, 20), (4, 2.0**-5, 21):
        bits = int(np.array(origin, "f4").view("u4")) + (sums[column, 1:] << dropped_bits)
        values.append(bits.astype("u4").view("f4"))
    return np.vstack([kinds & 7, np.where(has, values, np.nan)]).T


def buses(sections: list[bytes], plan: Plan, cell: int) -> Array:
    """The columns of `_chunk`, for the cell's own buses."""
    table = np.full((len(plan.own_buses[cell]), 6), np.nan)
    for section, (parents, steps, scales, rows) in zip(sections, plan.chunks[cell], strict=True):
        own = (rows >= 0) & (rows < len(table))
        table[rows[own]] = _chunk(section, parents, steps, scales)[own]
    return table.T
