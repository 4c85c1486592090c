"""What is promised while a particular fault lasts, and the figures seen meanwhile."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field, replace
from typing import Any, Iterable

import numpy as np
from numpy.typing import NDArray

from . import feed
from .feed import Record, Subscriber
from .site import iso
from .verdict import TIMING, Verdict

DEADLINE_S = 0.25
PROMPT_S = 0.17  # What came by then is in a version that is delivered by the deadline.
SITE_LOSS_MAX = 15  # Timestamps.
RESUME_S = 10
NOTICE_S = 2  # For a gateway to notice that estimators are gone, and for receipts already on their way.
HELD_S = 4  # A gateway holds a correction this long, and only then knows who has missed it.
UNSTORED_S = 2  # Estimates released this shortly before a total power cut may be missing from history.
UNKNOWN_S = 20  # History may be marked as unknown from this long before most estimators stop together.
HORIZON_S = 5  # And until this long after.
WINDOW_SLOTS = 512
RECEIPT_S = 12  # From the end of a window until the stores have settled its receipt.
CORRECTED_S = 11  # A version may be voted on this long after its timestamp.
NO_MAJORITY = "no majority of estimators reachable"
EXPECTATIONS = {
    "no skips",
    "few skips",
    "no dark buses",
    "dark buses return",
    "acks",
    "no acks",
    "no majority",
    "power cut",
    "stores crash",
    "resumes",
}

Place = tuple[int, int]  # A slot and a cell.


@dataclass
class Phase:
    name: str
    start: float  # Seconds since 1970.
    end: float
    expect: list[str] = field(default_factory=list)
    gateways: list[str] = field(default_factory=list)  # The gateways and concentrators that are struck.
    cells: dict[str, list[str]] = field(default_factory=dict)  # Those that expect something else, by number.

    def __post_init__(self) -> None:
        if unknown := set(self.expect).union(*self.cells.values()) - EXPECTATIONS:
            raise ValueError(f"{self.name}: {unknown} is not among {EXPECTATIONS}")

    def of_cell(self, cell: int, cell_count: int) -> Phase:
        name = f"cell {cell}: {self.name}" if cell_count > 1 else self.name
        return replace(self, name=name, expect=self.cells.get(str(cell), self.expect))

    def touches(self, times: Any) -> Any:
        """Whether the fault can reach a timestamp, or each of an array of them."""
        return (self.start - DEADLINE_S <= times) & (times < self.end)

    def holds(self, slot: int, rate: int) -> bool:
        return self.start <= slot / rate < self.end

    def firsts(self, subscriber: Subscriber, rate: int) -> list[Record]:
        return [r for r in subscriber.records if r.mark == feed.FIRST and self.holds(r.slot, rate)]


@dataclass
class Acknowledgements:
    """For each slot from `first_slot`: frames sent, and seconds until their first acknowledgements."""

    first_slot: int
    sent: NDArray[np.int64]
    earliest: NDArray[np.float64]
    p99: NDArray[np.float64]

    def during(self, start: float, end: float, rate: int) -> NDArray[np.int64]:
        slots = np.arange(len(self.sent)) + self.first_slot
        return np.flatnonzero((slots >= start * rate) & (slots < end * rate) & (self.sent > 0))


def _joined(spans: Iterable[tuple[float, float]]) -> list[tuple[float, float]]:
    joined: list[tuple[float, float]] = []
    for start, end in sorted(spans):
        if joined and start <= joined[-1][1]:
            start, earlier_end = joined.pop()
            end = max(end, earlier_end)
        joined.append((start, end))
    return joined


def unknown_spans(verdict: Verdict, spans: list[range], phases: list[Phase], rate: int) -> None:
    """A long mark must reach a stop of most of a cell's estimators. A short one is of versions that were left
    half voted on, which takes a fault that may cost that cell timestamps. A mark doesn't name its cell."""
    expected = [(p, set(expect)) for p in phases for expect in (p.expect, *p.cells.values())]
    stops = [p for p, expect in expected if {"power cut", "no majority"} & expect]
    around_stops = _joined((p.start - UNKNOWN_S, p.end + HORIZON_S) for p in stops)
    faults = [p for p, expect in expected if "no skips" not in expect]
    for first, last in _joined((span.start, span.stop) for span in spans):
        start, end = first / rate, last / rate
        excused = any(start <= p.end and p.start - NOTICE_S <= end for p in stops) and any(
            earliest <= start and end <= latest for earliest, latest in around_stops
        )
        if last - first <= rate:
            excused |= any(p.start - CORRECTED_S <= start <= p.end for p in faults)
            excused |= end <= phases[0].start  # A start in which one is late.
        verdict.require("history is unknown only around a fault", excused, f"{last - first} from {start:.2f}")


