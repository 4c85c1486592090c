#!/usr/bin/env python3
"""Asks a trial site's gateways for what a roomful of consoles would, to be run beside the age benchmark.

Each console loads the page and the model, takes two whole pictures a second with flows, and asks for
incidents and timeliness every second. One in eleven also asks for the nodes' health. It stops by itself.

Real consoles have machines of their own. So that this costs the site's machine little, it runs at the lowest
priority, and only those few consoles read their pictures: for the rest, the kernel throws the bytes away.
"""

import argparse
import http.client
import json
import math
import os
import socket
import statistics
import struct
import threading
import time
import tomllib
from pathlib import Path

PICTURES_PER_SECOND = 2
DELIVERY = 0x85
START_SPAN_S = 3
DISCARDED = bytearray(1 << 20)  # Never written to.


class Console:
    def __init__(self, host: str, port: int, rate: int, attentive: bool, end_s: float) -> None:
        self.ages_ms: list[float] = []
        self.pictures_due = attentive * int(PICTURES_PER_SECOND * (end_s - time.time()))
        self.bytes = 0
        self.failures = 0
        self._address = host, port
        self._rate = rate
        self._attentive = attentive
        self._end_s = end_s

    def _get(self, connection: http.client.HTTPConnection, path: str) -> http.client.HTTPResponse:
        connection.request("GET", path)
        response = connection.getresponse()
        if response.status != 200:
            raise http.client.HTTPException(f"{path}: {response.status}")
        return response

    def follow(self, connection: http.client.HTTPConnection) -> None:
        for path in ("/", "/console.js", "/console.css", "/api/v1/session", "/api/v1/model"):
            self.bytes += len(self._get(connection, path).read())
        every = math.ceil(self._rate / PICTURES_PER_SECOND)
        stream = self._get(connection, f"/api/v1/live?format=binary&flows=true&every={every}")
        while time.time() < self._end_s and not self._attentive:
            if (count := connection.sock.recv_into(DISCARDED, len(DISCARDED), socket.MSG_TRUNC)) == 0:
                raise ConnectionResetError
            self.bytes += count
        while time.time() < self._end_s:
            message = stream.read(int.from_bytes(stream.read(4), "little"))
            self.bytes += len(message)
            if message[0] == DELIVERY:
                self.ages_ms.append(
                    1e3 * (time.time() - struct.unpack_from("<q", message, 2)[0] / self._rate)
                )

    def poll(self, connection: http.client.HTTPConnection) -> None:
        while time.time() < self._end_s:
            health = ["status"] if self._attentive and int(time.time()) % 3 == 0 else []
            for name in ("timeliness", "incidents", *health):
                self._get(connection, f"/api/v1/{name}").read()
            time.sleep(1)

    def run(self, polling: bool) -> None:
        while time.time() < self._end_s:
            try:
                (self.poll if polling else self.follow)(http.client.HTTPConnection(*self._address, timeout=5))
            except (OSError, IndexError, http.client.HTTPException):
                self.failures += 1
                time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    parser.add_argument("--consoles", type=int, default=150)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--one-gateway", action="store_true", help="as when all open the same address")
    options = parser.parse_args()
    site = tomllib.loads((options.site / "meridian.toml").read_text())
    if not site.get("trial"):
        parser.error("this is for trial sites")
    gateways = [node for node in site["node"] if node["role"] == "gateway"][
        : 1 if options.one_gateway else None
    ]
    os.setpriority(os.PRIO_PROCESS, 0, 19)
    end_s = time.time() + options.seconds
    consoles, threads = [], []
    for number in range(options.consoles):
        node = gateways[number % len(gateways)]
        consoles.append(
            Console(node["host"], node["http_port"], site["settings"]["rate"], number % 11 == 0, end_s)
        )
        for polling in (False, True):
            threads.append(threading.Thread(target=consoles[-1].run, args=(polling,), daemon=True))
            threads[-1].start()
        time.sleep(START_SPAN_S / options.consoles)
    for thread in threads:
        thread.join()
    ages_ms = [age for console in consoles for age in console.ages_ms]
    percentiles = statistics.quantiles(ages_ms, n=100)
    report = {
        "pictures_read": len(ages_ms),
        # If far more were due, this program was starved, and the load was too light.
        "pictures_due": sum(console.pictures_due for console in consoles),
        "picture_age_median_ms": round(percentiles[49], 1),
        "picture_age_p99_ms": round(percentiles[98], 1),
        "megabytes_per_second": round(sum(console.bytes for console in consoles) / options.seconds / 1e6, 1),
        "failures": sum(console.failures for console in consoles),
        "own_cores": round(time.process_time() / options.seconds, 2),
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
