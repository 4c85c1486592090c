"""Looks up gateways' names, so that a silent name server holds up nothing but that name."""

from __future__ import annotations

import socket
import threading
import time

FRESH_ANSWER_PATIENCE_S = 0.2


class _Question:
    """The system's resolver blocks and can't be cancelled, so it gets a thread that nobody waits for."""

    def __init__(self, host: str, known: str | None) -> None:
        self.address = known
        self.failure: OSError | None = None
        self.thread = threading.Thread(target=self._ask, args=(host,), daemon=True)
        self.thread.start()

    def _ask(self, host: str) -> None:
        try:
            self.address = socket.gethostbyname(host)
        except (OSError, UnicodeError) as error:
            # The known address stays: "no such name" may be all that the resolver tells of an outage.
            self.failure = OSError(f"can't look up {host}: {error}")


_latest: dict[str, _Question] = {}


class Lookup:
    """If the look-up is slow or fails, the name's last known address is used."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._began = time.monotonic()
        self._question: _Question | None = None
        try:
            socket.inet_pton(socket.AF_INET, host)
        except OSError:
            before = _latest.get(host)
            if before is None or not before.thread.is_alive():
                _latest[host] = _Question(host, before.address if before else None)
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
