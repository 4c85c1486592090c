"""What an HTTP stream says of the time of its records."""

import json
import time
from contextlib import suppress
from pathlib import Path

from harness import wait_for
from http_client import Api
from lab import estimates, firsts, promise, soon, time_of

SOCKET_BYTES = 32_768


def test_an_estimate_that_waited_in_a_gateways_queue_is_marked_overdue(lab):
    lab.needs()
    for buffers in "tcp_rmem", "tcp_wmem":  # Of the lab's own network namespace.
        Path("/proc/sys/net/ipv4", buffers).write_text(f"4096 {SOCKET_BYTES} {SOCKET_BYTES}")
    with Api(lab.simulated().begin()).open("live", flows="true") as stream:
        time.sleep(8)
        resumed = time.time()
        stream.read(8 * SOCKET_BYTES)  # Far more than had left the gateway by then.
        stream.readline()
        records = [json.loads(stream.readline()) for _ in range(20)]
    waits_s = [resumed - time_of(one) for one in records
               if one["type"] == "estimate" and not one.get("late") and not one.get("overdue")]
    promise((longest_s := max(waits_s, default=0)) < 2, f"one with no mark waited {longest_s:.1f} s there")


def test_an_http_stream_marks_its_skips_until_a_station_has_borne_out_the_time(lab):
    site = lab.wired()
    site.meters[1].silent = True
    site.give_clocks(*site.nodes)(600)
    site.start(*site.nodes)
    api = Api(site)
    records = site.stream(wait_for(lambda: (got := api.open("live")).status == 200 and got, "a stream"))

    def is_unmarked_future(one):
        return time_of(one) > time.time() + 60 and not one.get("time_unproven")

    promise(not soon(lambda: any(map(is_unmarked_future, firsts(records))), 30),
            "it skips timestamps that are ten minutes ahead, and doesn't say that they may be")
    assert firsts(records)


def test_an_http_stream_does_not_mark_the_skips_of_a_proven_time(lab):
    site = lab.wired().begin()
    records = site.stream(Api(site).open("live"))
    wait_for(lambda: estimates(records), "an estimate")
    site.kill(*site.role("estimator"))
    skips = wait_for(lambda: [one for one in records if one["type"] == "skipped"], "a skip")
    assert not any("time_unproven" in one for one in skips)


def open_stream(site, api):
    def dial():
        with suppress(OSError):
            return (got := api.open("live")).status == 200 and got

    return site.stream(wait_for(dial, "a stream"))


def test_an_http_stream_marks_its_own_skips_while_its_gateway_serves_nobody(lab):
    site = lab.wired()
    set_ahead = site.give_clocks(*site.nodes)
    site.begin()
    api = Api(site)
    site.kill(*site.nodes)
    set_ahead(7200)
    site.launch(*site.nodes)
    records = open_stream(site, api)
    future = wait_for(lambda: [one for one in firsts(records) if time_of(one) > time.time() + 60], "a skip")
    promise(all(one.get("time_unproven") for one in future), "it skips future timestamps with no mark")


def test_an_http_stream_repeats_nothing_as_its_gateway_learns_that_its_clock_is_behind(lab):
    site = lab.wired(rate=20, wait_ms=80, deadline_ms=250)
    set_ahead = site.give_clocks("gateway-1")
    site.begin()
    api = Api(site)
    site.kill("gateway-1")
    site.cut(["gateway-1"], [name for name in site.nodes if name != "gateway-1"])
    set_ahead(-30)
    site.launch("gateway-1")
    records = open_stream(site, api)
    wait_for(lambda: firsts(records), "a skip")
    lab.heal()
    wait_for(lambda: len(estimates(firsts(records))) > 60, "estimates")
    times = [time_of(one) for one in firsts(records)]
    promise(times == sorted(set(times)), "it repeats timestamps, or goes back")