def around_breaks(phases: list[Phase], rate: int) -> list[tuple[float, float]]:
    """Where three stores have crashed together, so that a read doubts the frames that are missing."""
    window_s = WINDOW_SLOTS / rate
    stops = [p for p in phases if {"power cut", "stores crash"} & set(p.expect)]
    return _joined((p.start - RECEIPT_S - window_s, p.end + HORIZON_S + window_s) for p in stops)


def may_be_unstored(phases: list[Phase], received: float) -> bool:
    return any("power cut" in p.expect and abs(received - p.start) < UNSTORED_S for p in phases)


def _when(slots: list[int], rate: int) -> str:
    return f"{len(slots)}, {iso(slots[0] / rate)[11:22]} to {iso(slots[-1] / rate)[11:22]}" if slots else ""


def _owed_in_time(subscriber: Subscriber, phase: Phase, phases: list[Phase], rate: int) -> list[Record]:
    """A phase's first records, but for those that the subscriber or its one gateway held up."""
    if subscriber.stalls or subscriber.gateway == feed.ROAMING:
        return []
    struck = [each for each in phases if subscriber.gateway in each.gateways]
    firsts = phase.firsts(subscriber, rate)
    return [r for r in firsts if not r.resumed and not any(each.touches(r.slot / rate) for each in struck)]


def deadline(verdict: Verdict, subscriber: Subscriber, phases: list[Phase], rate: int) -> None:
    rule = (
        TIMING
        + f"P5 a first record by t + 250 ms, {'at a gateway' if subscriber.gateway else 'by the client'}"
    )
    for phase in phases:
        ages = {r.slot: r.received - r.slot / rate for r in _owed_in_time(subscriber, phase, phases, rate)}
        late = [slot for slot, age in ages.items() if age > DEADLINE_S]
        example = f"{_when(late, rate)}, up to {1000 * max(ages.values(), default=0):.0f} ms"
        verdict.tally(rule, len(ages), len(late), f"{phase.name}: {subscriber.name}: {example}")


def second_versions(verdict: Verdict, clients: list[Subscriber], phases: list[Phase], rate: int) -> None:
    """Holds what each client had of a timestamp at its deadline against the frames that came by PROMPT_S."""
    held = [
        {r.slot: r for r in client.records if r.version and r.received - r.slot / rate <= DEADLINE_S}
        for client in clients
    ]
    for phase in (phase for phase in phases if "no skips" in phase.expect):
        due = [record for newest in held for slot, record in newest.items() if phase.holds(slot, rate)]
        short = {record.slot: record.overdue for record in due if record.overdue}
        worst = max(short.values(), default=0)
        example = f"{phase.name}: {_when(sorted(short), rate)}, up to {worst} stations"
        rule = TIMING + "frames that came by t + 170 ms are in a version by t + 250 ms"
        verdict.tally(rule, len({record.slot for record in due}), len(short), example)


