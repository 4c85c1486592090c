"""Asks a site's gateways over HTTP, one after another."""

from __future__ import annotations

import http.client
import json
import socket
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from datetime import datetime
from typing import BinaryIO, TypeVar
from urllib.parse import urlencode, urlsplit

from .names import Lookup
from .site import Site, holder_of, is_revoked
from .wire import Refused

Result = TypeVar("Result")


class Incomplete(OSError):
    """No gateway gave an answer that surely has all that was saved."""


def span_query(start: datetime, end: datetime) -> dict[str, str]:
    if start.tzinfo is None or end.tzinfo is None:
        raise ValueError("give times with a time zone, as in datetime.now(UTC)")
    return {"from": start.isoformat(), "to": end.isoformat()}


class Gateways:
    def __init__(self, site: Site, urls: Iterable[str], timeout_s: float) -> None:
        self._site = site
        self._urls = list(urls)
        self._timeout_s = timeout_s
        self._failed_at: dict[str, float] = {}  # One that hangs is asked last, or each request would wait.

    def get(self, name: str, query: dict[str, str]) -> bytes:
        return self.read(name, query, lambda body: body.read())

    def read(self, name: str, query: dict[str, str], consume: Callable[[BinaryIO], Result]) -> Result:
        """Empty parameters are left out. If an answer is cut short, `consume` gets the next gateway's."""
        path = f"/api/v1/{name}?" + urlencode({key: value for key, value in query.items() if value})
        failures = []
        with suppress(OSError, ValueError):  # A new bundle may be half copied.
            self._site = self._site.refreshed()
        for url in sorted(self._urls or self._site.http_urls, key=lambda one: self._failed_at.get(one, 0)):
            try:
                with self._open(url, path) as response:
                    if response.status == 200:
                        return consume(response)
                    status, body = response.status, response.read()
            except (OSError, http.client.HTTPException) as error:
                failures.append(f"{url}: {error!r}")
                self._failed_at[url] = time.monotonic()
                continue
            cause = json.loads(body)["error"]
            if status < 500:
                raise Refused(cause)
            failures.append(f"{url}: {cause}")
        raise Incomplete("; ".join(failures))

    @contextmanager
    def _open(self, url: str, path: str) -> Iterator[http.client.HTTPResponse]:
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
                if holder.role != "gateway" or is_revoked(holder.serial, self._site.revoked_serials):
                    raise ConnectionError("the certificate is not a gateway's")
            connection.request("GET", path)
            yield connection.getresponse()
        finally:
            connection.close()
