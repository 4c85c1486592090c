"""Posts each of a site's events to a URL as JSON, and tries again until it is taken."""

from __future__ import annotations

import argparse
import http.client
import json
import logging
import os
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlsplit

from .events import LATE_NEWS, Event, Events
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


def deliver(url: str, event: Event) -> None:
    headers = {"Content-Type": "application/json"}
    if authorization := os.environ.get("MERIDIAN_WEBHOOK_AUTHORIZATION"):
        headers["Authorization"] = authorization
    request, pause_s = urllib.request.Request(url, json.dumps(event).encode(), headers), 0.5
    while True:
        try:
            with urllib.request.build_opener(NoRedirects).open(request, timeout=10):
                return
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code in HOPELESS:
                log.error("%s is given up: %s", event["id"], error)
                return
            log.warning("%s will be sent again in %g s: %s", event["id"], pause_s, error)
        time.sleep(pause_s)
        pause_s = min(2 * pause_s, PAUSE_MAX_S)


def save(state: Path, start: datetime) -> None:
    draft = state.with_name(state.name + ".new")
    with draft.open("w") as file:
        print(start.isoformat(), file=file, flush=True)
        os.fsync(file)
    draft.replace(state)


def forward(events: Events, url: str, least_severity: str, state: Path) -> None:
    """`state` has the time from which it must look again after a restart."""
    start = datetime.fromisoformat(state.read_text().strip()) if state.exists() else datetime.now(UTC)
    save(state, start)
    while True:
        try:
            for event in events.follow(start):
                if SEVERITIES.index(event["severity"]) >= SEVERITIES.index(least_severity):
                    deliver(url, event)
                start = max(start, datetime.fromisoformat(event["raised"]) - LATE_NEWS)
                save(state, start)
        except Incomplete as error:
            log.warning("no gateway answers: %s", error)
            time.sleep(2)


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m meridian.webhook", description=__doc__)
    parser.add_argument("site", help="a site, or a user's bundle")
    parser.add_argument("url")
    parser.add_argument("--severity", choices=SEVERITIES, default="warning", help="the least that is sent")
    parser.add_argument("--state", type=Path, required=True, help="a file in which it keeps its place")
    options = parser.parse_args()
    if urlsplit(options.url).scheme not in ("http", "https"):
        parser.error("the URL must begin with http:// or https://")
    logging.basicConfig(format="%(asctime)s %(message)s")
    try:
        forward(Events(Site.load(options.site)), options.url, options.severity, options.state)
    except (OSError, ValueError, Refused) as error:
        parser.exit(1, f"{error}\n")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
