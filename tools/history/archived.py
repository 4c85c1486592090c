"""The archive's estimates for the span of a record, saved so that the check itself needs no running site."""

from __future__ import annotations

import json
import pickle
import re
from functools import partial
from pathlib import Path

from . import feed
from .parallel import over_spans
from .recorder import watched_buses
from .site import Site, iso, slot_of
from .verdict import Verdict

FILE = "archived.pickle"

UNKNOWN = re.compile(r"it is unknown whether all published estimates were saved, from (\S+) to (\S+Z)")

Archived = tuple[list[feed.Record], Verdict, list[range]]  # With the slots that history marks as unknown.


def _read(site: Site, slots: range) -> Archived:
    reader = site.read("history", slots, "--buses", watched_buses(site), "--threads", 1)
    lines = (json.loads(feed.abridge(line)) for line in reader.stdout or ())
    records = [record for line in lines for record in feed.from_json(line, site.rate, site.cells)]
    errors = reader.communicate()[1].decode().splitlines()
    marks = [found for line in errors if (found := UNKNOWN.search(line))]
    only_marks = reader.returncode == 3 and 0 < len(marks) == sum(line.startswith("  ") for line in errors)
    verdict, example = Verdict(), f"from {iso(slots.start / site.rate)}: {errors[-1:]}"
    verdict.require("P2 reads are complete once all is well", reader.returncode == 0 or only_marks, example)
    unknown = [range(slot_of(mark[1], site.rate), slot_of(mark[2], site.rate) + 1) for mark in marks]
    return [record for record in records if record.version], verdict, unknown


def save(site: Site, folder: Path, subscribers: list[feed.Subscriber], jobs: int) -> None:
    """Of every timestamp that anybody heard of. A correction can be of one long before the record began."""
    slots = [record.slot for subscriber in subscribers for record in subscriber.records]
    firsts = [r.slot for subscriber in subscribers for r in subscriber.records if r.mark == feed.FIRST]
    margin = 5 * site.rate  # For marks of what is unknown.
    span = range(min(min(slots), min(firsts) - margin), max(slots) + margin)
    spans = over_spans(partial(_read, site), span, jobs)
    verdict = Verdict()
    for _, each, _ in spans:
        verdict.add(each)
    records = [record for each, _, _ in spans for record in each]
    unknown = [span for _, _, each in spans for span in each]
    (folder / FILE).write_bytes(pickle.dumps((records, verdict, unknown)))


def load(site: Site, folder: Path, subscribers: list[feed.Subscriber], jobs: int) -> Archived:
    if not (folder / FILE).exists():
        save(site, folder, subscribers, jobs)
    archived: Archived = pickle.loads((folder / FILE).read_bytes())
    return archived
