"""What a subscriber is handed."""

from __future__ import annotations

import cmath
import enum
import hashlib
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .taps import TapChanger, TrueTap, find_true_tap


class Status(enum.IntEnum):
    """From most trusted to least, so the worse of two is the larger."""

    ANCHORED = 0
    CHECKED = 1
    UNCHECKED = 2
    CONTESTED = 3
    UNOBSERVABLE = 4


class Finding(NamedTuple):
    """A measurement that was not plainly used."""

    subject: str  # station, channel, zero injection, branch, breaker or concentrator.
    verdict: str  # excluded, flagged or missing.
    reason: str
    station: int | None
    name: str  # Empty for a whole station, and for "model unconfirmed", which is about the whole estimate.


class Frequency(NamedTuple):
    area: int
    status: Status
    hz: float
    hz_per_s: float


class Island(NamedTuple):
    """One part of an area that is split, with the frequency of its island's own stations."""

    frequency: Frequency
    buses: list[int]  # Empty for the rest of the area.


class Section(NamedTuple):
    """A part that open switches have split from one of the model's buses."""

    number: int
    bus: int
    status: Status
    vm: float
    va: float
    sigma: float
    bound: float


class MovedEnd(NamedTuple):
    """A branch's end that is at another bus or section than in the model."""

    branch: int  # Its row in the model, from 0.
    is_to_end: bool
    number: int


class Transformer(NamedTuple):
    bus: int  # The tap is at this end.
    to_bus: int
    circuit: str


class SteppedTransformer(NamedTuple):
    """One whose impedance changes with its steps."""

    branch: int  # Its row in the model, from 0.
    changers: list[TapChanger]


class Bus(NamedTuple):
    """One row of an estimate."""

    status: Status = Status.UNOBSERVABLE
    dead: bool = False
    vm: float = math.nan
    va: float = math.nan
    sigma: float = math.nan
    bound: float = math.nan
    loose_bound: float = math.nan


def no_values() -> NDArray[Any]:
    return np.empty(0, np.float32)


@dataclass(frozen=True, eq=False)
class Cell:
    """What one cell gave for a timestamp."""

    cell: int
    version: int  # 0 if it was skipped.
    digest: str
    by: str  # The replica that solved it, or whoever skipped it.
    skipped: str | None  # The reason.
    findings: list[Finding] = field(default_factory=list)  # Its own among the record's.
    # If all its buses were asked for: its own voltages at its tie lines' far ends, which serve only flows.
    far_bus: NDArray[np.int32] = field(default_factory=no_values)
    far_vm: NDArray[np.float64] = field(default_factory=no_values)
    far_va: NDArray[np.float64] = field(default_factory=no_values)


@dataclass(frozen=True, eq=False)
class Record:
    slot: int  # Frames since 1970.
    time: datetime

    def age_s(self) -> float:
        """By this machine's clock. A slow reader gets old records: check before acting."""
        return (datetime.now(UTC) - self.time).total_seconds()


@dataclass(frozen=True, eq=False)
class Skipped(Record):
    by: str  # A gateway's name, or "client".
    reason: str


@dataclass(frozen=True, eq=False)
class Estimate(Record):
    """The arrays have a row for each bus subscribed to, in the model's order. NaN means no value."""

    version: int
    digest: str
    estimator: str
    model: str
    counts: dict[Status, int]  # Of all its cells' buses, whatever the filter.
    frequencies: list[Frequency]
    findings: list[Finding]
    bus: NDArray[np.int32]
    status: NDArray[np.uint8]
    dead: NDArray[np.bool_]
    vm: NDArray[np.float64]  # Per unit, as are sigma and bound.
    va: NDArray[np.float64]  # Degrees.
    sigma: NDArray[np.float32]
    bound: NDArray[np.float32]
    loose_bound: NDArray[np.float32] = field(default_factory=no_values)
    # Only on a site of several cells. A first record lists those asked for, and has no buses of a skipped
    # one. A correction is of one cell.
    cells: list[Cell] = field(default_factory=list)
    islands: list[Island] = field(default_factory=list)
    # The tap changers between these buses. Their flows follow from these settings, and not from the model's.
    transformers: Sequence[Transformer] = ()
    ratio: NDArray[np.float64] = field(default_factory=no_values)
    shift: NDArray[np.float64] = field(default_factory=no_values)  # Degrees.
    switching_code: bytes = b""  # The state that it was solved with: see docs/reference/estimate-format.md.
    sections: Sequence[Section] = ()
    moved_ends: Sequence[MovedEnd] = ()
    overdue: bool = False  # A first record that was handed over after its deadline.
    epoch: int = 0  # Of its site: the time of its last restore, in seconds since 1970.
    # Of a joined record: each cell's buses, and what it measured for those that `islands` doesn't list.
    cell_frequencies: list[tuple[NDArray[np.int32], list[Frequency]]] = field(default_factory=list)
    stepped: Mapping[Transformer, SteppedTransformer] = field(default_factory=dict)

    @property
    def switching(self) -> str | None:
        """The digest of its switching state. None if all is as the model has it."""
        return hashlib.sha256(self.switching_code).hexdigest() if self.switching_code else None

    def at(self, bus: int) -> Bus:
        """A bus that the record lacks, as when its cell was skipped, is unobservable."""
        if bus not in self.bus:
            return Bus()
        row = self.row(bus)
        columns: list[NDArray[Any]] = [self.vm, self.va, self.sigma, self.bound, self.loose_bound]
        values = (float(one[row]) for one in columns)
        return Bus(Status(self.status[row]), bool(self.dead[row]), *values)

    def frequency_at(self, bus: int | None, area: int) -> Frequency | None:
        """That of the bus's island, or else its own cell's for its area. None if none was measured."""
        own = [part.frequency for part in self.islands if bus in part.buses]
        if bus is not None:
            own += [one for buses, some in self.cell_frequencies if bus in buses for one in some]
        rests = [part.frequency for part in self.islands if not part.buses]
        return next((one for one in own + rests + self.frequencies if one.area == area), None)

    def true_taps(self) -> dict[Transformer, TrueTap]:
        """Where the taps really stand whose impedance changes with the step. For any other, `ratio` says so.

        One whose flow or ends have no value is left out.
        """
        voltages = dict(zip(self.bus.tolist(), (self.vm * np.exp(1j * np.radians(self.va))).tolist()))
        voltages |= {one.number: one.vm * cmath.exp(1j * math.radians(one.va)) for one in self.sections}
        moved = {(end.branch, end.is_to_end): end.number for end in self.moved_ends}
        found = {}
        for one, fitted in zip(self.transformers, self.ratio * np.exp(1j * np.radians(self.shift))):
            branch, changers = self.stepped.get(one, SteppedTransformer(-1, []))
            near = voltages.get(moved.get((branch, False), one.bus), math.nan)
            far = voltages.get(moved.get((branch, True), one.to_bus), math.nan)
            if near and (tap := find_true_tap(changers, fitted, far / near)):
                found[one] = tap
        return found

    def row(self, bus: int) -> int:
        """Raises KeyError if the bus is not among these. Rows can move when the model changes."""
        rows = np.flatnonzero(self.bus == bus)
        if len(rows) == 0:
            raise KeyError(bus)
        return int(rows[0])
