"""Open bugs that mislead one kind of client."""

import json
import time

from asking import await_estimate, promise_estimates_lack, report, running, scada_api
from circuit import LINE, Circuit, chain, tripped
from http_client import Api
from lab import promise, time_of


def has_angle(record):
    return record["angles"][0]["status"] != "unobservable"


def test_a_slow_reader_of_json_gets_no_old_estimate_as_if_it_were_on_time(lab):
    with Api(running(lab)).open("live") as stream:
        for _ in range(100):
            record = json.loads(stream.readline())
            if record["type"] == "estimate" and not record.get("late") and not record.get("overdue"):
                promise((age_s := time.time() - time_of(record)) < 2, f"it is {age_s:.1f} s old")
                time.sleep(0.5)


def test_a_filtered_stream_has_an_angle_whose_path_has_moved_into_another_cell(lab):
    row = chain(60)
    ring = Circuit(row.lines | {(1, 60): LINE / 3}, row.loads, {1: 1.03})
    site = running(lab, ring, "--cells", 3)
    site.become(tripped(ring, (30, 31)))
    report(scada_api(site), {"bus": 30, "to_bus": 31, "closed": False})
    await_estimate(site, lambda one: "switching" in str(one) and has_angle(one), angles="30,31")
    promise_estimates_lack(
        site, lambda one: all("vm" in bus for bus in one["buses"]) and not has_angle(one) and "no angle",
        buses="30,31", angles="30,31")
