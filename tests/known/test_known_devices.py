"""Open bugs in reading devices, and in passing their frames on."""

import time

from harness import wait_for
from lab import USUAL_TIMES, estimates, firsts, following, lacks_a_station, promise
from devices.test_readers import edit_station
from timed.test_faults import promise_no_filler_at_new_keys


def promise_no_gap_at_new_certificates(site, holder):
    """One gap may fall between two timestamps, so it tries several."""
    for _ in range(6):
        wait_for(lambda: not any(map(lacks_a_station, estimates(following(site.feed, 2)))), "a calm", 15)
        start = time.time()
        site.run("credential renew", holder)
        site.run("credential retire", holder)
        time.sleep(1)
        lacking = sum(map(lacks_a_station, estimates(firsts(site.feed.records()), start)))
        promise(not lacking, f"{lacking} estimates lack stations")


def test_stations_with_one_path_miss_no_estimate_at_a_plain_readers_new_certificate(lab):
    site = lab.wired(paths=1, rate=60, **USUAL_TIMES).begin()
    # On loopback, its links often come back within the estimators' wait.
    lab.delay_calls("connect", 0.3, [site.running["concentrator-1"]], "-o/dev/null")
    promise_no_gap_at_new_certificates(site, "concentrator-1")


def test_a_station_with_one_concentrator_misses_no_estimate_at_its_new_certificate(lab):
    site = lab.wired(by_agent=[1], rate=60, **USUAL_TIMES)
    edit_station(1, lambda row: {"paths": 1, "concentrators": "concentrator-1"})(site.folder)
    site.begin()
    lab.delay_calls("connect", 0.3, [site.agents[1]], "-o/dev/null")
    promise_no_gap_at_new_certificates(site, "station-1")


def test_forward_on_a_very_slow_link_sends_no_filler_at_a_new_key(lab):
    promise_no_filler_at_new_keys(lab, 6)
