"""Reads the gateways' `format=tables` into columns. docs/reference/http.md has the layout."""

from __future__ import annotations

import struct
from dataclasses import dataclass, field
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

MISSING = "missing"  # The label of a timestamp that has no row.

Name = tuple[str, str]  # A quantity, and what it is of.
Floats = NDArray[np.float32]

_START = struct.Struct("<8sIiqq")
_ROWS = struct.Struct("<BqII")  # The part's kind, the first slot, the number of rows, the heading's size.
_END = 2


@dataclass
class Columns:
    """A row for each timestamp of the span, and more for conflicts and for frames between two timestamps."""

    time_us: NDArray[np.int64]
    numbers: dict[Name, Floats] = field(default_factory=dict)
    codes: dict[Name, NDArray[Any]] = field(default_factory=dict)  # Places in `texts`.
    texts: list[str] = field(default_factory=lambda: [MISSING])
    units: dict[Name, str] = field(default_factory=dict)
    doubts: list[str] = field(default_factory=list)


def read_tables(stream: BinaryIO) -> Columns:
    """Raises OSError if the stream ends early."""
    magic, version, rate, first_slot, end_slot = _START.unpack(_read_exactly(stream, _START.size))
    if (magic, version) != (b"MRIDNTAB", 1):
        raise ValueError("the gateway's tables are in a format that this release doesn't know")
    filler = _Filler(rate, first_slot, end_slot)
    while True:
        part = _read_exactly(stream, int.from_bytes(_read_exactly(stream, 4), "little"))
        if part[0] == _END:
            return filler.finish(doubts=_Fields(part[1:]).texts())
        filler.add(part)


def _read_exactly(stream: BinaryIO, size: int) -> bytes:
    content = stream.read(size)
    if len(content) < size:
        raise ConnectionError("the answer was cut short")
    return content


class _Fields:
    def __init__(self, content: bytes) -> None:
        self._content = content
        self._at = 0

    def _count(self) -> int:
        self._at += 4
        return int.from_bytes(self._content[self._at - 4:self._at], "little")

    def _text(self) -> str:
        size = self._count()
        self._at += size
        return self._content[self._at - size:self._at].decode(errors="replace")

    def texts(self) -> list[str]:
        return [self._text() for _ in range(self._count())]

    def units(self) -> dict[Name, str]:
        return {(self._text(), self._text()): self._text() for _ in range(self._count())}


@dataclass
class _Heading:
    numbers: list[Name]
    labels: list[Name]
    recode: NDArray[np.int32]  # From a table's own codes to those of `Columns.texts`.


class _Filler:
    """Each column is made once at its full length, so memory holds little more than the result."""

    def __init__(self, rate: int, first_slot: int, end_slot: int) -> None:
        self._first_slot = first_slot
        self._columns = Columns((np.arange(first_slot, end_slot, dtype=np.int64) * 10**6 + rate // 2) // rate)
        self._headings: dict[bytes, _Heading] = {}
        self._extra_rows: list[tuple[_Heading, NDArray[np.int64], Floats, NDArray[np.uint8]]] = []

    def add(self, part: bytes) -> None:
        _, slot, count, heading_size = _ROWS.unpack_from(part)
        at = _ROWS.size + heading_size
        key = part[_ROWS.size:at]
        heading = self._headings.get(key) or self._add_columns(key)
        time_count = int.from_bytes(part[at:at + 4], "little")
        numbers_at = at + 8 + 8 * time_count
        numbers: Floats = np.ndarray((count, len(heading.numbers)), "<f4", part, numbers_at)
        codes_at = numbers_at + numbers.nbytes + 4
        codes: NDArray[np.uint8] = np.ndarray((count, len(heading.labels)), "u1", part, codes_at)
        if time_count == 0:
            row = slot - self._first_slot
            return self._put(heading, slice(row, row + count), numbers, codes)

        times = np.frombuffer(part, "<i8", count, at + 4)
        grid = self._columns.time_us
        rows = np.searchsorted(grid, times)
        fits = (rows < len(grid)) & (np.diff(times, prepend=-1) > 0)
        fits[fits] = grid[rows[fits]] == times[fits]
        self._put(heading, rows[fits], numbers[fits], codes[fits])
        if not fits.all():
            self._extra_rows.append((heading, times[~fits], numbers[~fits], codes[~fits]))

    def _put(self, heading: _Heading, rows: Any, numbers: Floats, codes: NDArray[np.uint8]) -> None:
        for name, column in zip(heading.numbers, numbers.T):
            self._columns.numbers[name][rows] = column
        for name, column in zip(heading.labels, heading.recode.take(codes.T)):
            self._columns.codes[name][rows] = column

    def _add_columns(self, key: bytes) -> _Heading:
        columns, fields = self._columns, _Fields(key)
        numbers, labels, texts = fields.units(), fields.units(), fields.texts()
        columns.units.update(numbers)
        columns.texts += [text for text in texts if text not in columns.texts]
        for name in numbers:
            if name not in columns.numbers:
                columns.numbers[name] = np.full(len(columns.time_us), np.nan, np.float32)
        for name in labels:
            known = columns.codes[name] if name in columns.codes else np.zeros(len(columns.time_us), np.int8)
            columns.codes[name] = known.astype(np.min_scalar_type(-len(columns.texts)), copy=False)
        recode = np.array([columns.texts.index(text) for text in texts], np.int32)
        return self._headings.setdefault(key, _Heading(list(numbers), list(labels), recode))

    def finish(self, doubts: list[str]) -> Columns:
        if self._extra_rows:
            self._insert_extra_rows()
        self._columns.doubts = doubts
        return self._columns

    def _insert_extra_rows(self) -> None:
        """Stations share these rows: each one's first extra frame of a time is in the first, and so on."""
        columns = self._columns
        by_station: dict[Name, list[NDArray[np.int64]]] = {}
        for heading, times, _, _ in self._extra_rows:
            by_station.setdefault(heading.labels[0], []).append(times)
        times_of = {station: np.concatenate(pieces) for station, pieces in by_station.items()}
        distinct = np.unique(np.concatenate(list(times_of.values())))
        repeats = np.zeros(len(distinct), np.int64)
        for times in times_of.values():
            counts = np.bincount(np.searchsorted(distinct, times), minlength=len(distinct))
            repeats = np.maximum(repeats, counts)
        added = np.repeat(distinct, repeats)
        places = np.searchsorted(columns.time_us, added, "right")
        columns.time_us = np.insert(columns.time_us, places, added)
        for name in columns.numbers:
            columns.numbers[name] = np.insert(columns.numbers[name], places, np.nan)
        for name in columns.codes:
            columns.codes[name] = np.insert(columns.codes[name], places, 0)

        done = dict.fromkeys(times_of, 0)
        for heading, times, numbers, codes in self._extra_rows:
            station = heading.labels[0]
            repeat = done[station] + np.arange(len(times)) - np.searchsorted(times_of[station], times)
            among_added = np.searchsorted(added, times) + repeat
            self._put(heading, places[among_added] + among_added, numbers, codes)
            done[station] += len(times)
