"""Open bugs in reading devices, and in passing their frames on."""

import time

from circuit import chain
from harness import wait_for
from lab import USUAL_TIMES, estimates, firsts, following, lacks_a_station, let_pass
from lab import next_second, promise
from test_fixed_devices import promise_archived
from test_fixed_readers import edit_station
from test_fixed_timed_faults import promise_no_filler_at_new_keys


def test_an_agent_that_restarts_loses_no_frame(lab):
    site = lab.wired(by_agent=[1]).begin()
    start = next_second()
    site.agents[1].kill()
    time.sleep(1)
    site.spawn("agent", 1, site.meters[1].address)
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the agent to be back")
    promise_archived(site, 1, start, start + 2, patience_s=0)


def test_stations_with_one_path_miss_no_estimate_at_a_plain_readers_new_certificate(lab):
    site = lab.wired(paths=1, rate=60, **USUAL_TIMES).begin()
    site.run("credential renew", "concentrator-1")
    wait_for(lambda: not any(map(lacks_a_station, estimates(following(site.feed, 2)))), "a calm", 15)
    start = time.time()
    site.run("credential retire", "concentrator-1")
    time.sleep(1)
    lacking = sum(map(lacks_a_station, estimates(firsts(site.feed.records()), start)))
    promise(not lacking, f"{lacking} estimates lack stations")


def test_a_station_with_one_concentrator_misses_no_estimate_at_its_new_certificate(lab):
    site = lab.wired(by_agent=[1], rate=60, **USUAL_TIMES)
    edit_station(1, lambda row: {"paths": 1, "concentrators": "concentrator-1"})(site.folder)
    site.begin()
    lab.delay_calls("connect", 0.3, [site.agents[1]], "-o/dev/null")
    wait_for(lambda: not any(map(lacks_a_station, estimates(following(site.feed, 2)))), "a calm", 15)
    start = time.time()
    site.run("credential renew", "station-1")
    site.run("credential retire", "station-1")
    time.sleep(1)
    lacking = sum(map(lacks_a_station, estimates(firsts(site.feed.records()), start)))
    promise(not lacking, f"{lacking} estimates lack it")


def test_a_fresh_reader_takes_no_pdcs_last_pmu_for_the_station_with_its_stream_id(lab):
    site = lab.wired(chain(4), apart=[1], streams={1: 1})
    site.meters[1].stations = [4]  # All that is left in that stream.
    site.launch(*site.nodes)
    site.wait_ready()
    wait_for(lambda: not site.lacking(2, *let_pass(1)), "frames")
    start, end = let_pass(2)
    kept = (end - start) * site.rate - site.lacking(1, start, end)
    promise(not kept, f"{kept} of another PMU's frames are archived as station 1's")


def test_forward_on_a_very_slow_link_sends_no_filler_at_a_new_key(lab):
    promise_no_filler_at_new_keys(lab, 6)
