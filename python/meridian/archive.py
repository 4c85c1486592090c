"""Reads archived frames and estimates through a gateway's HTTP interface."""

from __future__ import annotations

import csv
import io
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from typing import TYPE_CHECKING, Any, BinaryIO

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .equipment import as_words, look_up
from .gateways import Gateways, span_query
from .gateways import Incomplete as Incomplete  # noqa: F401
from .site import Site
from .tables import Columns, read_tables

if TYPE_CHECKING:
    from pandas import DataFrame

_NAMES_LISTED_MAX = 200  # For more, one answer with all names is quicker.


@dataclass(frozen=True)
class Series:
    """One signal of one station. Conflicting frames each have an element, with the same time."""

    station: int
    name: str
    kind: str  # phasor, frequency, rocof, analog, digital or status.
    unit: str
    time: NDArray[np.datetime64]  # UTC.
    value: NDArray[Any]  # Complex for a phasor.
    quality: NDArray[np.str_]  # Empty for a good reading.


class Archive:
    """`urls`, such as ["https://host:8443"], stand in for the site's gateways."""

    def __init__(self, site: Site, urls: Iterable[str] = (), timeout_s: float = 60) -> None:
        self._gateways = Gateways(site, urls, timeout_s)

    def signals(self, start: datetime, end: datetime, stations: Iterable[int | str] = (),
                names: Iterable[str] = (), allow_incomplete: bool = False) -> list[Series]:
        """Everything that the frames hold, as it was sent. Phasors are in volts and amperes."""
        query = {**_readings_query(start, end, stations, names), "format": "signals",
                 "allow_incomplete": "true" if allow_incomplete else ""}
        return _to_series(csv.DictReader(io.StringIO(self._gateways.get("readings", query).decode())))

    def readings(self, start: datetime, end: datetime, stations: Iterable[int | str] = (),
                 names: Iterable[str] = (), allow_incomplete: bool = False,
                 units: str = "pu") -> list[Series]:
        """The model's channels with their corrections: per unit, or with units="si" in volts and amperes."""
        query = {**_readings_query(start, end, stations, names), "units": units}
        columns = self._read_tables("readings", query, allow_incomplete)
        remarks = np.array(["", *columns.texts[1:]])  # Every element is as wide as the longest.
        series = []
        for signal in [subject for quantity, subject in columns.numbers if quantity == "magnitude"]:
            station, name = signal.split("/", 1)
            magnitude, angle = (columns.numbers.pop((part, signal)) for part in ("magnitude", "angle"))
            rows = np.isfinite(magnitude)
            if rows.any():
                series.append(Series(int(station), name, "phasor", columns.units["magnitude", signal],
                                     columns.time_us[rows].view("datetime64[us]"),
                                     _phasors(magnitude[rows], angle[rows]),
                                     remarks[columns.codes["quality", station][rows]]))
        return series

    def readings_frame(self, start: datetime, end: datetime, stations: Iterable[int | str] = (),
                       names: Iterable[str] = (), *, quantities: Iterable[str] = ("magnitude", "angle"),
                       units: str = "pu", allow_incomplete: bool = False) -> DataFrame:
        """The same as a pandas frame. The other quantities are mw, mvar, hz and hz_per_s."""
        query = {**_readings_query(start, end, stations, names), "quantities": _listed(quantities),
                 "units": units}
        frame = _to_frame(self._read_tables("readings", query, allow_incomplete))
        return self._named(frame, "stations", start, end)

    def estimates_frame(self, start: datetime, end: datetime, buses: Iterable[int | str] = (), *,
                        quantities: Iterable[str] = ("vm", "va"), corrections: bool = True,
                        allow_incomplete: bool = False) -> DataFrame:
        """Each timestamp's last version, or without `corrections` its first, as a pandas frame.

        The other quantities are sigma, bound and loose_bound, and for the buses' branches mw and mvar.
        """
        asked = _listed(quantities) or "vm,va"
        rests = "".join(f",{name}_rest" for name in ("vm", "va") if name in asked.split(","))
        query = {**span_query(start, end), "buses": _equipment(buses), "quantities": asked + rests,
                 "corrections": "" if corrections else "false"}
        frame = _to_frame(self._read_tables("estimates", query, allow_incomplete))
        return self._named(frame, "buses", start, end)

    def _named(self, frame: DataFrame, kind: str, start: datetime, end: datetime) -> DataFrame:
        shown = {subject.partition("/")[0] for _, subject in frame.columns}
        numbers = sorted(int(subject) for subject in shown if subject.isdigit())
        asked = numbers if len(numbers) <= _NAMES_LISTED_MAX else None
        found = look_up(self._gateways, kind, asked, (start, end))
        named = {str(entry["bus" if kind == "buses" else "station"]): entry["name"] for entry in found}
        frame.attrs["names"] = {number: name for number, name in named.items() if number in shown}
        return frame

    def _read_tables(self, route: str, query: dict[str, str], allow_incomplete: bool) -> Columns:
        doubted: list[Incomplete] = []

        def consume(body: BinaryIO) -> Columns | None:
            columns = read_tables(body)
            if allow_incomplete or not columns.doubts:
                return columns
            doubted.append(Incomplete("this may be incomplete: " + "; ".join(columns.doubts)))
            if len(doubted) == 1:
                raise doubted[0]  # That gateway may be cut off from the stores, so one more is asked.
            return None

        if columns := self._gateways.read(route, {**query, "format": "tables"}, consume):
            return columns
        raise doubted[-1]


