"""Reads a record folder and the site's archive, a few seconds at a time, and applies every rule."""

from __future__ import annotations

import subprocess
from collections import defaultdict
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from . import archived, feed, frames, phases, stations
from .observability import Network
from .parallel import over_spans
from .promises import Judge, Voltages, shortfall
from .run import Run
from .site import Site
from .stations import FrameCheck, Sendings
from .verdict import TIMING, Verdict

TRANSIT_S = 0.005  # The record has when a frame left its station. It is taken to arrive within this long.
CLOCKS_S = 0.02  # The most that a station's clock may be ahead of the recorder's.


class Grade(NamedTuple):
    """The fields of a Record that only a binary copy and the stations' record can tell."""

    counts: tuple[int, ...]
    shortfall: str
    unseen: int
    overdue: int


@dataclass
class SpanResult:
    verdict: Verdict
    acks: list[tuple[int, float, float]]  # For each slot, the columns of phases.Acknowledgements.
    grades: dict[tuple[int, int, int], Grade] = field(default_factory=dict)  # By cell, slot and version.
    determined: int = 0  # Buses, summed over the slots,
    unshown: int = 0  # and those of them that no honest reading shows to be connected.
    unshown_share_max: float = 0


class Cell:
    def __init__(self, site: Site, number: int) -> None:
        several = len(site.cells) > 1
        self.number = number
        ids = site.members("station_cells.csv", "station", number) if several else site.stations().tolist()
        self.stations, self.has_station = frozenset(ids), np.isin(site.stations(), ids)
        channels = [row for row in site.table("channels.csv") if int(row["station"]) in self.stations]
        own = site.members("cells.csv", "bus", number) if several else None
        self.network = Network((site.folder / "grid.m").read_text(), channels, own)
        self.buses = tuple(np.array(self.network.buses)[self.network.own].tolist())
        # By slot and version: the first copy to come in protocol 2, and in protocol 1.
        self.pieces: dict[int, dict[int, feed.Record]] = defaultdict(dict)
        self.deliveries: dict[int, dict[int, feed.Record]] = defaultdict(dict)


def read_subscribers(site: Site, folder: Path) -> list[feed.Subscriber]:
    feeds = [feed.read_feed(file, site.rate, site.cells) for file in sorted(folder.glob("*.feed"))]
    return feeds + [feed.read_watch(file, site.rate, site.cells) for file in sorted(folder.glob("*.watch"))]


