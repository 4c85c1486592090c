"""The rules that hold whatever fails. Each is a function of the record alone."""

from __future__ import annotations

import re
import subprocess
from dataclasses import dataclass, field
from datetime import datetime
from typing import Callable, Collection, Iterable

import numpy as np
from numpy.typing import NDArray

from . import feed, frames
from .feed import Record, Subscriber
from .frames import Table
from .observability import Network
from .site import iso
from .verdict import Verdict

DOUBT_OF_A_BREAK = re.compile(r"three stores stopped together .*, from (\S+) to (\S+)")

Voltages = NDArray[np.complex128]
Unpacked = tuple[list[feed.Finding], feed.Columns | None]


def shortfall(
    record: Record,
    findings: list[feed.Finding],
    columns: feed.Columns | None,
    network: Network,
    on_time: frozenset[int],
    forged: frozenset[int] = frozenset(),
    unshown: Collection[int] = (),
) -> str:
    """Why an estimate is not usable, given the stations whose honest frames came by t + W. Empty if it is.

    The record doesn't say how far forged readings would move a bus, so each that they measure counts.
    `unshown` has the numbers of the buses that no honest reading shows to be connected.
    """
    measurements, determined = network.reach(on_time)
    left_out = (measurements & ~network.taken_in(findings)).sum()
    clear = determined & ~network.near(forged) & ~network.among_own(unshown)
    if columns:
        dark = (determined & (columns.status == feed.UNOBSERVABLE)).sum()
        contested = (clear & (columns.status == feed.CONTESTED)).sum()
    else:
        dark = max(0, record.counts[feed.UNOBSERVABLE] - (~determined).sum())
        contested = max(0, record.counts[feed.CONTESTED] - (~clear).sum())
    if left_out > 0.01 * measurements.sum() or dark > 0.005 * determined.sum():
        return f"lacks {left_out} of {measurements.sum()} readings and {dark} of {determined.sum()} buses"
    if contested > 0.005 * determined.sum():
        return f"contests {contested} of {determined.sum()} buses needlessly"
    return ""


def _by_bus(finding: feed.Finding) -> feed.Finding:
    """A plan has one name for a zero injection. Protocol 1 says `ZI7` or `bus 7`, depending on the reason."""
    is_at_bus = finding.subject == feed.ZERO_INJECTION
    return finding._replace(name=finding.name.replace("ZI", "bus ")) if is_at_bus else finding


