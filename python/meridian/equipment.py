"""Buses and stations by the names and mRIDs that the model has for them."""

from __future__ import annotations

import json
from collections.abc import Iterable
from dataclasses import dataclass, replace
from datetime import datetime
from typing import Any

from .gateways import Gateways, span_query
from .site import Site
from .wire import Filter

_WORDS_A_REQUEST = 50  # Keeps an address within what a gateway takes.


@dataclass(frozen=True)
class NamedBus:
    bus: int
    name: str
    kv: float  # 0 if the case doesn't say.
    mrid: str | None = None


@dataclass(frozen=True)
class NamedStation:
    station: int
    name: str


class Equipment:
    """Asks a gateway over HTTP. A word with no meaning, or with several, raises Refused.

    `urls`, such as ["https://host:8443"], stand in for the site's gateways.
    """

    def __init__(self, site: Site, urls: Iterable[str] = (), timeout_s: float = 10) -> None:
        self._gateways = Gateways(site, urls, timeout_s)

    def buses(self, words: Iterable[int | str] | None = None,
              span: tuple[datetime, datetime] | None = None) -> list[NamedBus]:
        """One for each number, name or mRID, or else all. With `span`, as that time's models have them."""
        return [NamedBus(**entry) for entry in look_up(self._gateways, "buses", words, span)]

    def stations(self, words: Iterable[int | str] | None = None,
                 span: tuple[datetime, datetime] | None = None) -> list[NamedStation]:
        return [NamedStation(**entry) for entry in look_up(self._gateways, "stations", words, span)]


def as_words(words: Iterable[int | str]) -> list[str]:
    """For a list with commas between its items, in which such a name would stand for others."""
    listed = [words] if isinstance(words, str) else [str(word) for word in words]
    if any("," in word or not word for word in listed):
        raise ValueError("a name can't be empty or have a comma in it: give the number or the mRID")
    return listed


def look_up(gateways: Gateways, kind: str, words: Iterable[int | str] | None,
            span: tuple[datetime, datetime] | None) -> list[dict[str, Any]]:
    listed = [] if words is None else as_words(words)
    batches = [",".join(listed[at:at + _WORDS_A_REQUEST]) for at in range(0, len(listed), _WORDS_A_REQUEST)]
    when = span_query(*span) if span else {}
    return [entry for batch in ([""] if words is None else batches)
            for entry in json.loads(gateways.get("names", {**when, kind: batch}))[kind]]


def with_numbers(wanted: Filter, site: Site) -> Filter:
    """A filter that has only numbers needs no answer from a gateway."""
    buses = () if wanted.buses is None else [wanted.buses] if isinstance(wanted.buses, str) else wanted.buses
    names = [bus for bus in buses if isinstance(bus, str)]
    if not names:
        return wanted
    numbers = {name: found.bus for name, found in zip(names, Equipment(site).buses(names))}
    return replace(wanted, buses=[numbers[bus] if isinstance(bus, str) else bus for bus in buses])
