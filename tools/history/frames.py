"""Frames as the stations' record (docs/develop/simulator.md) and the archive's export give them."""

from __future__ import annotations

import hashlib
import struct
from binascii import unhexlify
from pathlib import Path
from typing import Any, Iterable

import numpy as np
from numpy.typing import NDArray

from .site import slot_of

HONEST, FAULTY, FORGED, SENT, RESENT, ACKNOWLEDGED, REFUSED, DROPPED = range(1, 9)
HEADER = struct.Struct("<8sIIq")
ENTRY = np.dtype(
    [("what", "u1"), ("_a", "u1"), ("station", "<u2"), ("concentrator", "<u2"), ("_b", "<u2")]
    + [("slot", "<i4"), ("after_us", "<i4"), ("hash", "<u8")]
)
ARCHIVED = np.dtype([("station", "<u2"), ("slot", "<i4"), ("hash", "<u8"), ("verified", "?")])
BLOCK = 1 << 16

Table = NDArray[Any]  # Of ENTRY or ARCHIVED. Slots count from the start of the span that was asked for.


class StationRecord:
    """One simulator's file. It can be gigabytes, so only the blocks that touch a span are read."""

    def __init__(self, file: Path) -> None:
        with file.open("rb") as stream:
            magic, version, _, self._base = HEADER.unpack(stream.read(HEADER.size))
        if (magic, version) != (b"MRDNSENT", 1):
            raise ValueError(f"{file} is not a stations' record of format 1")
        count = (file.stat().st_size - HEADER.size) // ENTRY.itemsize
        self._entries = np.memmap(file, ENTRY, "r", HEADER.size, count)
        blocks = (self._entries["slot"][at:at + BLOCK] for at in range(0, count, BLOCK))
        self._spans = [(int(block.min()) + self._base, int(block.max()) + self._base) for block in blocks]
        self.slots = range(min(low for low, _ in self._spans), max(high for _, high in self._spans) + 1)

    def within(self, slots: range) -> Table:
        parts = [np.empty(0, ENTRY)]
        for index, (low, high) in enumerate(self._spans):
            if low < slots.stop and high >= slots.start:
                block = np.array(self._entries[index * BLOCK:(index + 1) * BLOCK])
                block["slot"] += self._base - slots.start
                parts.append(block[(block["slot"] >= 0) & (block["slot"] < len(slots))])
        return np.concatenate(parts)


def read_export(lines: Iterable[bytes], slots: range, rate: int) -> Table:
    """Hashes the bytes that `export --format frames` serves, as the stations hashed those that they sent."""
    rows = iter(lines)
    header = next(rows, b"time,station,judgement,frame,proof").rstrip().split(b",")
    time, station, judgement, frame, proof = map(header.index, b"time station judgement frame proof".split())
    offsets: dict[bytes, int] = {}
    packed = bytearray()
    pack = struct.Struct("<Hi8s?").pack
    for line in rows:
        cells = line.rstrip().split(b",")
        if (offset := offsets.get(cells[time])) is None:
            offset = offsets[cells[time]] = slot_of(cells[time].decode(), rate) - slots.start
        digest = hashlib.sha256(unhexlify(cells[frame] + cells[proof])).digest()
        packed += pack(int(cells[station]), offset, digest, cells[judgement] == b"verified")
    return np.frombuffer(packed, ARCHIVED)


def places(table: Table) -> NDArray[np.uint64]:
    """One number for each (station, slot)."""
    place: NDArray[np.uint64] = table["slot"].astype(np.uint64) << np.uint64(16) | table["station"]
    return place


def identities(table: Table) -> NDArray[np.uint64]:
    """One number for each (station, slot, content). Two frames share one by chance once in 2^64 pairs."""
    identity: NDArray[np.uint64] = table["hash"] ^ places(table) * np.uint64(0x9E3779B97F4A7C15)
    return identity
