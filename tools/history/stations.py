"""Holds the stations' record against the archive, and boils it down to what the other rules need.

This is most of a check's work, so each simulator's machine can do it for its own stations.
"""

from __future__ import annotations

import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from . import frames
from .parallel import over_spans
from .phases import around_breaks
from .promises import Judge
from .run import Run
from .site import Site
from .verdict import Verdict

# The earliest time at which a station's frame for a slot did each of these.
ANY_LEFT, GENUINE_LEFT, SENT_LIVE, HONEST_REACHED, ACKNOWLEDGED = EVENTS = range(5)
NEVER_MS = 0xFFFF  # Also stands for anything later.


@dataclass
class Sendings:
    slots: range
    stations: NDArray[np.int64]
    after_ms: NDArray[np.uint16]  # By event, slot and station.
    verdict: Verdict

    def save(self, file: Path) -> None:
        with file.open("wb") as stream:
            facts = json.dumps([self.slots.start, self.slots.stop, vars(self.verdict)])
            np.savez(stream, facts=facts, stations=self.stations, after_ms=self.after_ms)

    @staticmethod
    def load(file: Path) -> Sendings:
        with np.load(file) as arrays:
            start, stop, fields = json.loads(str(arrays["facts"]))
            (verdict := Verdict()).add(Verdict(**fields))
            return Sendings(range(start, stop), arrays["stations"], arrays["after_ms"], verdict)


def seconds_until(event: int, parts: list[Sendings], slots: range, stations: frames.Table) -> frames.Table:
    """By slot and station."""
    seconds = np.full((len(slots), stations.max() + 1), np.inf, np.float32)
    for part in parts:
        first, stop = max(slots.start, part.slots.start), min(slots.stop, part.slots.stop)
        if first < stop:
            after_ms = part.after_ms[event, first - part.slots.start:stop - part.slots.start]
            rows = slice(first - slots.start, stop - slots.start)
            seconds[rows, part.stations] = np.where(after_ms == NEVER_MS, np.inf, after_ms / 1000)
    return seconds[:, stations]


class FrameCheck:
    def __init__(self, site: Site, folder: Path, part: int = 1, parts: int = 1) -> None:
        self.site, self.run = site, Run(folder)
        self.records = [frames.StationRecord(file) for file in sorted(folder.glob("*.sent"))]
        self.stations = site.stations(part, parts)
        self.filter = ["--stations", ",".join(map(str, self.stations))] if parts > 1 else []

    def check(self, jobs: int) -> Sendings:
        slots = range(min(r.slots.start for r in self.records), max(r.slots.stop for r in self.records))
        spans = over_spans(self._span, slots, jobs)
        verdict = Verdict()
        for span in spans:
            verdict.add(span.verdict)
        return Sendings(slots, self.stations, np.concatenate([s.after_ms for s in spans], axis=1), verdict)

    def _span(self, slots: range) -> Sendings:
        judge = Judge(self.site.rate)
        export = self.site.read("export", slots, "--format", "frames", "--threads", 2, *self.filter)
        sent = np.concatenate([record.within(slots) for record in self.records])
        if len(strangers := np.setdiff1d(sent["station"], self.stations)):
            export.kill()
            raise ValueError(f"the record has stations that are not of this part: {strangers[:6]}")
        archive = frames.read_export(export.stdout or (), slots, self.site.rate)
        judge.complete(export, slots, around_breaks(self.run.phases, self.site.rate))
        judge.saved(sent, archive, slots, self.run.forging_concentrator)

        left = sent[np.isin(sent["what"], (frames.SENT, frames.RESENT))]
        identities = frames.identities(left)
        genuine = np.isin(identities, frames.identities(sent[sent["what"] < frames.FORGED]))
        honest = genuine & ~np.isin(identities, frames.identities(sent[sent["what"] == frames.FAULTY]))
        live = left["what"] == frames.SENT
        reached = honest & live & ~self._to_struck_concentrator(left, slots)
        entries = left, left[genuine], left[live], left[reached], sent[sent["what"] == frames.ACKNOWLEDGED]
        after_ms = np.stack([self._earliest_ms(table, slots) for table in entries])
        return Sendings(slots, self.stations, after_ms, judge.verdict)

    def _to_struck_concentrator(self, entries: frames.Table, slots: range) -> NDArray[np.bool_]:
        times = (entries["slot"].astype(np.int64) + slots.start) / self.site.rate
        owned = [node["id"] for node in self.site.nodes if node["name"] == self.run.owned]
        struck = np.isin(entries["concentrator"], owned)
        for phase in (phase for phase in self.run.phases if "resumes" not in phase.expect):
            if phase.end * self.site.rate < slots.start or (phase.start - 1) * self.site.rate > slots.stop:
                continue
            if ids := [n["id"] for n in self.site.with_role("concentrator") if n["name"] in phase.gateways]:
                struck |= np.isin(entries["concentrator"], ids) & phase.touches(times)
        return struck

    def _earliest_ms(self, entries: frames.Table, slots: range) -> NDArray[np.uint16]:
        times = np.full((len(slots), self.stations.max() + 1), NEVER_MS, np.uint16)
        after_ms = np.clip(entries["after_us"] // 1000, 0, NEVER_MS).astype(np.uint16)
        latest_first = np.argsort(after_ms, kind="stable")[::-1]
        times[entries["slot"][latest_first], entries["station"][latest_first]] = after_ms[latest_first]
        return times[:, self.stations]
