"""Reads the pieces of protocol 2, by the plans and names that came before them, and joins cells."""

from __future__ import annotations

import hashlib
import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import reduce
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from .compact import Array, ChunkDecoder, ChunkLayout, Columns, TapDecoder, TapLayout, decode_findings
from .records import (
    Cell, Estimate, Finding, Frequency, Island, MovedEnd, Section, Status, SteppedTransformer, Transformer,
)
from .taps import TapChanger
from .wire import SUBJECTS, VERDICTS, Reader, time_of

COMPACT_FORMAT, EXTENDED_FORMAT = 2, 3
EMPTY_SECTIONS = 5  # In format 3. Their hashes in the head hold more fields.
RESTS_REVISION = 6  # From it on, a section's sigma also holds what rounding took off its voltage.
PLANS_KEPT = 4
GAP_MAX_HZ, GAP_MAX_HZ_S = 0.1, 1.0

MODEL_CHANGED = "its cells changed their model"


class CellPlan(NamedTuple):
    numbers: Array
    positions: Array  # Of its own buses, which come first.
    sections: list[int]
    decoder: ChunkDecoder | None


class TapPlan(NamedTuple):
    transformers: list[Transformer]
    sections: list[int]
    decoder: TapDecoder
    branches: list[int]  # As `transformers`.
    stepped: dict[Transformer, SteppedTransformer]


@dataclass
class Plan:
    cell_count: int
    cells: dict[int, CellPlan]
    cells_wanted: tuple[int, ...] = ()  # With those that come on other stripes' links.
    names: dict[tuple[int, int], tuple[int | None, str]] = field(default_factory=dict)
    taps: dict[int, TapPlan] = field(default_factory=dict)  # By cell.


class Part(NamedTuple):
    """One cell's estimate."""

    estimate: Estimate
    positions: Array | None = None  # Of its buses in the model; only on a site of several cells.
    cells_wanted: tuple[int, ...] = ()  # Under its model, if a plan says.

    @property
    def cell(self) -> int:
        return self.estimate.cells[0].cell if self.estimate.cells else 1


def _with_own_name(finding: Finding) -> Finding:
    """A gateway sends one name for a bus: "ZI7" or "bus 7", whichever came up first."""
    prefix = "bus " if finding.reason in ("impossible injection", "switches disagree") else "ZI"
    return finding._replace(name=prefix + finding.name.removeprefix("ZI").removeprefix("bus "))


def _read_changer(read: Reader) -> TapChanger:
    lowest, position = read.take("<ii")
    steps = read.array("<f8,<f8,<c16")
    if not 0 <= position - lowest < len(steps):
        raise ValueError("a tap changer's step is out of its range")
    return TapChanger(lowest, position - lowest, steps["f0"], steps["f1"], steps["f2"])