def in_pieces(start: datetime, end: datetime, length: timedelta) -> Iterator[tuple[datetime, datetime]]:
    """Cuts a span that is too long for memory. Each timestamp is in exactly one piece."""
    if length <= timedelta(0):
        raise ValueError("a piece must be longer than nothing")
    if start.tzinfo is not None:  # Within one time zone, Python adds and compares by the wall clock.
        start = start.astimezone(timezone.utc)
    while start < end:
        yield start, min(start + length, end)
        start += length


def _listed(items: Iterable[object]) -> str:
    return items if isinstance(items, str) else ",".join(map(str, items))


def _equipment(words: Iterable[int | str]) -> str:
    return words if isinstance(words, str) else ",".join(as_words(words))


def _readings_query(start: datetime, end: datetime, stations: Iterable[int | str],
                    names: Iterable[str]) -> dict[str, str]:
    return {**span_query(start, end), "stations": _equipment(stations), "channels": _listed(names)}


def _phasors(sizes: ArrayLike, degrees: ArrayLike) -> NDArray[Any]:
    return np.asarray(np.asarray(sizes, float) * np.exp(1j * np.radians(np.asarray(degrees, float))))


def _to_frame(columns: Columns) -> DataFrame:
    import pandas  # Only here, since a subscriber has no need of it.

    labels = {name: pandas.Categorical.from_codes(codes, columns.texts)
              for name, codes in columns.codes.items()}
    index = pandas.DatetimeIndex(columns.time_us.view("datetime64[us]"), tz="UTC", name="time")
    # Sorted, as pandas needs them for a quick look-up. Without a copy, each column stays where it is.
    content: dict[tuple[str, str], Any] = {**columns.numbers, **labels}
    for quantity, bus in columns.numbers:
        if quantity.endswith("_rest"):
            rest = np.nan_to_num(content.pop((quantity, bus)))  # A model without the short branch has none.
            whole = quantity.removesuffix("_rest"), bus
            content[whole] = content.get(whole, np.nan) + rest.astype(np.float64)
    frame = pandas.DataFrame({name: content[name] for name in sorted(content)}, index, copy=False)
    frame.attrs["doubts"] = columns.doubts
    return frame


def _to_series(rows: Iterable[dict[str, str]]) -> list[Series]:
    columns: dict[tuple[str, str, str, str], list[tuple[str, str, str, str]]] = {}
    for row in rows:
        cells = row["time"].removesuffix("Z"), row["value"], row["angle"], row["quality"]
        columns.setdefault((row["station"], row["signal"], row["kind"], row["unit"]), []).append(cells)
    series = []
    for (station, name, kind, unit), column in columns.items():
        times, sizes, angles, qualities = zip(*column)
        value = _phasors(sizes, angles) if kind == "phasor" else np.array(sizes, dtype=float)
        # An apostrophe in front keeps spreadsheets from running a name.
        series.append(Series(int(station), name.removeprefix("'"), kind, unit,
                             np.array(times, dtype="datetime64[us]"), value, np.array(qualities)))
    return series
