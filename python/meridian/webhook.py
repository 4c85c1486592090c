"""Posts each of a site's events to a URL as JSON, and tries again until it is taken."""

from __future__ import annotations

import argparse
import base64
import http.client
import json
import logging
import os
import re
import time
import urllib.error
import urllib.request
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import unquote_to_bytes, urlsplit

from .events import Event, Events, Place
from .gateways import Incomplete
from .site import Site
from .wire import Refused

SEVERITIES = "info", "warning", "alarm"
# The receiver won't ever take this event, which must not hold up the next.
HOPELESS = 400, 409, 413, 422
PAUSE_MAX_S = 30

log = logging.getLogger("meridian.webhook")


class NoRedirects(urllib.request.HTTPRedirectHandler):
    """urllib would follow one with a GET, and so call an event delivered that wasn't."""

    def redirect_request(self, *_: object, **__: object) -> None:
        return None


class Receiver:
    """Its URL and authorization are secrets. Errors' texts can quote them, so none is ever shown."""

    def __init__(self, url: str, authorization: str) -> None:
        try:
            address = urlsplit(url.strip())
            is_sound = address.scheme in ("http", "https") and address.hostname and address.port != 0
            (address.hostname or "").encode("idna")
        except ValueError:
            is_sound = False
        if not is_sound or not re.fullmatch("[!-~]+", url.strip()):
            raise ValueError("the URL must begin with http:// or https://, name a host and perhaps a port, "
                             "and be in ASCII with no spaces")
        authorization = authorization.strip()
        if not re.fullmatch("[ -~]*", authorization):
            raise ValueError("MERIDIAN_WEBHOOK_AUTHORIZATION must be one line of ASCII")
        if address.username is not None:
            if authorization:
                raise ValueError("give a password in the URL or MERIDIAN_WEBHOOK_AUTHORIZATION, not both")
            login = unquote_to_bytes(f"{address.username}:{address.password or ''}")
            authorization = "Basic " + base64.b64encode(login).decode()
        self._url = address._replace(netloc=address.netloc.rpartition("@")[2]).geturl()
        self._headers = {"Content-Type": "application/json"}
        if authorization:
            self._headers["Authorization"] = authorization

    def deliver(self, event: Event) -> None:
        request, pause_s = urllib.request.Request(self._url, json.dumps(event).encode(), self._headers), 0.5
        while True:
            try:
                with urllib.request.build_opener(NoRedirects).open(request, timeout=10):
                    return
            except (OSError, http.client.HTTPException) as error:
                if isinstance(error, urllib.error.HTTPError) and error.code in HOPELESS:
                    log.error("%s is given up: %s", event["id"], cause_of(error))
                    return
                log.warning("%s will be sent again in %g s: %s", event["id"], pause_s, cause_of(error))
            time.sleep(pause_s)
            pause_s = min(2 * pause_s, PAUSE_MAX_S)


def cause_of(error: object) -> str:
    """In the system's words alone, never the request's or the receiver's."""
    if isinstance(error, urllib.error.HTTPError):
        return f"the receiver answered {error.code}"
    if isinstance(error, urllib.error.URLError) and isinstance(error.reason, OSError):
        error = error.reason
    return getattr(error, "strerror", None) or type(error).__name__


class SavedPlace(Place):
    """Its file has the start, and then a line for each version that has been dealt with."""

    def __init__(self, file: Path) -> None:
        self._file = file
        start, *lines = file.read_text().split("\n") if file.exists() else [datetime.now(UTC).isoformat()]
        super().__init__(datetime.fromisoformat(start.strip()))
        for line in lines:
            with suppress(ValueError):  # A line that a crash has cut short only costs a repeat.
                super().note(json.loads(line))
        self.advance(self.start)

    def note(self, event: Event) -> None:
        super().note(event)
        with self._file.open("a") as file:
            print(json.dumps(self.seen[event["id"]]), file=file)

    def advance(self, start: datetime) -> None:
        super().advance(start)
        draft = self._file.with_name(self._file.name + ".new")
        with draft.open("w") as file:
            print(start.isoformat(), *map(json.dumps, self.seen.values()), sep="\n", file=file, flush=True)
            os.fsync(file)
        draft.replace(self._file)


def forward(events: Events, receiver: Receiver, least_severity: str, place: Place) -> None:
    while True:
        try:
            for event in events.follow(place):
                if SEVERITIES.index(event["severity"]) >= SEVERITIES.index(least_severity):
                    receiver.deliver(event)
        except Incomplete as error:
            log.warning("no gateway answers: %s", error)
            time.sleep(2)


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m meridian.webhook", description=__doc__)
    parser.add_argument("site", help="a site, or a user's bundle")
    parser.add_argument("url", help="or - for $URL, which other users can't see")
    parser.add_argument("--severity", choices=SEVERITIES, default="warning", help="the least that is sent")
    parser.add_argument("--state", type=Path, required=True, help="a file in which it keeps its place")
    options = parser.parse_args()
    logging.basicConfig(format="%(asctime)s %(message)s")
    try:
        receiver = Receiver(os.environ.get("URL", "") if options.url == "-" else options.url,
                            os.environ.get("MERIDIAN_WEBHOOK_AUTHORIZATION", ""))
        forward(Events(Site.load(options.site)), receiver, options.severity, SavedPlace(options.state))
    except (OSError, ValueError, Refused) as error:
        parser.exit(1, f"{error}\n")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
