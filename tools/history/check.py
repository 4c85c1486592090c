"""Reads a record folder and the site's archive, a few seconds at a time, and applies every rule."""

from __future__ import annotations

import json
import multiprocessing
import subprocess
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from . import feed, frames, phases
from .observability import Network
from .promises import Judge, Voltages
from .recorder import watched_buses
from .site import Site, iso, owns_concentrator
from .verdict import Verdict

SPAN_S = 4


@dataclass
class SpanResult:
    verdict: Verdict
    history: list[feed.Record]
    acks: NDArray[np.float64]  # A row for each slot, with the columns of phases.Acknowledgements.


class Check:
    def __init__(self, site: Site, folder: Path) -> None:
        self.site = site
        run = json.loads((folder / "run.json").read_text())
        self.phases = [phases.Phase(**phase) for phase in run["phases"]]
        self.scenario = ["--scenario", run["scenario"], "--start", run["start"]]
        self.forging_concentrator = owns_concentrator(Path(run["scenario"]))
        self.sent = [frames.StationRecord(file) for file in sorted(folder.glob("*.sent"))]
        self.subscribers = [feed.read_feed(file, site.rate) for file in sorted(folder.glob("*.feed"))]
        self.subscribers += [feed.read_watch(file, site.rate) for file in sorted(folder.glob("*.watch"))]
        self.pauses = [
            tuple(map(float, line.split())) for line in (folder / "pauses.txt").read_text().splitlines()
        ]
        self.network = Network((site.folder / "grid.m").read_text(), site.table("channels.csv"))
        self.stations = np.array([int(row["station"]) for row in site.table("stations.csv")])
        self.signed = np.array([row["signed"] == "yes" for row in site.table("stations.csv")])
        # One copy of each version, from the binary feed if that had it.
        self.delivered: dict[int, dict[int, feed.Record]] = defaultdict(dict)
        for subscriber in sorted(self.subscribers, key=lambda s: (not s.gateway, s.stalls)):
            if subscriber.buses not in ([], self.network.buses):
                raise ValueError(f"{subscriber.name}: the feed's buses are not those of the case file")
            for record in subscriber.records:
                if record.version:
                    self.delivered[record.slot].setdefault(record.version, record)

    def run(self, jobs: int) -> tuple[Verdict, str]:
        global _shared
        _shared = self
        rate = self.site.rate
        first, stop = min(r.slots.start for r in self.sent), max(r.slots.stop for r in self.sent)
        spans = [range(at, min(at + SPAN_S * rate, stop)) for at in range(first, stop, SPAN_S * rate)]
        with multiprocessing.get_context("fork").Pool(jobs) as pool:
            results = pool.map(_check_span, spans, 1)

        judge = Judge(rate)
        for result in results:
            judge.verdict.add(result.verdict)
        history = feed.Subscriber("history", [record for result in results for record in result.history])
        judge.agreement([*self.subscribers, history])
        for subscriber in self.subscribers:
            served = any(record.version for record in subscriber.records)
            judge.verdict.require("every subscriber got estimates", served, subscriber.name)
            judge.order(subscriber)
            phases.deadline(judge.verdict, subscriber, self.phases, rate)
        sent, earliest, p99 = np.concatenate([result.acks for result in results]).T
        acks = phases.Acknowledgements(first, sent.astype(np.int64), earliest, p99)
        rows = [
            phases.judge(judge.verdict, p, self.phases[0], self.subscribers, acks, rate) for p in self.phases
        ]
        for index, phase in enumerate(self.phases):
            pause_s = max((late for due, late in self.pauses if phase.start <= due < phase.end), default=0)
            rows[index] += f" {1000 * pause_s:6.0f}  {phase.name}"
        return judge.verdict, "\n".join([f"{phases.HEADING}  pause  phase", *rows])

    def span(self, slots: range) -> SpanResult:
        site = self.site
        judge = Judge(site.rate)

        def finish(process: subprocess.Popen[bytes]) -> None:
            errors = process.communicate()[1].decode().splitlines()
            example = f"from {iso(slots.start / site.rate)}: {errors[-1:]}"
            judge.verdict.require("P2 reads are complete once all is well", process.returncode == 0, example)

        sent = np.concatenate([record.within(slots) for record in self.sent])
        export = site.read("export", slots, "--format", "frames", "--threads", 2)
        archive = frames.read_export(export.stdout or (), slots, site.rate)
        finish(export)
        judge.saved(sent, archive, slots, self.forging_concentrator)

        reader = site.read("history", slots, "--buses", watched_buses(site), "--threads", 1)
        history = [feed.from_json(json.loads(line), site.rate) for line in reader.stdout or ()]
        finish(reader)
        delivered = [record for slot in slots for record in self.delivered.get(slot, {}).values()]
        judge.stored(delivered, history, lambda received: phases.may_be_unstored(self.phases, received))

        self._estimates(judge, [record for record in delivered if record.body], sent, slots)
        return SpanResult(judge.verdict, history, self._acknowledgements(sent, slots))

    def _first_times(self, entries: frames.Table, slots: range) -> NDArray[np.float64]:
        """By slot and station: seconds from the slot's time to the earliest of these entries."""
        times = np.full((len(slots), self.stations.max() + 1), np.inf)
        latest_first = entries[np.argsort(entries["after_us"])[::-1]]
        times[latest_first["slot"], latest_first["station"]] = latest_first["after_us"] / 1e6
        return times[:, self.stations]

    def _acknowledgements(self, sent: frames.Table, slots: range) -> NDArray[np.float64]:
        live = np.isfinite(self._first_times(sent[sent["what"] == frames.SENT], slots))
        waits = self._first_times(sent[sent["what"] == frames.ACKNOWLEDGED], slots)
        p99 = [np.sort(row[on])[on.sum() * 99 // 100] if on.any() else np.nan for row, on in zip(waits, live)]
        return np.column_stack([live.sum(axis=1), waits.min(axis=1), p99])

    def _estimates(self, judge: Judge, records: list[feed.Record], sent: frames.Table, slots: range) -> None:
        left = sent[(sent["what"] == frames.SENT) | (sent["what"] == frames.RESENT)]
        genuine = np.isin(frames.identities(left), frames.identities(sent[sent["what"] < frames.FORGED]))
        any_left, genuine_left = self._first_times(left, slots), self._first_times(left[genuine], slots)
        truth = self._truth(range(slots.start - feed.COLUMNS_EVERY, slots.stop))
        for record in records:
            findings, columns = record.unpack()
            row = record.slot - slots.start
            # The stations' clock is not the subscriber's, so a frame sent a moment later may have been used.
            age = record.received - record.slot / self.site.rate + phases.DEADLINE_S
            absent = any_left[row] > age
            forged = self.signed & ~absent & (genuine_left[row] > age)
            judge.named(
                record, findings, set(self.stations[absent].tolist()), set(self.stations[forged].tolist())
            )
            if columns:
                free = np.isin(self.network.buses, list(self.network.undetermined(findings)))
                judge.no_guess(record, columns, free)
                judge.bound(record, columns, truth[record.slot])
                judge.fresh(record, columns, truth[record.slot], truth[record.slot - feed.COLUMNS_EVERY])

    def _truth(self, slots: range) -> dict[int, Voltages]:
        process = self.site.read("truth", slots, "--binary", "--every", feed.COLUMNS_EVERY, *self.scenario)
        output, errors = process.communicate()
        if process.returncode:
            raise RuntimeError(errors.decode())
        layout = np.dtype([("slot", "<i8"), ("count", "<u4"), ("voltage", "<c16", len(self.network.buses))])
        return {int(row["slot"]): row["voltage"] for row in np.frombuffer(output, layout)}


_shared: Check  # Forked workers inherit the record, which is too large to send to each.


def _check_span(slots: range) -> SpanResult:
    return _shared.span(slots)
