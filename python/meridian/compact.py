"""Decodes the sections of a compact estimate, as docs/reference/estimate-format.md lays them out."""

from __future__ import annotations

import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

ORDER_MAX = 30
UNOBSERVABLE, STATUS_BITS, DEAD_BIT, BOUND_BIT, LOOSE_BOUND_BIT, KINDS_MAX = 4, 7, 8, 16, 32, 64
UNIT_PU = 2.0**-26
TURNS_PER_UNIT = 10
# For the magnitude, angle, sigma, bound and loose bound.
ORIGINS = (1 << 26, 0, 117 << 3, 120 << 3, 122 << 2)
DROPPED_BITS = (0, 0, 20, 20, 21)


class Columns(NamedTuple):
    status: NDArray[np.uint8]
    dead: NDArray[np.bool_]
    vm: NDArray[np.float64]
    va: NDArray[np.float64]
    sigma: NDArray[np.float32]
    bound: NDArray[np.float32]
    loose_bound: NDArray[np.float32]

    def take(self, rows: Array | slice) -> Columns:
        return Columns._make(column[rows] for column in self)


class ChunkLayout(NamedTuple):
    parents: Array
    steps: Array
    scales: Array
    rows: Array


def starts_of(sizes: Array | Sequence[int]) -> Array:
    return np.cumsum(sizes, dtype=np.int64) - sizes


class Codes:
    """The exponential Golomb codes of several sections, each given from the length of its first parts on."""

    def __init__(self, sections: Sequence[bytes]) -> None:
        ends = [4 + int.from_bytes(one[:4], "little") for one in sections]
        unary = [one[4:end] for one, end in zip(sections, ends)]
        binary = [one[end:] for one, end in zip(sections, ends)]
        bits = np.unpackbits(np.frombuffer(b"".join(unary), np.uint8), bitorder="little")
        ones = np.flatnonzero(bits.view(bool))
        first_bits = 8 * starts_of([len(one) for one in unary])
        self.firsts = np.searchsorted(ones, first_bits)  # Of each section's codes.
        self.zeros = np.diff(ones, prepend=-1) - 1
        if len(ones):
            self.zeros[self.firsts] = ones[self.firsts] - first_bits
        self._binary_bits = 8 * starts_of([len(one) for one in binary])
        joined = b"".join(binary) + bytes(8)
        self._words: Array = np.ndarray((len(joined) - 7,), "<i8", joined, strides=(1,))  # From every byte.

    def numbers(self, orders: Array, has_second_part: Array | bool = True) -> Array:
        if len(self.zeros) == 0:
            return self.zeros
        tops = (self.zeros + orders) * has_second_part
        if tops.max() > 32:
            raise ValueError("a coded number is too long")
        bits = starts_of(tops)
        bits += np.repeat(self._binary_bits - bits[self.firsts], np.diff(self.firsts, append=len(tops)))
        top_bits = 1 << tops
        numbers: Array = ((self._words[bits >> 3] >> (bits & 7)) & (top_bits - 1)) + top_bits - (1 << orders)
        return numbers


def decode_findings(section: bytes) -> list[tuple[int, int, int, list[int]]]:
    """Groups of a subject, a verdict, a reason and indices."""
    end = 4 + 8 * int.from_bytes(section[:4], "little")
    groups = list(struct.iter_unpack("<BBBbI", section[4:end]))
    codes = Codes([section[end:]])
    counts = [group[4] for group in groups]
    if sum(counts) != len(codes.zeros):
        raise ValueError("findings are cut short")
    if not groups:
        return []
    gaps = codes.numbers(np.repeat(np.clip([group[3] for group in groups], 0, ORDER_MAX), counts))
    indices = (np.cumsum(part).astype(np.int32).tolist() for part in np.split(gaps, np.cumsum(counts)[:-1]))
    return [(group[0], group[1], group[2], own) for group, own in zip(groups, indices)]


class TapLayout(NamedTuple):
    ratios: Array
    shifts_rad: Array
    step_bits: Array
    rows: Array


class TapDecoder:
    def __init__(self, layouts: Sequence[TapLayout], row_count: int) -> None:
        if any(len(column) != len(one.rows) for one in layouts for column in one):
            raise ValueError("a layout of taps makes no sense")
        sizes = [len(one.rows) for one in layouts]
        ratios, shifts_rad, step_bits, rows = TapLayout._make(np.concatenate(one) for one in zip(*layouts))
        self._column_sizes = np.repeat(sizes, 2)
        self._code_bits = np.concatenate([np.tile(one.step_bits, 2) for one in layouts], dtype=np.int64)
        taps = np.zeros(row_count, np.int64)  # In coding order, the tap of each row.
        taps[rows[rows >= 0]] = np.flatnonzero(rows >= 0)
        self._ratio_codes = taps + np.repeat(starts_of(sizes), sizes)[taps]
        self._shift_codes = self._ratio_codes + np.repeat(sizes, sizes)[taps]
        self._ratios, self._shifts_rad = ratios[taps], shifts_rad[taps]
        self._steps = 0.5 ** step_bits[taps].astype(np.float64)

    def decode(self, sections: Sequence[bytes]) -> tuple[Array, Array]:
        """The ratios, and the shifts in degrees."""
        orders = np.repeat([struct.unpack_from("<2b", one) for one in sections], self._column_sizes)
        codes = Codes([one[2:] for one in sections])
        numbers = codes.numbers(np.clip(orders + self._code_bits, 0, ORDER_MAX))
        steps = np.where(numbers[self._ratio_codes] > 0, self._steps, np.nan)
        folded = numbers[self._ratio_codes] - 1, numbers[self._shift_codes]
        ratio_moves, shift_moves = (((one >> 1) ^ -(one & 1)) * steps for one in folded)
        return self._ratios * (1 + ratio_moves), np.degrees(self._shifts_rad + shift_moves)


