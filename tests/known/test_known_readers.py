"""Open bugs in who reads a device, and for how long."""

import os
import subprocess
import time

from harness import BINARY, end, wait_for
from lab import let_pass, next_second, promise, soon
from test_fixed_devices import promise_archived, schedule


def test_a_device_that_has_hung_up_in_quick_succession_keeps_both_paths(lab):
    site = lab.wired(rate=60).begin()
    for _ in range(10):
        site.meters[1].hangs_up = True
        time.sleep(0.4)
    wait_for(lambda: not site.lacking(1, *let_pass(2)), "the device to be read again")
    start = next_second()
    site.kill("concentrator-1")
    time.sleep(3)
    promise_archived(site, 1, start, start + 2, patience_s=2)


def test_an_agent_that_boots_with_its_clock_ahead_runs_until_its_station_becomes_plain(lab):
    site = lab.wired(by_agent=[1]).begin()
    schedule(site, {"address": site.meters[1].address})
    end(site.agents[1])
    site.give_clocks("agent")(3600)
    agent = subprocess.Popen([BINARY, "agent", site.folder, "1", site.meters[1].address],
                             env=os.environ | site.environments["agent"])
    lab.callback(agent.kill)
    promise(not soon(lambda: agent.poll() is not None, 3), "it exits half an hour early")