class PieceReader:
    """For one link. Every method raises one of wire.MALFORMED for a message that it can't read."""

    def __init__(self, with_findings: bool) -> None:
        self.plans: dict[str, Plan] = {}  # By model.
        self._with_findings = with_findings
        self._wanted: dict[bytes, tuple[int, ...]] = {}  # For the next plan.

    def add_wanted_cells(self, read: Reader) -> dict[int, int]:
        """Returns each cell's stripe."""
        (model,) = read.take("32s")
        stripes = dict(read.array("<u2,<u2").tolist())
        if not all(0 < stripe <= cell for cell, stripe in stripes.items()):
            raise ValueError("a cell is in no stripe")
        self._wanted = {model: tuple(stripes)}
        return stripes

    def add_plan(self, read: Reader) -> Plan:
        model, cell_count = read.take("<32sH")
        plan = Plan(cell_count, {})
        for _ in range(read.count()):
            [cell], numbers, positions = read.take("<H"), read.array("<i4"), read.array("<i4")
            own_count = read.count()
            chunks = [
                (read.count(), ChunkLayout(*map(read.array, ("<u2", "<u2", "u1", "<i4"))))
                for _ in range(read.count())
            ]
            decoder = ChunkDecoder([layout for _, layout in chunks], len(numbers)) if chunks else None
            plan.cells[cell] = CellPlan(numbers, positions[:own_count], [one for one, _ in chunks], decoder)
        plan.cells_wanted = self._wanted.get(model, tuple(plan.cells))
        if not plan.cells_wanted:
            raise ValueError("a plan has no cell")
        self.plans.pop(model.hex(), None)
        self.plans[model.hex()] = plan
        if len(self.plans) > PLANS_KEPT:
            del self.plans[next(iter(self.plans))]
        return plan

    def add_taps(self, read: Reader) -> None:
        model, cell = read.take("<32sH")
        rows = [(*read.take("<iii"), read.text()) for _ in range(read.count())]
        branches, transformers = [row[0] for row in rows], [Transformer._make(row[1:]) for row in rows]
        layouts = {
            read.count(): TapLayout(*map(read.array, ("<f8", "<f8", "u1", "<i4")))
            for _ in range(read.count())
        }
        decoder = TapDecoder(list(layouts.values()), len(transformers))
        self.plans[model.hex()].taps[cell] = TapPlan(transformers, list(layouts), decoder, branches, {})

    def add_tap_steps(self, read: Reader) -> None:
        model, cell = read.take("<32sH")
        taps = self.plans[model.hex()].taps[cell]
        for _ in range(read.count()):
            row = read.count()
            changers = [_read_changer(read) for _ in range(read.count())]
            taps.stepped[taps.transformers[row]] = SteppedTransformer(taps.branches[row], changers)

    def add_names(self, read: Reader) -> None:
        names = self.plans[read.take("32s")[0].hex()].names
        for _ in range(read.count()):
            subject, index, station = read.take("<BiH")
            names[subject, index] = station or None, read.text()

    def read(self, message: Reader, frames_per_second: int, reasons: list[str]) -> Part:
        """Checks the digest of a whole record, and otherwise each section's hash."""
        _mark, digest = message.take("<B32s")
        record = message.blob()
        read = Reader(record)
        if read.kind != COMPACT_FORMAT:
            raise ValueError(f"an estimate is in format {read.kind}")
        slot, version, cell = read.take("<qIH")
        estimator = read.text()
        model, _lineage, *counts = read.take("<32s32s5I")
        frequencies = read.frequencies()
        sections = [read.take("<I8s") for _ in range(read.count())]
        plan = self.plans[model.hex()]
        own = plan.cells[cell]
        wanted = [sections[one] for one in [0] * self._with_findings + own.sections]
        more_fields = b"".join(start for size, start in sections if size == 0)
        taps = None
        if more_fields:
            if more_fields[0] != EXTENDED_FORMAT:
                raise ValueError(f"an estimate is in format {more_fields[0]}")
            model = more_fields[8:]
            of_islands, *of_taps = sections[[size for size, _ in sections].index(0) + EMPTY_SECTIONS:]
            taps = plan.taps.get(cell) if of_taps else None
            wanted += [of_islands, *(of_taps[one] for one in (taps.sections if taps else ()))]
        bodies = [read.take(f"{size}s")[0] for size, _ in wanted]
        checks = [(record, digest)] if wanted == sections else zip(bodies, (start for _, start in wanted))
        if not all(hashlib.sha256(content).digest().startswith(start) for content, start in checks):
            raise ValueError("an estimate doesn't match its digest")

        groups = decode_findings(bodies.pop(0)) if self._with_findings else []
        findings = [
            Finding(SUBJECTS[subject], VERDICTS[verdict], reasons[reason], *plan.names[subject, index])
            for subject, verdict, reason, indices in groups
            # Those are for clients of earlier releases.
            if not (SUBJECTS[subject] == "branch" and reasons[reason] in ("tap moved", "no frame"))
            for index in indices
        ]
        findings = [_with_own_name(one) if one.subject == "zero injection" else one for one in findings]
        chunks, added = bodies[: len(own.sections)], bodies[len(own.sections):]
        columns = own.decoder.decode(chunks) if own.decoder else message.columns(len(own.numbers), True)
        near, far = slice(len(own.positions)), slice(len(own.positions), None)
        far_ends = own.numbers[far], columns.vm[far], columns.va[far]
        outcome = Cell(cell, version, digest.hex(), estimator, None, findings, *far_ends)
        estimate = Estimate(
            slot, time_of(slot, frames_per_second), version, digest.hex(), estimator, model.hex(),
            dict(zip(Status, counts)), frequencies, findings, own.numbers[near],
            **columns.take(near)._asdict(), cells=[outcome] if plan.cell_count > 1 else [],
            epoch=int.from_bytes(more_fields[4:8], "little"),
        )
        if added:
            estimate = with_island_section(estimate, Reader(added[0], offset=0), more_fields[1])
        if taps:
            ratio, shift = taps.decoder.decode(added[1:])
            estimate = replace(
                estimate, transformers=taps.transformers, ratio=ratio, shift=shift, stepped=taps.stepped)
        return Part(estimate, own.positions if plan.cell_count > 1 else None, plan.cells_wanted)


def _read_section(read: Reader, revision: int) -> Section:
    number, bus, status, vm, va, sigma_bytes, bound = read.take("<iiB2f4sf")
    vm_rest, va_rest = struct.unpack("<2b2x", sigma_bytes) if revision >= RESTS_REVISION else (0, 0)
    [sigma] = struct.unpack("<f", sigma_bytes)
    vm, va = vm + vm_rest * 2.0**-30, va + va_rest * 2.0**-23
    return Section(number, bus, Status(status), vm, va, sigma, bound)


