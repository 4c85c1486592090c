"""A subscriber whose link is too narrow for its feed."""

import json
import subprocess
import time
from pathlib import Path

from circuit import chain
from harness import BINARY
from lab import USUAL_TIMES, estimates, promise, shell


def test_a_subscriber_on_half_the_link_that_it_needs_gets_a_quarter_of_the_estimates(lab):
    lab.needs("tc")
    site = lab.wired(chain(400), **USUAL_TIMES).begin()
    site.feed.process.kill()
    site.kill("gateway-2")
    shell("ip link set lo mtu 1500 gso_max_segs 1")
    shell("tc qdisc add dev lo root handle 1: htb")
    shell("tc class add dev lo parent 1: classid 1:10 htb rate 1gbit")
    watch = site.watch()
    watch.next()
    lab.firewall(f"tcp sport {site.nodes['gateway-1']['link_port']} meta priority set 1:10 ;")
    time.sleep(3)
    sent = subprocess.check_output("tc -s class show dev lo".split(), text=True).split("Sent ")[1].split()[0]
    shell(f"tc class change dev lo parent 1: classid 1:10 htb rate {int(sent) // 3 // 2}bps")
    start = time.time() + 3
    time.sleep(13)
    count = len(estimates(watch.records(), start, start + 8))
    promise(count >= 8 * site.rate / 4, f"it gets {count} of {8 * site.rate}")


def test_a_slow_reader_on_a_wide_link_is_not_told_that_its_link_is_narrow(lab):
    site = lab.wired(chain(400), **USUAL_TIMES).begin()
    site.kill("gateway-2")
    shell("ip link set lo mtu 1500")
    Path("/proc/sys/net/ipv4/tcp_rmem").write_text("4096 8192 8192")
    reasons = set()
    with subprocess.Popen([BINARY, "watch", site.folder, "--json"], stdout=subprocess.PIPE) as watch:
        end = time.time() + 15
        while time.time() < end:
            record = json.loads(watch.stdout.readline())
            reasons.add(record.get("reason"))
            time.sleep(2 / site.rate if record["type"] == "estimate" else 0)
        watch.kill()
    promise("the subscriber read too slowly" in reasons, f"the reasons are {reasons}")
    promise("the subscriber's link is too narrow" not in reasons, f"the reasons are {reasons}")
