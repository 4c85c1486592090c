"""Merges what several gateways send, cell by cell, into one first record for each timestamp."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable

from . import wire
from .pieces import Part, join
from .records import Cell, Estimate, Skipped
from .wire import Skip

# Both count back from the deadline. One gateway's skip is passed on only at the last moment, because the
# other may still have the estimate.
LONE_SKIP_LEAD_S = 0.022
OWN_SKIP_LEAD_S = 0.016
CORRECTION_SPAN_S = 15
NONE_WANTED = 2**32 - 1  # In place of a version, for a timestamp at which another cell had the buses.

Within = Callable[[int], bool]  # Which cells a question is about.


class Merger:
    def __init__(
        self, rate: int, deadline_s: float, every: int, on_correction: Callable[[Estimate], object] | None
    ) -> None:
        self.next_slot: int | None = None
        self.last_estimate = 0  # Its slot.
        self.cells = [1]  # Those that a first record waits for, until a part tells its own model.
        self.missed_corrections = 0
        self._first_slot = 0
        # After a new cut, these slots' estimates may come from other cells than were awaited.
        self._skipped: deque[int] = deque(maxlen=CORRECTION_SPAN_S * rate // every + 1)
        self._coming_cells: dict[int, list[int]] = {}  # By first slot.
        self._rate = rate
        self._deadline_s = deadline_s
        self._every = every
        self._on_correction = on_correction
        self._waiting: dict[tuple[int, int, int], Part] = {}  # By slot, version and cell.
        self._skips: list[Skip] = []
        # By cell, the newest version handed over, oldest slot first; 0 after a skip.
        self._versions: dict[int, dict[int, int]] = {}
        # By slot and cell, the newest versions that gateways have said won't come; and those it has counted.
        self._missed: dict[tuple[int, int], int] = {}
        self._counted: dict[tuple[int, int], int] = {}

    def start_at(self, slot: int) -> None:
        if self.next_slot is None:
            self.next_slot = self._first_slot = -(-slot // self._every) * self._every

    def start_over(self, slot: int) -> None:
        self.next_slot, self.last_estimate = None, 0
        self._waiting, self._skips, self._versions = {}, [], {}
        self._missed, self._counted, self._coming_cells = {}, {}, {}
        self._skipped.clear()
        self.start_at(slot)

    def await_cells_from(self, slot: int, cells: list[int]) -> None:
        """The timestamps before this one keep theirs."""
        if self.next_slot in (None, slot):
            self.cells = cells
        if slot >= (self.next_slot or 0):
            self._coming_cells[slot] = cells

    def cells_at(self, slot: int) -> list[int]:
        first = max((first for first in self._coming_cells if first <= slot), default=None)
        return self.cells if first is None else self._coming_cells[first]

    def first_lacking(self, within: Within) -> int | None:
        """The first slot for which it awaits one of these cells."""
        if (slot := self.next_slot) is None:
            return None
        while cells := list(filter(within, self.cells_at(slot))):
            if any((slot, 1, cell) not in self._waiting for cell in cells):
                return slot
            slot += self._every
        return None

    def estimates_held(self, slot: int, within: Within) -> int:
        """For how many of these cells it has the first version of a slot that is still to be handed over."""
        return sum(within(cell) and (slot, 1, cell) in self._waiting for cell in self.cells_at(slot))

    def lacks_a_cell(self, slot: int, within: Within) -> bool:
        return any(within(cell) and (slot, 1, cell) not in self._waiting for cell in self.cells_at(slot))

    def has_skip_of_a_cell(self, slot: int, within: Within) -> bool:
        """Of one that it lacks."""
        cells = {skip.cell for skip in self._skips if skip.slot <= slot < skip.until_slot}
        return any(within(cell) and (slot, 1, cell) not in self._waiting for cell in cells)

    def add_missed(self, cell: int, slot: int, version: int) -> None:
        self.missed_corrections += version == 0  # Nobody knows which.
        self._missed[slot, cell] = max(version, self._missed.get((slot, cell), 0))

    def drop_skips_after(self, gateway: str, slot: int) -> None:
        """Those were made by a clock that was ahead, which the gateway may have put right."""
        self._skips = [skip for skip in self._skips if skip.by != gateway or skip.until_slot <= slot + 1]

    def cells_needed(self) -> set[int]:
        """What a cell estimated before a new cut is still corrected."""
        oldest = (self.next_slot or 0) - self._every - CORRECTION_SPAN_S * self._rate
        former = (cell for cell, versions in self._versions.items() if next(reversed(versions), -1) >= oldest)
        return {*self.cells, *former}

    def request(self, within: Within = lambda _: True) -> bytes:
        """What to ask of a gateway, so that it goes on from here.

        If none of the cells is its own, another's place shows it which timestamps were skipped.
        """
        needed = sorted(self.cells_needed())
        cells = list(filter(within, needed)) or self.cells[:1]
        held = {cell: self._versions_of(cell) for cell in cells if self.next_slot}
        places = []
        for cell, versions in held.items():
            slot = self.next_slot or 0
            while (slot, 1, cell) in self._waiting:
                slot, versions = slot + self._every, [*versions, 1]
            places.append((cell, slot, versions))
        return wire.start(self.next_slot or 0, places)

    def _versions_of(self, cell: int) -> list[int]:
        versions, until = self._versions.get(cell, {}), self.next_slot or 0
        oldest = until - self._every - CORRECTION_SPAN_S * self._rate
        first = next((slot for slot in versions if slot >= oldest), until)
        return [versions.get(slot, NONE_WANTED) for slot in range(first, until, self._every)]

    def add(self, record: Estimate | Part | Skip) -> None:
        if isinstance(record, Skip):
            self.start_at(record.slot)
            self._skips.append(record)
            return
        part = record if isinstance(record, Part) else Part(record)
        if part.estimate.version == 1:
            self.start_at(part.estimate.slot)
        self._waiting.setdefault((part.estimate.slot, part.estimate.version, part.cell), part)

    def release(
        self,
        now_s: float,
        may_give_up: bool,
        prospects: Callable[[int], tuple[bool, int]] = lambda _: (False, 2),
    ) -> Estimate | Skipped | None:
        """The next first record, if it is due. `may_give_up` allows a skip in the client's own name.

        `prospects` says whether a cell's records are still being read, which puts off such a skip, and how
        many gateways may have it. A gateway's skip is passed on at once only if all of those have sent it.
        """
        slot = self.next_slot
        if slot is None:
            return None
        for key in sorted(key for key in self._waiting if key[0] < slot):
            self._release_correction(self._waiting.pop(key))
        if self._missed:
            self._count_missed(slot)
        for first in sorted(first for first in self._coming_cells if first <= slot):
            self.cells = self._coming_cells.pop(first)
        self._skips = [skip for skip in self._skips if skip.until_slot > slot]
        held = sorted(key for key in self._waiting if key[:2] == (slot, 1))
        cells = (self._waiting[held[0]].cells_wanted if held else ()) or tuple(self.cells)
        skipped = []
        for cell in cells:
            if (slot, 1, cell) not in self._waiting:
                is_reading, sources = prospects(cell)
                if not (skip := self._skip_due(slot, cell, now_s, may_give_up and not is_reading, sources)):
                    return None
                skipped.append(skip)
        self.next_slot = slot + self._every
        parts = [part for cell in cells if (part := self._waiting.get((slot, 1, cell)))]
        # One that `join` lists as skipped stays here, and so comes late, by itself.
        taken = [part.cell for part in parts if part.estimate.model == parts[0].estimate.model]
        for cell in taken:
            del self._waiting[slot, 1, cell]
        if self._on_correction:
            self._note_versions(slot, {cell: int(cell in taken) for cell in cells})
        if not parts:
            self._skipped.append(slot)
            return Skipped(slot, wire.time_of(slot, self._rate), skipped[0].by, skipped[0].skipped or "")
        self.last_estimate = slot
        return join(parts, skipped)

    def _count_missed(self, next_slot: int) -> None:
        """Each timestamp and cell counts once, and not at all if another gateway has brought that version."""
        oldest = next_slot - CORRECTION_SPAN_S * self._rate
        for slot, cell in [key for key in self._missed if key[0] < next_slot]:
            version, counted = self._missed.pop((slot, cell)), self._counted.get((slot, cell), 0)
            is_forgotten = self._first_slot <= slot < oldest  # And so has been missed for sure.
            unlisted = 0 if is_forgotten or slot in self._skipped else version
            handed = self._versions.get(cell, {}).get(slot, unlisted)
            if version > max(handed, counted):
                self.missed_corrections += counted <= handed
                self._counted[slot, cell] = version
        kept_from = oldest - CORRECTION_SPAN_S * self._rate
        self._counted = {key: version for key, version in self._counted.items() if key[0] >= kept_from}

    def _note_versions(self, slot: int, by_cell: dict[int, int]) -> None:
        for cell, version in by_cell.items():
            versions = self._versions.setdefault(cell, {})
            versions[slot] = version
            while (oldest := next(iter(versions))) < slot - CORRECTION_SPAN_S * self._rate:
                del versions[oldest]

    def _skip_due(self, slot: int, cell: int, now_s: float, may_give_up: bool, sources: int) -> Cell | None:
        reasons = {skip.by: skip.reason for skip in self._skips if skip.slot <= slot and skip.cell == cell}
        left_s = slot / self._rate + self._deadline_s - now_s
        # A later estimate shows that time has passed, though this machine's clock may be far behind.
        is_past = any(key[0] >= slot + self._deadline_s * self._rate for key in self._waiting)
        if reasons and (len(reasons) >= sources or left_s <= LONE_SKIP_LEAD_S or is_past):
            return Cell(cell, 0, "", *reasons.popitem())
        if may_give_up and left_s <= OWN_SKIP_LEAD_S:
            return Cell(cell, 0, "", "client", "no gateway answered in time")
        return None

    def _release_correction(self, part: Part) -> None:
        estimate, versions = part.estimate, self._versions.get(part.cell, {})
        if self._on_correction and estimate.slot not in versions and estimate.slot in self._skipped:
            versions = self._versions[part.cell] = dict(sorted({**versions, estimate.slot: 0}.items()))
        if self._on_correction and estimate.version > versions.get(estimate.slot, estimate.version):
            versions[estimate.slot] = estimate.version
            self._on_correction(estimate)