class Check:
    def __init__(self, site: Site, folder: Path) -> None:
        self.site, self.folder, self.plan = site, folder, Run(folder)
        self.subscribers = read_subscribers(site, folder)
        self.reasons = max((subscriber.reasons for subscriber in self.subscribers), key=len)
        self.pauses = [
            tuple(map(float, line.split())) for line in (folder / "pauses.txt").read_text().splitlines()
        ]
        self.cells = {number: Cell(site, number) for number in site.cells}
        self.stations = site.stations()
        self.signed = np.array([row["signed"] == "yes" for row in site.table("stations.csv")])
        self.sent = [Sendings.load(file) for file in sorted(folder.glob("*.sendings"))]
        for subscriber in self.subscribers:
            if any(buses != self.cells[cell].buses for cell, buses in subscriber.bus_lists):
                raise ValueError(f"{subscriber.name}: the feed's buses are not those of the case file")
        binary = (record for subscriber in self.subscribers for record in subscriber.records if record.body)
        for record in sorted(binary, key=lambda record: record.received):
            cell = self.cells[record.cell]
            (cell.pieces if record.plan else cell.deliveries)[record.slot].setdefault(record.version, record)

    def run(self, jobs: int) -> tuple[Verdict, str]:
        self.sent = self.sent or [FrameCheck(self.site, self.folder).check(jobs)]
        if sorted(np.concatenate([part.stations for part in self.sent])) != sorted(self.stations):
            raise ValueError("the .sendings files don't cover each station once")
        slots = range(min(part.slots.start for part in self.sent), max(part.slots.stop for part in self.sent))
        records, verdict, unknown = archived.load(self.site, self.folder, self.subscribers, jobs)
        phases.unknown_spans(verdict, unknown, self.plan.phases, self.site.rate)
        results = over_spans(self._span, slots, jobs)
        for other in [part.verdict for part in self.sent] + [result.verdict for result in results]:
            verdict.add(other)

        judge, history = Judge(self.site.rate, verdict), feed.Subscriber("history", records)
        grades = {key: grade for result in results for key, grade in result.grades.items()}
        sent, earliest, p99 = np.array([row for result in results for row in result.acks]).T
        acks = phases.Acknowledgements(slots.start, sent.astype(np.int64), earliest, p99)
        phases.corrections(verdict, self.subscribers, self.plan.phases, self.site.rate)
        rows = []
        for cell in self.cells:
            subscribers = [each.of_cell(cell) for each in self.subscribers if cell in each.cells]
            self._compare(judge, subscribers, history.of_cell(cell), unknown)
            self._grade(verdict, subscribers, grades)
            rows += self._phases(verdict, cell, subscribers, acks)
        rows.sort(key=lambda row: row.split()[0])
        aside = self._left_aside(verdict, results)
        return verdict, "\n".join([f"{phases.HEADING}  pause  phase", *rows, "", aside])

    @staticmethod
    def _left_aside(verdict: Verdict, results: list[SpanResult]) -> str:
        share = sum(each.unshown for each in results) / max(1, sum(each.determined for each in results))
        limit = results[0].unshown_share_max
        rule = TIMING + "so few buses are left aside that usable estimates count"
        verdict.require(rule, share <= limit, f"{share:.2%}")
        return f"No honest reading showed {share:.2%} of the buses to be connected (limit {limit:.0%})."

    def _compare(
        self, judge: Judge, subscribers: list[feed.Subscriber], history: feed.Subscriber, unknown: list[range]
    ) -> None:
        judge.agreement([*subscribers, history])
        delivered = {(r.slot, r.version): r for each in subscribers for r in each.records if r.version}
        judge.stored(delivered.values(), history.records, partial(phases.may_be_unstored, self.plan.phases))
        judge.marked(delivered.values(), history.records, unknown)
        for subscriber in subscribers:
            served = any(record.version for record in subscriber.records)
            judge.verdict.require("every subscriber got estimates", served, subscriber.name)
            judge.order(subscriber)

    def _grade(
        self, verdict: Verdict, subscribers: list[feed.Subscriber], grades: dict[tuple[int, int, int], Grade]
    ) -> None:
        whole = phases.Phase("", self.plan.phases[0].start, self.plan.phases[-1].end)
        for subscriber in subscribers:
            for record in (record for record in subscriber.records if record.version):
                if grade := grades.get((record.cell, record.slot, record.version)):
                    record.counts, record.shortfall, record.unseen, record.overdue = grade
                record.counts = record.counts or (0,) * len(feed.STATUSES)
                if record.mark == feed.FIRST and whole.holds(record.slot, self.site.rate):
                    rule = TIMING + "a first estimate came on a binary feed too, and so was graded"
                    verdict.require(rule, grade, f"{subscriber.name}: slot {record.slot}")

    def _phases(
        self, verdict: Verdict, cell: int, subscribers: list[feed.Subscriber], acks: phases.Acknowledgements
    ) -> list[str]:
        rate, marked = self.site.rate, [phase.of_cell(cell, len(self.cells)) for phase in self.plan.phases]
        for subscriber in subscribers:
            phases.deadline(verdict, subscriber, marked, rate)
        phases.second_versions(verdict, [each for each in subscribers if not each.gateway], marked, rate)
        rows = []
        for phase in marked:
            pause_s = max((late for due, late in self.pauses if phase.start <= due < phase.end), default=0)
            figures = phases.judge(verdict, phase, marked[0], subscribers, acks, rate)
            rows.append(f"{figures} {1000 * pause_s:6.0f}  {phase.name}")
        return rows

    def _span(self, slots: range) -> SpanResult:
        judge = Judge(self.site.rate)
        times = [stations.seconds_until(event, self.sent, slots, self.stations) for event in stations.EVENTS]
        result = SpanResult(judge.verdict, [])
        for live, waits in zip(np.isfinite(times[stations.SENT_LIVE]), times[stations.ACKNOWLEDGED]):
            p99 = np.sort(waits[live])[live.sum() * 99 // 100] if live.any() else np.nan
            result.acks.append((live.sum(), waits.min(), p99))
        truth = self._truth(range(slots.start - feed.COLUMNS_EVERY, slots.stop))
        on_time = times[stations.HONEST_REACHED] <= self.site.wait_s - TRANSIT_S
        result.unshown_share_max, unshown = self._unshown(slots, on_time)
        for row, slot in enumerate(slots):
            for cell in self.cells.values():
                _, determined = cell.network.reach(self._ids(cell.has_station & on_time[row]))
                result.determined += determined.sum()
                result.unshown += (determined & cell.network.among_own(unshown[row])).sum()
                grades = self._versions(judge, cell, slot, [each[row] for each in times], truth, unshown[row])
                result.grades |= {(cell.number, slot, version): grade for version, grade in grades.items()}
        return result

    def _versions(
        self,
        judge: Judge,
        cell: Cell,
        slot: int,
        times: list[frames.Table],
        truth: dict[int, Voltages],
        unshown: list[int],
    ) -> dict[int, Grade]:
        """Judges one cell's versions of one timestamp. `times` is by event and station."""
        site, network, ours = self.site, cell.network, cell.has_station
        reached, left, genuine = (
            times[event] for event in (stations.HONEST_REACHED, stations.ANY_LEFT, stations.GENUINE_LEFT)
        )
        on_time = self._ids(ours & (reached <= site.wait_s - TRANSIT_S))
        prompt = self._ids(ours & (reached <= phases.PROMPT_S - TRANSIT_S))
        lying = self._ids(ours & (left <= site.wait_s) & ~self.signed & (genuine > site.wait_s))
        deliveries = cell.deliveries.get(slot, {})
        earlier: list[feed.Finding] | None = None
        grades = {}
        for version, record in sorted((deliveries | cell.pieces.get(slot, {})).items()):
            findings, columns = record.unpack()
            if record.plan and version in deliveries:
                judge.same(record, (findings, columns), deliveries[version].unpack())
            # The stations' clock is not the subscriber's, so a frame sent a moment later may be used.
            age = record.received - slot / site.rate + CLOCKS_S
            absent = ours & (left > age)
            forged = ours & self.signed & ~absent & (genuine > age)
            judge.named(record, findings, self._ids(absent), self._ids(forged))
            if earlier is not None:
                judge.grows(record, findings, earlier)
            earlier = findings
            _, seen = network.reach(cell.stations - feed.unheard_stations(findings, self.reasons))
            why = shortfall(record, findings, columns, network, on_time, lying, unshown)
            overdue = len(prompt & feed.missing_stations(findings))
            grades[version] = Grade(record.counts, why, int((~seen).sum()), overdue)
            if columns:
                now, before = truth[slot][network.own], truth[slot - feed.COLUMNS_EVERY][network.own]
                judge.no_guess(record, columns, network.undetermined(findings))
                judge.bound(record, columns, now)
                judge.fresh(record, columns, now, before)
        return grades

    def _ids(self, chosen: feed.Mask) -> frozenset[int]:
        return frozenset(self.stations[chosen].tolist())

    def _unshown(self, slots: range, on_time: feed.Mask) -> tuple[float, list[list[int]]]:
        """The limit on their share, and for each slot the buses that no honest reading shows connected."""
        words = self.site.span_command("truth", slots, "--unshown", *self.plan.truth_options)
        absent = "".join(" ".join(map(str, self.stations[~row])) + "\n" for row in on_time)
        done = subprocess.run(words, input=absent, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(done.stderr)
        limit, *lines = done.stdout.splitlines()
        return float(limit), [[int(bus) for bus in line.split()] for line in lines]

    def _truth(self, slots: range) -> dict[int, Voltages]:
        options = "--binary", "--every", feed.COLUMNS_EVERY, *self.plan.truth_options
        process = self.site.read("truth", slots, *options)
        output, errors = process.communicate()
        if process.returncode:
            raise RuntimeError(errors.decode())
        count = len(self.cells[1].network.buses)
        layout = np.dtype([("slot", "<i8"), ("count", "<u4"), ("voltage", "<c16", count)])
        return {int(row["slot"]): row["voltage"] for row in np.frombuffer(output, layout)}