class ChunkDecoder:
    """Decodes all of a plan's chunks at once, since a numpy call costs as much as a chunk's work."""

    def __init__(self, layouts: Sequence[ChunkLayout], row_count: int) -> None:
        self._sizes = np.array([len(one.rows) for one in layouts])
        if any(len(column) != len(one.rows) or len(column) == 0 for one in layouts for column in one):
            raise ValueError("a chunk's layout makes no sense")
        parents, steps, self._scales, rows = (np.concatenate(one, dtype=np.int64) for one in zip(*layouts))
        self._starts = starts_of(self._sizes)
        self._chunks = np.repeat(np.arange(len(layouts)), self._sizes)
        self._places = np.arange(len(rows)) - self._starts[self._chunks]
        self._steps = (steps.astype(np.uint32), (steps * TURNS_PER_UNIT).astype(np.uint32))
        self._buses = np.zeros(row_count, np.int64)  # In coding order, the bus of each row.
        self._buses[rows[rows >= 0]] = np.flatnonzero(rows >= 0)
        if (parents > self._places).any():
            raise ValueError("a chunk's layout makes no sense")
        self._plan_tour(np.where(parents > 0, parents + self._starts[self._chunks], 0).tolist())

    def _plan_tour(self, parents: list[int]) -> None:
        """A walk around the trees adds each bus's difference on entering it and takes it off on leaving, so
        one running sum gives every bus the sum of its ancestors'. `parents` count from 1."""
        spans = [2] * (len(parents) + 1)
        for bus in range(len(parents), 0, -1):
            spans[parents[bus - 1]] += spans[bus]
        free, entries = [0], []
        for bus, parent in enumerate(parents, 1):
            entries.append(free[parent])
            free.append(free[parent] + 1)
            free[parent] += spans[bus]
        self._entries = np.array(entries)
        self._exits = self._entries + spans[1:] - 1
        self._row_entries = self._entries[self._buses]

    def decode(self, sections: Sequence[bytes]) -> Columns:
        palettes = np.full((len(sections), KINDS_MAX), STATUS_BITS, np.uint8)
        orders = np.zeros((len(ORIGINS), len(sections)), np.int64)
        bodies = []
        for chunk, section in enumerate(sections):
            end = 4 + int.from_bytes(section[:4], "little")
            palettes[chunk, : end - 4] = list(section[4:end])
            orders[:, chunk] = struct.unpack_from("<5b", section, end)
            bodies.append(section[end + len(ORIGINS):])
        codes = Codes(bodies)
        kind_codes = codes.firsts[self._chunks] + self._places
        kinds = palettes[self._chunks, codes.zeros[kind_codes]]
        if (kinds & STATUS_BITS).max() > UNOBSERVABLE:
            raise ValueError("unknown bus status")
        has_value = kinds & STATUS_BITS != UNOBSERVABLE
        masks = (has_value, has_value, has_value, kinds & BOUND_BIT != 0, kinds & LOOSE_BOUND_BIT != 0)

        code_orders = np.zeros(len(codes.zeros), np.int64)
        next_codes = codes.firsts + self._sizes
        columns = []
        for column, mask in enumerate(masks):
            buses = np.flatnonzero(mask)
            counts = np.add.reduceat(mask, self._starts, dtype=np.int64)
            own_codes = np.arange(len(buses)) + np.repeat(next_codes - starts_of(counts), counts)
            own_orders = np.repeat(orders[column], counts) + (self._scales[buses] if column < 2 else 0)
            code_orders[own_codes] = np.clip(own_orders, 0, ORDER_MAX)
            next_codes = next_codes + counts
            columns.append((buses, own_codes))
        has_second_part = np.ones(len(codes.zeros), bool)
        has_second_part[kind_codes] = False
        folded = codes.numbers(code_orders, has_second_part).astype(np.uint32)
        differences = (folded >> 1) ^ -(folded & 1)

        values = []
        for column, (buses, own_codes) in enumerate(columns):
            own = differences[own_codes] * (self._steps[column][buses] if column < 2 else 1)
            tour = np.zeros(2 * len(kinds), np.uint32)
            tour[self._entries[buses]], tour[self._exits[buses]] = own, -own
            whole = np.cumsum(tour, dtype=np.uint32)[self._row_entries] + np.uint32(ORIGINS[column])
            if column < 2:
                value = whole.view(np.int32) * (UNIT_PU, 360 * 2.0**-32)[column]
            else:
                value = (whole << DROPPED_BITS[column]).view(np.float32)
            values.append(np.where(masks[column][self._buses], value, np.float32("nan")))
        kinds = kinds[self._buses]
        return Columns(kinds & STATUS_BITS, kinds & DEAD_BIT != 0, *values)
