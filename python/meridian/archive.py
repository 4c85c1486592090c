"""Reads archived frames through a gateway's HTTP interface."""

from __future__ import annotations

import csv
import io
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .gateways import Gateways, span_query
from .gateways import Incomplete as Incomplete  # noqa: F401
from .site import Site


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

    def signals(self, start: datetime, end: datetime, stations: Iterable[int] = (), names: Iterable[str] = (),
                allow_incomplete: bool = False) -> list[Series]:
        """Everything that the frames hold, as it was sent. Phasors are in volts and amperes."""
        table = self._read(start, end, stations, names, allow_incomplete, format="signals")
        return _to_series(((row["station"], row["signal"], row["kind"], row["unit"]), row["value"], row)
                          for row in table)

    def readings(self, start: datetime, end: datetime, stations: Iterable[int] = (),
                 names: Iterable[str] = (), allow_incomplete: bool = False,
                 units: str = "pu") -> list[Series]:
        """The model's channels with their corrections: per unit, or with units="si" in volts and amperes."""
        table = self._read(start, end, stations, names, allow_incomplete, units=units)
        size = "magnitude" if units == "pu" else "rms"
        return _to_series(((row["station"], row["channel"], "phasor", row.get("unit", "pu")), row[size], row)
                          for row in table)

    def _read(self, start: datetime, end: datetime, stations: Iterable[int], names: Iterable[str],
              allow_incomplete: bool, **options: str) -> Iterable[dict[str, str]]:
        query = {**span_query(start, end), "stations": ",".join(map(str, stations)),
                 "channels": names if isinstance(names, str) else ",".join(names),
                 "allow_incomplete": "true" if allow_incomplete else "", **options}
        return csv.DictReader(io.StringIO(self._gateways.get("readings", query).decode()))


def _to_series(rows: Iterable[tuple[tuple[str, str, str, str], str, dict[str, str]]]) -> list[Series]:
    columns: dict[tuple[str, str, str, str], list[tuple[str, str, str, str]]] = {}
    for key, size, row in rows:
        time = row["time"].removesuffix("Z")
        columns.setdefault(key, []).append((time, size, row["angle"], row["quality"]))
    series = []
    for (station, name, kind, unit), cells in columns.items():
        times, sizes, angles, qualities = zip(*cells)
        value: NDArray[Any] = np.array(sizes, dtype=float)
        if kind == "phasor":
            value = value * np.exp(1j * np.radians(np.array(angles, dtype=float)))
        # An apostrophe in front keeps spreadsheets from running a name.
        series.append(Series(int(station), name.removeprefix("'"), kind, unit,
                             np.array(times, dtype="datetime64[us]"), value, np.array(qualities)))
    return series