def corrections(verdict: Verdict, everyone: list[Subscriber], phases: list[Phase], rate: int) -> None:
    """While the gateways are well, a subscriber gets each correction or a newer one, or is told."""
    well = [p for p in phases if "no skips" in p.expect and not any("gateway" in name for name in p.gateways)]
    released: dict[tuple[Place, int], float] = {}
    for record in sorted((r for s in everyone for r in s.records if r.version > 1), key=lambda r: r.received):
        released.setdefault(((record.slot, record.cell), record.version), record.received)
    in_good_times = {
        key: time
        for key, time in released.items()
        if any(p.start + NOTICE_S <= time < p.end - NOTICE_S for p in well)
    }
    for subscriber in (subscriber for subscriber in everyone if not subscriber.stalls):
        newest = {(record.slot, record.cell): record.version for record in subscriber.records}
        owed = {key: time for key, time in in_good_times.items() if newest.get(key[0])}
        # A newer version stands for the older ones, so each place takes one of a notice's count.
        lacked = {place: time for (place, version), time in owed.items() if newest[place] < version}
        untold = _untold(lacked, subscriber.told_of_misses)
        for place, version in owed:
            verdict.require(
                TIMING + "a correction reaches everyone who is not told of missing it",
                newest[place] >= version or place not in untold,
                f"{subscriber.name}: {iso(place[0] / rate)} v{version} cell {place[1]}",
            )


def _untold(lacked: dict[Place, float], notices: list[tuple[float, int]]) -> set[Place]:
    """The places, given with their corrections' times of release, that no notice's count covers."""
    left, untold = [count for _, count in notices], set()
    for place, released in sorted(lacked.items(), key=lambda item: item[1]):
        for index, (told, _) in enumerate(notices):
            if left[index] and -DEADLINE_S < told - released < HELD_S + NOTICE_S:
                left[index] -= 1
                break
        else:
            untold.add(place)
    return untold


def _darkest(records: Iterable[Record]) -> int:
    """Buses dark for want of sound frames. Failed tests vary with the attack, and count in `shortfall`."""
    estimates = (record for record in records if record.version)
    return max((r.counts[feed.UNOBSERVABLE] if r.unseen is None else r.unseen for r in estimates), default=0)


def _is_blank(record: Record) -> bool:
    """An estimate that leaves most buses without a value is no more use than a skip."""
    return 2 * record.counts[feed.UNOBSERVABLE] > sum(record.counts)