def with_island_section(estimate: Estimate, read: Reader, revision: int) -> Estimate:
    islands = read.islands()
    for _lone_copies in range(read.count()):
        read.take("<H")
        read.array("<u2")
    code = read.blob()
    sections = [_read_section(read, revision) for _ in range(read.count())]
    moved_ends = [MovedEnd(*read.take("<i?i")) for _ in range(read.count())]
    # A bus comes once more among the sections while a short branch that has moved to it needs that.
    vm, va = estimate.vm, estimate.va
    for finer in (one for one in sections if one.number == one.bus):
        is_it = estimate.bus == finer.bus
        vm, va = np.where(is_it, finer.vm, vm), np.where(is_it, finer.va, va)
    return replace(
        estimate, vm=vm, va=va, islands=islands, switching_code=code, moved_ends=moved_ends,
        sections=[one for one in sections if one.number != one.bus])


def held_against(one: Frequency, other: Frequency) -> Frequency:
    if abs(one.hz - other.hz) > GAP_MAX_HZ or abs(one.hz_per_s - other.hz_per_s) > GAP_MAX_HZ_S:
        return one._replace(status=max(one.status, Status.CONTESTED))
    return one


def best_frequencies(frequencies: Iterable[Frequency]) -> dict[int, Frequency]:
    """Each area's most trusted one. It is contested if another cell's disagrees with it."""
    best: dict[int, Frequency] = {}
    for one in sorted(frequencies, key=lambda one: (one.area, one.status)):
        best[one.area] = held_against(best.get(one.area, one), one)
    return best


def joined_rest(estimates: Sequence[Estimate], area: int) -> Frequency:
    """A cell that sees a shared area split gives its rest no value. The others may lie on any island."""
    rests = list(filter(None, (one.frequency_at(None, area) for one in estimates)))
    best = best_frequencies(rests)[area]
    if 1 < sum(one.status != Status.UNOBSERVABLE for one in rests) < len(rests):
        return best._replace(status=max(best.status, Status.CONTESTED))
    return best


def join_frequencies(estimates: Sequence[Estimate]) -> tuple[list[Frequency], list[Island]]:
    """An area that any cell has split is so in the whole. Its rest is what all the cells say of the rest."""
    areas = best_frequencies(area for one in estimates for area in one.frequencies)
    apart = [part for one in estimates for part in one.islands if part.buses]
    for part in apart:
        areas[part.frequency.area] = held_against(areas[part.frequency.area], part.frequency)
    split = {part.frequency.area for part in apart}
    islands = [Island(joined_rest(estimates, area), []) for area in split] + apart
    return list(areas.values()), sorted(islands, key=attrgetter("frequency.area"))


def frequencies_by_cell(estimates: Sequence[Estimate]) -> list[tuple[NDArray[np.int32], list[Frequency]]]:
    """With no split to explain it, cells that disagree leave none of them trusted."""
    split = {part.frequency.area for one in estimates for part in one.islands if part.buses}
    rests = [[rest for area in one.frequencies if (rest := one.frequency_at(None, area.area))
              and rest.status != Status.UNOBSERVABLE] for one in estimates]

    def held(own: Frequency) -> Frequency:
        others = (one for some in rests for one in some if one.area == own.area and own.area not in split)
        return reduce(held_against, others, own)

    return [(one.bus, list(map(held, own))) for one, own in zip(estimates, rests)]


def join(parts: Sequence[Part], skipped: Sequence[Cell]) -> Estimate:
    """One record of several cells' estimates, with the buses in the model's order.

    A position means nothing under another model, so a part of another than the first's is listed as skipped.
    """
    model = parts[0].estimate.model
    others = [part for part in parts if part.estimate.model != model]
    skipped = [*skipped, *(Cell(part.cell, 0, "", part.estimate.estimator, MODEL_CHANGED) for part in others)]
    parts = [part for part in parts if part.estimate.model == model]
    estimates = [part.estimate for part in parts]
    positions = [part.positions for part in parts if part.positions is not None]
    if len(positions) < len(parts) or (len(parts) == 1 and not skipped):
        return estimates[0]
    order = np.argsort(np.concatenate(positions), kind="stable")
    names = "bus", *Columns._fields
    columns = {name: np.concatenate([getattr(one, name) for one in estimates])[order] for name in names}
    digests = "".join(one.digest for one in estimates)
    frequencies, islands = join_frequencies(estimates)
    return replace(
        estimates[0],
        digest=hashlib.sha256(bytes.fromhex(digests)).hexdigest() if len(parts) > 1 else digests,
        counts={status: sum(one.counts[status] for one in estimates) for status in Status},
        frequencies=frequencies,
        islands=islands,
        cell_frequencies=frequencies_by_cell(estimates),
        switching_code=b"".join(one.switching_code for one in estimates),
        sections=[section for one in estimates for section in one.sections],
        moved_ends=[end for one in estimates for end in one.moved_ends],
        transformers=[transformer for one in estimates for transformer in one.transformers],
        stepped={key: own for one in estimates for key, own in one.stepped.items()},
        ratio=np.concatenate([one.ratio for one in estimates]),
        shift=np.concatenate([one.shift for one in estimates]),
        findings=[finding for one in estimates for finding in one.findings],
        cells=sorted([*skipped, *(one.cells[0] for one in estimates)], key=attrgetter("cell")),
        **columns,
    )
