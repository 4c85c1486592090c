"""The grid's events and alarms, through a gateway's HTTP interface. docs/use/events.md has their fields."""

from __future__ import annotations

import json
import time
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime, timedelta
from typing import Any

from .gateways import Gateways, Incomplete, span_query
from .site import Site

Event = dict[str, Any]

# An event can be told to have ended this long after it did.
LATE_NEWS = timedelta(minutes=2)


class EventList(list[Event]):
    """`doubts` says why some may be missing. `unwatched` has each unwatched span's start and end."""

    def __init__(self, answer: dict[str, Any]) -> None:
        super().__init__(answer["events"])
        gaps = answer["unwatched"]
        self.unwatched = [(datetime.fromisoformat(gap["from"]), datetime.fromisoformat(gap["to"]))
                          for gap in gaps]
        self.doubts: list[str] = list(answer["doubts"])
        if gaps:
            self.doubts.append(f"no gateway watched the whole grid from {gaps[0]['from']} to {gaps[0]['to']}"
                               + (f", nor in {len(gaps) - 1} later spans" if len(gaps) > 1 else ""))


class Events:
    """`urls`, such as ["https://host:8443"], stand in for the site's gateways."""

    def __init__(self, site: Site, urls: Iterable[str] = (), timeout_s: float = 15) -> None:
        self._gateways = Gateways(site, urls, timeout_s)

    def between(self, start: datetime, end: datetime, kinds: Iterable[str] = (), buses: Iterable[int] = (),
                allow_incomplete: bool = False) -> EventList:
        """Those that went on at some time in the span, in the order in which they began.

        It raises Incomplete if some may be missing, as when no gateway watched a part of the span. With
        `allow_incomplete`, the list says so itself.
        """
        answer = self._ask(**span_query(start, end), buses=",".join(map(str, buses)),
                           kinds=kinds if isinstance(kinds, str) else ",".join(kinds))
        found = EventList(answer)
        if found.doubts and not allow_incomplete:
            raise Incomplete("; ".join(found.doubts))
        return found

    def follow(self, start: datetime | None = None, interval_s: float = 0.5) -> Iterator[Event]:
        """Each event that goes on at `start` or later, and again whenever it changes or is acknowledged.

        It raises Incomplete if no gateway answers.
        """
        start = start or datetime.now(UTC)
        whole_until, seen = start, dict[str, Event]()
        while True:
            now, since = datetime.now(UTC), max(start, whole_until - LATE_NEWS)
            answer = self._ask()
            is_watched = answer["watching"]
            if answer["more"] or now - since > timedelta(hours=23):
                answer = self._ask(**span_query(since, now + LATE_NEWS))
            events = [event for event in answer["events"] if not _ended_before(event, since)]
            yield from sorted((event for event in events if _is_news(event, seen.get(event["id"]))),
                              key=lambda event: str(event["raised"]))
            seen |= {event["id"]: event for event in events if _is_news(event, seen.get(event["id"]))}
            seen = {name: event for name, event in seen.items() if not _ended_before(event, since)}
            # After an outage, a gateway logs the events that it kept before it says that it watches.
            if answer["complete"] and is_watched:
                whole_until = now
            time.sleep(interval_s)

    def _ask(self, **query: str) -> Any:
        return json.loads(self._gateways.get("events", query))


def _ended_before(event: Event, moment: datetime) -> bool:
    return "ended" in event and datetime.fromisoformat(event["updated"]) < moment


def _is_news(event: Event, old: Event | None) -> bool:
    """Another gateway may be a moment behind."""
    return old is None or any(("ended" in event and "ended" not in old, event["updated"] > old["updated"],
                               "acknowledged" in event and "acknowledged" not in old))
