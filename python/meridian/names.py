"""Looks up gateways' names, so that a silent name server holds up nothing but that name."""

from __future__ import annotations

import ctypes
import os
import socket
import threading
import time
from contextlib import suppress

FRESH_ANSWER_PATIENCE_S = 0.2
_CLASS_INTERNET, _TYPE_ADDRESS = 1, 1
_HOST_NOT_FOUND, _NO_DATA = 1, 4


def _forms_of(host: str) -> list[str]:
    """Each full name that the resolver's search list may make of it."""
    domains = [socket.gethostname().partition(".")[2]]
    with suppress(OSError), open("/etc/resolv.conf", errors="replace") as settings:
        for words in map(str.split, settings):
            if words[:1] in (["search"], ["domain"]):
                domains = words[1:]
    if "LOCALDOMAIN" in os.environ:
        domains = os.environ["LOCALDOMAIN"].split()
    if host.endswith("."):
        return [host]
    return [f"{host}.{domain}".rstrip(".") + "." for domain in ["", *domains]]


class _DirectQuestion:
    """The resolver's "no such name" may be an outage, so only a name server's denial of each form counts."""

    def __init__(self, host: str) -> None:
        self.is_denied = False
        self.thread = threading.Thread(target=self._ask, args=(host,), daemon=True)
        self.thread.start()

    def _ask(self, host: str) -> None:
        # Only Linux has these calls. Before glibc 2.34, the first is in a library of its own.
        for library, name in (None, "res_search"), ("libresolv.so.2", "__res_search"):
            with suppress(AttributeError, TypeError, OSError, UnicodeError):
                search, place_of_error = ctypes.CDLL(library)[name], ctypes.CDLL(None)["__h_errno_location"]
                place_of_error.restype = ctypes.POINTER(ctypes.c_int)
                answer = ctypes.create_string_buffer(512)
                self.is_denied = all(
                    search(form.encode("idna"), _CLASS_INTERNET, _TYPE_ADDRESS, answer, len(answer)) < 0
                    and place_of_error()[0] in (_HOST_NOT_FOUND, _NO_DATA) for form in _forms_of(host))
                return


class _Question:
    """The system's resolver blocks and can't be cancelled, so it gets a thread that nobody waits for."""

    def __init__(self, host: str, before: _Question | None) -> None:
        self.address: str | None = before.address if before else None
        self.direct: _DirectQuestion | None = before.direct if before else None
        self.failure: OSError | None = None
        self.thread = threading.Thread(target=self._ask, args=(host,), daemon=True)
        self.thread.start()

    def _ask(self, host: str) -> None:
        try:
            self.address = socket.gethostbyname(host)
            self.direct = None
        except (OSError, UnicodeError) as error:
            self.failure = OSError(f"can't look up {host}: {error}")
            is_asking = self.direct and self.direct.thread.is_alive()
            if self.direct and self.direct.is_denied:
                self.address = None
            elif self.address and not is_asking:
                self.direct = _DirectQuestion(host)


_latest: dict[str, _Question] = {}


class Lookup:
    """If the look-up is slow or fails, the last known address is used, until a name server denies it."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._began = time.monotonic()
        self._question: _Question | None = None
        try:
            socket.inet_pton(socket.AF_INET, host)
        except OSError:
            before = _latest.get(host)
            if before is None or not before.thread.is_alive():
                _latest[host] = _Question(host, before)
            self._question = _latest[host]

    def address(self) -> str | None:
        """None while it is not yet known. Raises OSError if there is none."""
        if self._question is None:
            return self._host
        if self._question.thread.is_alive():
            overdue = time.monotonic() - self._began > FRESH_ANSWER_PATIENCE_S
            return self._question.address if overdue else None
        if self._question.address is None:
            raise self._question.failure or OSError(f"can't look up {self._host}")
        return self._question.address

    def wait(self, timeout_s: float) -> str:
        """Blocks until the address is known. Raises OSError if there is none in time."""
        for patience_s in FRESH_ANSWER_PATIENCE_S, timeout_s:
            if self._question:
                self._question.thread.join(patience_s)
            if address := self.address():
                return address
        raise TimeoutError(f"the name server doesn't answer for {self._host}")
