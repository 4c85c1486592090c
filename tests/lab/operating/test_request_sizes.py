"""Requests within the stated limits take a bounded share of a gateway's memory."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from circuit import iso
from harness import wait_for
from http_client import Api, operator_api
from lab import promise


def test_large_trends_take_turns_and_hold_up_no_small_one(lab):
    api = Api(lab.simulated().begin())
    query = {"from": iso(time.time() - 2000), "to": iso(time.time() - 1),
             "buses": ",".join(map(str, range(1, 101)))}
    with api.open("trend", points=20_000, **query) as unread:
        assert unread.status == 200
        assert len(api.get("trend", points=100, **query)["series"]) == 200
        assert api.open("trend", points=20_000, **query).status == 503
    wait_for(lambda: api.open("trend", points=20_000, **query).status == 200, "the first to make room")


def test_scans_that_wait_for_the_stores_are_limited_by_their_bytes(lab):
    site = lab.simulated().begin()
    api = operator_api(site)
    site.kill(*site.role("store"))
    body = json.dumps({"points": []}).encode().ljust(15_000_000)
    with ThreadPoolExecutor(8) as pool:
        posts = [pool.submit(api.open, "topology", body, {"Content-Type": "application/json"})
                 for _ in range(8)]
        assert {post.result().status for post in as_completed(posts)} == {503, 504}


def test_a_trend_within_the_limits_takes_bounded_memory(lab):
    site = lab.simulated().begin()
    span = {"from": iso(time.time() - 2000), "to": iso(time.time())}
    Api(site).open("trend", buses=",".join(map(str, range(1, 101))), points=10_000, **span).read()
    status = Path(f"/proc/{site.running['gateway-1'].pid}/status").read_text()
    peak_mb = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1000
    promise(peak_mb < 300, f"the gateway took {peak_mb} MB")
