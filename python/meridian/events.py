"""The grid's events and alarms, through a gateway's HTTP interface.

docs/reference/events.md has their fields.
"""

from __future__ import annotations

import json
import logging
import time
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime, timedelta
from typing import Any, BinaryIO

from .equipment import as_words
from .gateways import Gateways, Incomplete, span_query
from .site import Site

Event = dict[str, Any]

# An event can wait this long for the stores, and still be followed. A gateway's own list spans a day.
LATE_NEWS = timedelta(hours=23)
SEARCH_INTERVAL_S = 5

log = logging.getLogger("meridian.events")


class EventList(list[Event]):
    """`doubts` says why some may be missing. `unwatched` has each unwatched span's start and end.

    `blind_spots` has a record for each group of buses at which some kinds of event couldn't be found.
    """

    def __init__(self, answer: dict[str, Any]) -> None:
        super().__init__(answer["events"])
        gaps = answer["unwatched"]
        self.unwatched = [(datetime.fromisoformat(gap["from"]), datetime.fromisoformat(gap["to"]))
                          for gap in gaps]
        self.blind_spots: list[dict[str, Any]] = answer.get("blind_spots", [])
        self.doubts: list[str] = list(answer["doubts"])
        if gaps:
            self.doubts.append(f"no gateway watched the whole grid from {gaps[0]['from']} to {gaps[0]['to']}"
                               + (f", nor in {len(gaps) - 1} later spans" if len(gaps) > 1 else ""))


class Place:
    """How far a follower has come: what it has had of each event that hadn't ended before `start`."""

    def __init__(self, start: datetime) -> None:
        self.start = start
        self.seen: dict[str, Event] = {}

    def is_news(self, event: Event) -> bool:
        """Another gateway may be a moment behind."""
        if (old := self.seen.get(event["id"])) is None:
            return not _ended_before(event, self.start)
        if old.get("provisional") and not event.get("provisional"):
            # The saved version stands. But a gateway that lacks the provisional one has only an older one.
            return "ended" in event or event["updated"] > old["saved"]
        if "ended" in old and "ended" not in event and not old.get("provisional"):
            return False
        return event["updated"] > old["updated"] or any(
            name in event and name not in old for name in ("ended", "acknowledged"))

    def note(self, event: Event) -> None:
        names = "id", "updated", "ended", "acknowledged", "provisional", "saved"
        kept = {name: event[name] for name in names if name in event}
        if event.get("provisional"):  # `saved` is the `updated` of the last version that wasn't.
            old = self.seen.get(event["id"], {})
            kept.setdefault("saved", old.get("saved", old.get("updated", "")))
        self.seen[event["id"]] = kept

    def advance(self, start: datetime) -> None:
        self.start = start
        self.seen = {name: event for name, event in self.seen.items() if not _ended_before(event, start)}


class Events:
    """`urls`, such as ["https://host:8443"], stand in for the site's gateways."""

    def __init__(self, site: Site, urls: Iterable[str] = (), timeout_s: float = 15) -> None:
        self._gateways = Gateways(site, urls, timeout_s)

    def between(self, start: datetime, end: datetime, kinds: Iterable[str] = (),
                buses: Iterable[int | str] = (),
                allow_incomplete: bool = False) -> EventList:
        """Those that went on at some time in the span, in the order in which they began.

        It raises Incomplete if some may be missing, as when no gateway watched a part of the span. With
        `allow_incomplete`, the list says so itself.
        """
        answer = self._ask(**span_query(start, end), buses=",".join(as_words(buses)),
                           kinds=kinds if isinstance(kinds, str) else ",".join(kinds))
        found = EventList(answer)
        if found.doubts and not allow_incomplete:
            raise Incomplete("; ".join(found.doubts))
        return found

    def follow(self, start: datetime | Place | None = None, interval_s: float = 0.5) -> Iterator[Event]:
        """Each event that goes on at `start` or later, and again whenever it changes or is acknowledged.

        It raises Incomplete if no gateway answers.
        """
        place = start if isinstance(start, Place) else Place(start or datetime.now(UTC))
        was_complete, next_search = True, time.monotonic()
        while True:
            now, answer = datetime.now(UTC), self._ask()
            is_watched = answer["watching"]
            has_all = not answer["more"] and now - place.start < LATE_NEWS + timedelta(minutes=30)
            if not has_all and time.monotonic() >= next_search:
                answer, has_all = self._ask(**span_query(place.start, now + LATE_NEWS)), True
                next_search = time.monotonic() + SEARCH_INTERVAL_S
            if was_complete and not answer["complete"]:
                log.warning("events may come late: %s", "; ".join(answer["doubts"]))
            was_complete = answer["complete"]
            for event in sorted(filter(place.is_news, answer["events"]), key=lambda one: str(one["raised"])):
                yield event
                place.note(event)
            # After an outage, a gateway logs the events that it kept before it says that it watches.
            is_behind = now - place.start > LATE_NEWS + timedelta(minutes=10)
            if has_all and was_complete and is_watched and is_behind:
                place.advance(now - LATE_NEWS)
            time.sleep(interval_s)

    def _ask(self, **query: str) -> Any:
        """The first answer that is complete, or else the one with the most events."""
        answers = []

        def insist(body: BinaryIO) -> Any:
            answers.append(json.load(body))
            if not answers[-1]["complete"]:
                raise Incomplete("; ".join(answers[-1]["doubts"]))
            return answers[-1]

        try:
            return self._gateways.read("events", query, insist)
        except Incomplete:
            if not answers:
                raise
            return max(answers, key=lambda answer: len(answer["events"]))


def _ended_before(event: Event, moment: datetime) -> bool:
    return "ended" in event and datetime.fromisoformat(event["updated"]) < moment
