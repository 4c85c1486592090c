"""Open bugs that mislead one kind of client."""

import json
import subprocess
import time

from asking import await_estimate, promise_estimates_lack, report, running, scada_api
from circuit import LINE, Circuit, chain, iso, tripped
from harness import meridian
from http_client import Api
from lab import built, promise, time_of
from operating.test_restores import add_operator, back_up, lose_and_restore


def has_angle(record):
    return record["angles"][0]["status"] != "unobservable"


def test_a_slow_reader_of_json_gets_no_old_estimate_as_if_it_were_on_time(lab):
    with Api(running(lab)).open("live") as stream:
        for _ in range(100):
            record = json.loads(stream.readline())
            if record["type"] == "estimate" and not record.get("late") and not record.get("overdue"):
                promise((age_s := time.time() - time_of(record)) < 2, f"it is {age_s:.1f} s old")
                time.sleep(0.5)


def test_a_program_of_release_0_4_drops_the_changes_that_a_restored_site_lacks(lab):
    old, site = built("released/0.4.0/build/meridian"), running(lab)
    laptop = add_operator(site)
    back_up(site)
    meridian("hold", laptop, "blizzard", "--from", iso(time.time() - 2), "--to", iso(time.time()))
    lose_and_restore(site)
    config = laptop / "meridian.toml"  # As on a site that was upgraded.
    config.write_text(config.read_text().replace("format = 6", "format = 4"))
    done = subprocess.run([old, "audit", laptop], capture_output=True, text=True, timeout=60)
    assert done.returncode == 0, done.stderr
    promise("blizzard" not in done.stdout, "it shows a hold that the site lacks")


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
