"""Clients and nodes on a machine whose clock is wrong."""

import os
import subprocess
import sys
import time
from contextlib import suppress

import pytest
from circuit import chain
from harness import BINARY, ROOT, Watch, wait_for
from http_client import Api
from lab import USUAL_TIMES, estimates, firsts, let_pass, promise, rows_of, soon, time_of

PYTHON_WATCH = """
import json, sys, meridian
for one in meridian.Subscription(meridian.Site.load(sys.argv[1]), meridian.Filter(buses=[1])):
    kind = "estimate" if isinstance(one, meridian.Estimate) else "skipped"
    print(json.dumps({"type": kind, "time": one.time.isoformat()}), flush=True)
"""


@pytest.mark.parametrize("ahead_s", [300, -3600])
def test_a_subscriber_that_boots_with_a_wrong_clock_and_no_gateway_joins_the_present(lab, ahead_s):
    site = lab.wired().begin()
    site.give_clocks("user")(ahead_s)
    environment = os.environ | site.environments["user"] | {"PYTHONPATH": str(ROOT / "python")}
    site.kill(*site.role("gateway"))
    watches = []
    for words in [BINARY, "watch", "--json"], [sys.executable, "-B", "-c", PYTHON_WATCH]:
        output = site.logs / f"client-{len(watches)}.jsonl"
        with output.open("w") as file:
            process = lab.enter_context(subprocess.Popen([*words, site.folder], env=environment, stdout=file))
        lab.callback(process.kill)
        watches.append(Watch(process, output))
    wait_for(lambda: all(watch.records() for watch in watches), "their first skips")
    site.start(*site.role("gateway"))
    started = time.time()
    for watch in watches:
        promise(soon(lambda: any(one["type"] == "estimate" for one in watch.records()), 30), "it is silent")
        promise(not any(ahead_s + 200 < time_of(one) - started < -100 for one in watch.records()),
                "it went through every timestamp since its clock's time")


def test_a_gateway_that_boots_years_behind_serves_http_once_its_clock_is_put_right(lab):
    site = lab.wired()
    set_ahead = site.give_clocks("gateway-1")
    site.begin().kill("gateway-1")
    set_ahead(-10 * 365 * 86400)
    site.launch("gateway-1")
    time.sleep(5)  # It begins its own feed after 2 s.
    set_ahead(0)

    def counts_estimates():
        with suppress(OSError):
            return Api(site).get("timeliness")["estimates"] > 0

    promise(soon(counts_estimates, 30), "its HTTP port is dead")


def test_a_key_ends_by_the_clusters_clock_and_not_the_operators(lab):
    site = lab.wired(chain(3, signed=(1,))).begin()
    span = let_pass(1)

    def judgements(span):
        rows = rows_of(site.query("export", *span, "--stations", 1, "--format", "frames"))
        return {row["judgement"] for row in rows}

    wait_for(lambda: judgements(span) == {"verified"}, "saved frames")
    site.run("key rotate", 1)
    site.give_clocks("user")(-120)
    words = BINARY, "key", "retire", site.folder, "1", "--from", "now"
    subprocess.run(words, env=os.environ | site.environments["user"], check=True)
    promise(judgements(span) == {"verified"}, f"frames from before the command are {judgements(span)}")


def test_a_site_that_starts_with_its_clocks_ahead_and_no_stations_publishes_no_estimate_of_the_future(lab):
    site = lab.simulated(**USUAL_TIMES)
    set_ahead = site.give_clocks(*site.nodes)
    set_ahead(60)
    site.launch(*site.nodes)
    site.wait_ready()
    assert "estimates begin when a station sends" in site.run("status").stdout
    feed = site.watch()
    time.sleep(6)
    promise(not estimates(feed.records()), "it has estimates, though nothing shows that its time is right")
    set_ahead(0)
    site.simulate()
    promise(soon(lambda: len(estimates(feed.records())) > site.rate, 25), "no estimates begin by themselves")
    times = list(map(time_of, estimates(firsts(feed.records()))))
    assert times == sorted(times) and times[-1] < time.time()


def test_a_subscriber_with_a_slow_clock_and_one_gateway_gets_skips_in_an_outage(lab):
    site = lab.wired().begin()
    site.kill(*site.role("gateway")[1:])
    site.give_clocks("user")(-60)
    output = site.logs / "slow.jsonl"
    with output.open("w") as file:
        words = BINARY, "watch", site.folder, "--json"
        process = subprocess.Popen(words, env=os.environ | site.environments["user"], stdout=file)
    lab.callback(process.kill)
    watch = Watch(process, output)
    watch.next()
    site.kill(*site.role("estimator")[:3])
    promise(soon(lambda: watch.records()[-1]["type"] == "skipped", 5), "it is silent")
