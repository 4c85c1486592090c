#!/usr/bin/env python3
"""Takes a running site's whole feed with the Python client: PYTHONPATH=python python_feed.py SITE SECONDS"""

import collections
import itertools
import json
import sys
import time

import numpy as np

from meridian import Estimate, Site, Subscription


def main(folder: str, seconds: str) -> None:
    site = Site.load(folder)
    ages_ms, buses = [], 0
    skips: collections.Counter[str] = collections.Counter()
    with Subscription(site) as feed:
        next(feed)
        started_s = time.process_time()
        for record in itertools.islice(feed, int(seconds) * site.frames_per_second):
            if isinstance(record, Estimate):
                ages_ms.append(1e3 * record.age_s())
                buses = len(record.bus)
            else:
                skips[record.reason] += 1
    report = {
        "buses": buses,
        "estimates": len(ages_ms),
        "skips": skips,
        "age_ms_median_p99_worst": np.percentile(ages_ms, [50, 99, 100]).round(1).tolist(),
        "cores": round((time.process_time() - started_s) / int(seconds), 3),
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main(*sys.argv[1:])
