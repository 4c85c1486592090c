"""The angles, interfaces, injections and interchanges that the site has named. See docs/use/signals.md."""

from __future__ import annotations

import json
import math
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import TYPE_CHECKING, Any, BinaryIO

from .archive import in_pieces
from .gateways import Gateways, Incomplete, span_query
from .site import Site

if TYPE_CHECKING:
    from pandas import DataFrame

_PIECE = timedelta(seconds=10)  # Within what a gateway gives at once, at any rate.
_TREND_COLUMNS = "minimum", "mean", "maximum", "count", "missing", "unobservable", "contested", "unchecked"


@dataclass(frozen=True)
class SignalValue:
    time: datetime
    status: str  # Its weakest input's.
    value: float  # NaN if it is unobservable.
    unit: str


class Signals:
    """Asks a gateway over HTTP. No names means all, and one that the site lacks raises Refused.

    `urls`, such as ["https://host:8443"], stand in for the site's gateways.
    """

    def __init__(self, site: Site, urls: Iterable[str] = (), timeout_s: float = 60) -> None:
        self._gateways = Gateways(site, urls, timeout_s)

    def definitions(self) -> list[dict[str, Any]]:
        """Each one's name, kind and unit, and its inputs in today's model."""
        return list(json.loads(self._gateways.get("signals", {}))["signals"])

    def now(self, names: Iterable[str] = ()) -> dict[str, SignalValue]:
        """Of the next timestamp, by name. Raises Incomplete if that is skipped."""
        def first_record(body: BinaryIO) -> Any:
            line = body.readline()
            record = json.loads(line) if line.endswith(b"\n") else {"reason": "the stream has ended"}
            if "signals" not in record:
                raise Incomplete(record["reason"])
            return record

        record = self._gateways.read("live", _only(names), first_record)
        return {one["name"]: SignalValue(datetime.fromisoformat(record["time"]), one["status"],
                                         one.get("value", math.nan), one["unit"])
                for one in record["signals"]}

    def frame(self, start: datetime, end: datetime, names: Iterable[str] = (), *,
              allow_incomplete: bool = False) -> DataFrame:
        """Each timestamp's last version, with the columns ("value", NAME) and ("status", NAME).

        A signal that spans cells has the values that subscribers got first.
        """
        import pandas  # Only here, since a subscriber has no need of it.

        query = {**_only(names), "allow_incomplete": "true" if allow_incomplete else ""}
        rows: dict[str, dict[tuple[str, str], Any]] = {}
        for piece in in_pieces(start, end, _PIECE):
            lines = self._gateways.get("estimates", {**span_query(*piece), **query}).splitlines()
            for record in map(json.loads, lines):
                for one in record.get("signals", []):
                    rows.setdefault(record["time"], {}).update({
                        ("value", one["name"]): one.get("value", math.nan),
                        ("status", one["name"]): one["status"]})
        columns = sorted({column for row in rows.values() for column in row})
        return pandas.DataFrame({column: [row.get(column) for row in rows.values()] for column in columns},
                                pandas.to_datetime(list(rows), utc=True).rename("time"))

    def trend(self, start: datetime, end: datetime, names: Iterable[str] = (), *, points: int = 600,
              allow_incomplete: bool = False) -> DataFrame:
        """At most so many intervals, with columns such as ("mean", NAME) and ("missing", NAME)."""
        import pandas

        query = {**span_query(start, end), "signals": _only(names)["signals"], "points": str(points)}
        answer = json.loads(self._gateways.get("trend", query))
        if answer["doubts"] and not allow_incomplete:
            raise Incomplete("this may be incomplete: " + "; ".join(answer["doubts"]))
        frame = pandas.DataFrame({(column, series["signal"]): series[column] for series in answer["series"]
                                  for column in _TREND_COLUMNS}, dtype=float).sort_index(axis=1)
        offsets = pandas.to_timedelta(frame.index * answer["step_s"], unit="s").round("us")
        frame.index = (pandas.Timestamp(answer["from"]) + offsets).rename("time")
        frame.attrs["doubts"] = answer["doubts"]
        return frame


def _only(names: Iterable[str]) -> dict[str, str]:
    listed = names if isinstance(names, str) else ",".join(names)
    return {"signals": listed or "all", "buses": "none", "measurements": "false"}