def _usable(verdict: Verdict, phase: Phase, records: list[Record], rate: int) -> int:
    """Returns how many timestamps had a first estimate that was not usable."""
    failed = {record.slot: record for record in records if record.shortfall}
    if "few skips" in phase.expect:
        return len(failed)
    settled = phase.start + (0 if "no skips" in phase.expect else RESUME_S if phase.expect else np.inf)
    for rule, wanted in ("an estimate is usable", True), ("an estimate is usable during a recovery", False):
        slots = {record.slot for record in records if (record.slot / rate >= settled) == wanted}
        bad = sorted(slots & set(failed))
        middle = failed[bad[len(bad) // 2]].shortfall if bad else ""
        verdict.tally(TIMING + rule, len(slots), len(bad), f"{phase.name}: {_when(bad, rate)}; one {middle}")
    return len(failed)


def judge(
    verdict: Verdict, phase: Phase, calm: Phase, everyone: list[Subscriber], acks: Acknowledgements, rate: int
) -> str:
    """Holds a phase to what it expects, and returns its row of the table."""
    clients = [phase.firsts(subscriber, rate) for subscriber in everyone if not subscriber.gateway]
    due = int((phase.end - phase.start) * rate)
    for records in clients:
        verdict.require("P5 the client accounts for every timestamp", len(records) >= due, phase.name)
    estimates = [record for records in clients for record in records if record.version]
    skips = max(([record for record in records if not record.version] for records in clients), key=len)
    dark = _darkest(estimates)
    rows = acks.during(phase.start, phase.end, rate)

    if "no skips" in phase.expect:
        first = f"{_when([r.slot for r in skips], rate)}, {dict(Counter(r.reason for r in skips))}"
        verdict.tally(TIMING + "no timestamp is skipped", due, len(skips), f"{phase.name}: {first}")
    if "few skips" in phase.expect:
        missed = max(([r.slot for r in each if r.shortfall or not r.version] for each in clients), key=len)
        rule = TIMING + f"at most {SITE_LOSS_MAX} timestamps are skipped or unusable"
        verdict.require(rule, len(missed) <= SITE_LOSS_MAX, f"{phase.name}: {_when(missed, rate)}")
    before = (
        [r for s in everyone if not s.gateway for r in span.firsts(s, rate) if r.version]
        for span in (calm, Phase("just before", phase.start - 2, phase.start))
    )
    usual = min((_darkest(records) for records in before if records), default=0)
    if "no skips" in phase.expect:
        blank = sum(map(_is_blank, estimates))
        verdict.tally(TIMING + "no estimate is blank", len(estimates), blank, f"{phase.name}: {blank}")
    if "no dark buses" in phase.expect:
        example = f"{phase.name}: {dark}, and {usual} before"
        verdict.require(TIMING + "no bus goes dark", dark <= usual, example)
    if "dark buses return" in phase.expect:
        later = _darkest(record for record in estimates if record.slot / rate > phase.start + 1)
        example = f"{phase.name}: {later}, and {usual} before"
        verdict.require(TIMING + "dark buses are back within a second", later <= usual, example)
        slots = {record.slot for record in estimates}
        newest = {r.slot: r for s in everyone if not s.gateway for r in s.records if r.slot in slots}
        unfilled = sum(_darkest([record]) > usual for record in newest.values())
        verdict.tally(TIMING + "corrections fill the gap", len(newest), unfilled, phase.name)
    if "acks" in phase.expect:
        waits = int((acks.earliest[rows] > NOTICE_S).sum())
        verdict.tally(
            TIMING + "acknowledgements go on", len(rows), waits, f"{phase.name}: {waits} slots over 2 s"
        )
    if "no acks" in phase.expect:
        early = int(((rows + acks.first_slot) / rate + acks.earliest[rows] < phase.end).sum())
        verdict.tally("P2 nothing is acknowledged without three stores", len(rows), early, phase.name)
    if "no majority" in phase.expect:
        verdict.tally("P1 nothing is decided without a majority", due, len(estimates), phase.name)
        noticed = [r for r in skips if r.slot / rate > phase.start + NOTICE_S]
        other = Counter(record.reason for record in noticed if record.reason != NO_MAJORITY)
        verdict.tally(TIMING + "skips say that there is no majority", len(noticed), other.total(), f"{other}")
    unusable = _usable(verdict, phase, estimates, rate)
    first_s = min((r.received for r in estimates if not _is_blank(r)), default=np.inf) - phase.start
    if "resumes" in phase.expect:
        verdict.require("estimates resume", np.isfinite(first_s), phase.name)
        verdict.require(
            TIMING + "estimates resume within 10 s", first_s <= RESUME_S, f"{phase.name}: {first_s:.1f} s"
        )
        later = sum(record.slot / rate > phase.start + RESUME_S for record in skips)
        settled = max(0, due - RESUME_S * rate)
        verdict.tally(TIMING + "no timestamp is skipped 10 s on", settled, later, f"{phase.name}: {later}")

    ages = [1000 * (record.received - record.slot / rate) for record in estimates] or [np.nan]
    ack_ms = 1000 * np.median(acks.p99[rows]) if len(rows) else np.nan
    frames_per_s = acks.sent[rows].sum() / (phase.end - phase.start)
    return (
        f"{iso(phase.start)[11:21]} {phase.end - phase.start:5.1f} {frames_per_s:8.0f} {len(skips):6} "
        f"{unusable:8} {first_s:6.1f} {np.median(ages):7.0f} {max(ages):7.0f} {dark:6} {ack_ms:8.0f}"
    )


HEADING = "from           s frames/s  skips unusable  first  age ms   worst   dark  ack p99"