@dataclass
class Judge:
    rate: int
    verdict: Verdict = field(default_factory=Verdict)

    def _name(self, record: Record) -> str:
        return f"{iso(record.slot / self.rate)} v{record.version} cell {record.cell}"

    def order(self, subscriber: Subscriber) -> None:
        previous: int | None = None
        newest: dict[int, int] = {}
        for record in subscriber.records:
            where = f"{subscriber.name}: {self._name(record)}"
            if record.mark == feed.FIRST:
                step = 1 if previous is None else record.slot - previous
                self.verdict.require(
                    "P1 one first record a timestamp, in order", step == 1, f"{where}, {step=}"
                )
                previous = record.slot
            elif previous is not None:
                follows = record.slot <= previous and record.version > newest.get(record.slot, 0)
                self.verdict.require("P1 a correction follows, with a higher version", follows, where)
            newest[record.slot] = record.version
            if not record.version:
                self.verdict.require("P5 a skip has a reason", record.reason, where)

    def agreement(self, sources: Iterable[Subscriber]) -> None:
        seen: dict[tuple[int, int, str], tuple[object, str]] = {}
        for source in sources:
            for record in (record for record in source.records if record.version):
                form, _, content = record.content.partition(":")
                where = f"{source.name}: {self._name(record)}"
                self.verdict.require("P1 an estimate matches its digest", record.intact, where)
                aspects: dict[str, object] = {"head": (record.digest, record.estimator), form: content}
                for aspect, value in (aspects | ({"counts": record.counts} if record.counts else {})).items():
                    first, witness = seen.setdefault(
                        (record.slot, record.version, aspect), (value, source.name)
                    )
                    self.verdict.require(
                        "P1 a version is the same everywhere, history included",
                        first == value,
                        f"{self._name(record)}: {aspect} differs between {witness} and {source.name}",
                    )

    def same(self, record: Record, one: Unpacked, other: Unpacked) -> None:
        """A version as the two protocols give it."""
        holds = sorted(map(_by_bus, one[0])) == sorted(map(_by_bus, other[0]))
        if (a := one[1]) and (b := other[1]):
            holds &= np.array_equal(a.status, b.status) and np.array_equal(a.bound, b.bound, equal_nan=True)
            holds &= np.allclose(a.voltage, b.voltage, rtol=0, atol=1e-6, equal_nan=True)
        self.verdict.require("P1 a version is the same in both protocols", holds, self._name(record))

    def complete(
        self, reader: subprocess.Popen[bytes], slots: range, breaks: Collection[tuple[float, float]] = ()
    ) -> None:
        def is_of_a_break(doubt: str) -> bool:
            if not (found := DOUBT_OF_A_BREAK.fullmatch(doubt.strip())):
                return False
            first, last = (datetime.fromisoformat(time).timestamp() for time in found.groups())
            return any(start <= first and last <= end for start, end in breaks)

        errors = reader.communicate()[1].decode()
        doubts = errors.partition("may be incomplete:")[2].strip().splitlines()
        is_excused = reader.returncode == 3 and bool(doubts) and all(map(is_of_a_break, doubts))
        example = f"from {iso(slots.start / self.rate)}: {errors.splitlines()[-1:]}"
        self.verdict.require(
            "P2 reads are complete once all is well", reader.returncode == 0 or is_excused, example
        )

    def marked(self, delivered: Iterable[Record], history: list[Record], unknown: list[range]) -> None:
        kept = {(record.slot, record.version) for record in history}
        for record in delivered:
            if (record.slot, record.version) not in kept:
                is_marked = any(record.slot in span for span in unknown)
                self.verdict.require("history marks what it lacks", is_marked, iso(record.slot / self.rate))

    def stored(
        self, delivered: Iterable[Record], history: list[Record], excused: Callable[[float], bool]
    ) -> None:
        kept = {(record.slot, record.version) for record in history}
        for record in delivered:
            if not excused(record.received):
                found = (record.slot, record.version) in kept
                self.verdict.require("P1 a delivered estimate is in history", found, self._name(record))

    def saved(self, sent: Table, archive: Table, slots: range, forging_concentrator: bool = False) -> None:
        def tally(rule: str, table: Table, wrong: NDArray[np.bool_]) -> None:
            bad = table[wrong]
            example = ""
            if len(bad):
                first, last = (iso((slots.start + int(end(bad["slot"]))) / self.rate) for end in (min, max))
                stations = np.unique(bad["station"])
                example = f"{len(bad)} from {first} to {last}, at {len(stations)} stations: {stations[:6]}"
            self.verdict.tally(rule, len(table), len(bad), example)

        held = frames.identities(archive)
        distinct, first_rows = np.unique(held, return_index=True)
        repeated = np.ones(len(held), bool)
        repeated[first_rows] = False
        tally("P2 no frame is in the archive twice", archive, repeated)

        answers = sent[sent["what"] == frames.ACKNOWLEDGED]
        saved, rows = np.unique(frames.identities(answers), return_index=True)
        tally("P2 an acknowledged frame is in the archive", answers[rows], ~np.isin(saved, distinct))

        if not forging_concentrator:
            made = frames.identities(sent[sent["what"] <= frames.FORGED])
            tally("P2 the archive serves only bytes that were sent", archive, ~np.isin(held, made))
        verified = archive[archive["verified"]]
        genuine = frames.identities(sent[sent["what"] < frames.FORGED])
        tally(
            "P3 only genuine frames export as verified",
            verified,
            ~np.isin(frames.identities(verified), genuine),
        )

    def named(
        self, record: Record, findings: list[feed.Finding], absent: frozenset[int], forged: frozenset[int]
    ) -> None:
        """Of the stations, `absent` had sent nothing for this timestamp, and `forged` only bad signatures."""
        unused = {f.station for f in findings if f.subject == feed.STATION and f.verdict != feed.FLAGGED}
        for rule, stations in (
            ("P3 a station that sent nothing is named", absent),
            ("P3 a frame with a bad signature is not used", forged),
        ):
            unnamed = sorted(stations - unused)
            self.verdict.tally(
                rule, len(stations), len(unnamed), f"{self._name(record)}: stations {unnamed[:6]}"
            )

    def grows(self, record: Record, findings: list[feed.Finding], earlier: list[feed.Finding]) -> None:
        now, before = feed.missing_stations(findings), feed.missing_stations(earlier)
        example = f"{self._name(record)}: stations {sorted(now - before)[:6]}"
        self.verdict.require("P1 a correction has every frame of the version before", now <= before, example)

    def no_guess(self, record: Record, columns: feed.Columns, undetermined: NDArray[np.bool_]) -> None:
        valued = ~np.isnan(columns.voltage)
        consistent = (
            np.array_equal(valued, columns.status != feed.UNOBSERVABLE)
            and tuple(np.bincount(columns.status, minlength=5)) == record.counts
            and not np.isnan(columns.bound[columns.status == feed.ANCHORED]).any()
        )
        if columns.loose_bound is not None:
            consistent &= np.array_equal(valued, np.isfinite(np.fmin(columns.bound, columns.loose_bound)))
        self.verdict.require("P4 statuses, values, bounds and counts agree", consistent, self._name(record))
        rows = np.flatnonzero(valued & undetermined)
        example = f"{self._name(record)}: rows {rows[:6]}"
        self.verdict.tally("P4 an undetermined bus has no value", int(undetermined.sum()), len(rows), example)

    def bound(self, record: Record, columns: feed.Columns, truth: Voltages) -> None:
        error = abs(columns.voltage - truth)
        for name, bound in ("bound", columns.bound), ("loose bound", columns.loose_bound):
            if bound is not None:
                rows = np.flatnonzero(error > bound)
                example = f"{self._name(record)}: rows {rows[:3]}, off {error[rows[:3]]}, {bound[rows[:3]]}"
                bounded = int(np.isfinite(bound).sum())
                self.verdict.tally(f"P6 a bus is within its {name}", bounded, len(rows), example)

    def fresh(self, record: Record, columns: feed.Columns, truth: Voltages, earlier: Voltages) -> None:
        """Off nominal frequency every phasor turns, so a state made of old frames is nearer an old truth."""
        anchored = columns.status == feed.ANCHORED
        if anchored.any():
            now, before = (np.median(abs(columns.voltage - state)[anchored]) for state in (truth, earlier))
            self.verdict.require(
                "P1 an estimate shows its own timestamp's state", now <= before, self._name(record)
            )
