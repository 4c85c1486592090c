"""Reads archived frames through a gateway's HTTP interface."""

from __future__ import annotations

import csv
import http.client
import io
import json
import socket
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from typing import Any
from urllib.parse import urlencode, urlsplit

import numpy as np
from numpy.typing import NDArray

from .names import Lookup
from .site import Site, holder_of
from .wire import Refused


class Incomplete(OSError):
    """No gateway gave an answer that surely has every saved frame."""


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
        self._site = site
        self._urls = list(urls) or site.http_urls
        self._timeout_s = timeout_s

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
        if start.tzinfo is None or end.tzinfo is None:
            raise ValueError("give times with a time zone, as in datetime.now(UTC)")
        query = {"from": start.isoformat(), "to": end.isoformat(), "stations": ",".join(map(str, stations)),
                 "channels": names if isinstance(names, str) else ",".join(names),
                 "allow_incomplete": "true" if allow_incomplete else "", **options}
        path = "/api/v1/readings?" + urlencode({name: value for name, value in query.items() if value})
        failures = []
        for url in self._urls:
            try:
                status, body = self._get(url, path)
            except (OSError, http.client.HTTPException) as error:
                failures.append(f"{url}: {error!r}")
                continue
            if status == 200:
                return csv.DictReader(io.StringIO(body.decode()))
            cause = json.loads(body)["error"]
            if status < 500:
                raise Refused(cause)
            failures.append(f"{url}: {cause}")
        raise Incomplete("; ".join(failures))

    def _get(self, url: str, path: str) -> tuple[int, bytes]:
        address = urlsplit(url)
        tls = None if address.scheme == "http" else self._site.tls()
        connection = (http.client.HTTPSConnection(address.netloc, context=tls) if tls
                      else http.client.HTTPConnection(address.netloc))
        try:
            endpoint = Lookup(connection.host).wait(self._timeout_s), connection.port
            connection.sock = socket.create_connection(endpoint, self._timeout_s)
            if tls:
                connection.sock = tls.wrap_socket(connection.sock)
                holder = holder_of(connection.sock)
                if holder.role != "gateway" or holder.serial in self._site.revoked_serials:
                    raise ConnectionError("the certificate is not a gateway's")
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()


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
