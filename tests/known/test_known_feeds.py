"""Open bugs in the order, timeliness and completeness of what subscribers get."""

import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections import Counter

import meridian as client
from circuit import chain
from harness import BINARY, Watch, wait_for
from lab import USUAL_TIMES, estimates, firsts, following, promise, soon, time_of
from link import Link

WELCOME, SUBSCRIBE, BUS_LIST, REFUSAL = 0x80, 0x81, 0x84, 0x87


def reasons(records):
    return dict(Counter(one["reason"] for one in records if one["type"] == "skipped"))


def test_estimates_go_on_while_all_disks_stall(lab):
    site = lab.wired().begin()
    start = time.time()
    lab.hang_disks(*map(site.running.get, site.role("estimator", "store")))
    time.sleep(9)
    skips = reasons([one for one in firsts(site.feed.records()) if time_of(one) > start])
    promise(sum(skips.values()) < 10, f"skips: {skips}")


def test_protocol_1_has_corrections_over_several_cells(lab):
    site = lab.wired(chain(40), "--cells", 2).begin()
    with Link(site, "gateway-1", "viewer") as link:
        link.receive(WELCOME)
        link.send(SUBSCRIBE, struct.pack("<?III??q", True, 0, 0, 1, False, True, 0))
        answer = link.receive(REFUSAL, BUS_LIST)
    promise(answer.startswith(struct.pack("<I", 40)) and len(answer) == 4 + 4 * 40, answer[4:].decode())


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


def test_a_stale_gateway_ends_no_client_while_another_is_slow_to_answer(lab):
    site = lab.wired(chain(3)).begin()
    older = shutil.copytree(site.folder, site.logs / "older", ignore=shutil.ignore_patterns("data"))
    site.feed.process.kill()
    site.cut(["gateway-2"], site.nodes.keys() - {"gateway-2"})
    site.feed = site.watch("--gateway", "gateway-1")
    site.stage("longer", lambda model: (model / "grid.m").write_text(chain(4).case()))
    site.change_model("model activate", "longer")
    slow = site.running["gateway-1"]
    slow.send_signal(signal.SIGSTOP)
    threading.Timer(1.5, slow.send_signal, [signal.SIGCONT]).start()
    try:
        with client.Subscription(client.Site.load(older), client.Filter(buses=[4])) as feed:
            wait_for(lambda: isinstance(next(feed), client.Estimate), "an estimate")
    except client.Refused as refusal:
        promise(False, str(refusal))


def test_a_majority_that_is_cut_off_with_few_concentrators_publishes_no_thin_estimates(lab):
    site = lab.wired(chain(9), pushing=range(4, 10), **USUAL_TIMES).begin()
    site.cut(site.role("estimator")[:3], [*site.role("estimator")[3:], "concentrator-1", "concentrator-2"])
    time.sleep(2)
    records = estimates(firsts(following(site.feed, 3)))
    thin = sum(one["counts"]["unobservable"] > 3 for one in records)
    promise(thin < 5, f"{thin} of {len(records)} estimates lack most stations, which the other two hear")
