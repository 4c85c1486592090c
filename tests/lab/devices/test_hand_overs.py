"""Devices that pass from one reader to the next, and agents that start from a bundle."""

import signal
import subprocess
import time

from harness import BINARY, wait_for
from lab import let_pass, next_second, soon
from devices.test_devices import promise_archived
from devices.test_readers import remarks


def test_the_last_drained_reader_keeps_a_device_until_its_successor_has_a_frame(lab):
    site = lab.wired().begin()
    meter = site.meters[1]
    usual, meter.clients_max = meter.clients_max, 0
    start = next_second()
    for name in "concentrator-1", "concentrator-2":
        site.run("drain", name)
    end = let_pass(4)[1]
    meter.clients_max = usual
    wait_for(lambda: not any(site.says("stations", f"concentrator-{n}") for n in (1, 2)), "the hand-over")
    promise_archived(site, 1, start, end, patience_s=20)


def test_a_new_agent_with_a_bundle_takes_no_pmu_that_its_address_does_not_name(lab):
    site = lab.wired(by_agent=[1])
    site.agents[1].kill()
    meter, log = site.meters[1], lab.folder / "bundled-agent.log"
    meter.pmu_ids[1] = 5
    site.run("bundle", "--stations", 1)
    with log.open("w") as output:
        bundle = site.folder / "bundles/agents/station-1"
        agent = subprocess.Popen([BINARY, "agent", bundle, "1", meter.address],
                                 stdout=output, stderr=output)
    lab.callback(agent.wait)
    lab.callback(agent.kill)
    wait_for(lambda: "put pmu=5" in log.read_text(), "the agent to read the device")
    assert "its stream has 0 PMUs with the id 1" in log.read_text()


def test_an_agents_slow_reload_is_not_held_against_its_devices_clock(lab):
    site = lab.wired(by_agent=[1]).begin()
    agent = site.agents[1]
    lab.delay_calls("execve,execveat", 3, [agent], "-o/dev/null")
    start = next_second()
    agent.send_signal(signal.SIGUSR2)
    let_pass(3)
    promise_archived(site, 1, start + 1, start + 2, patience_s=20)
    late = site.meters[1].sent_late & {*range((start + 1) * site.rate, (start + 2) * site.rate)}
    assert late or "late" not in remarks(site, 1, (start + 1, start + 2))


def test_an_agents_slow_reload_clears_no_wrong_clock(lab):
    site = lab.wired(by_agent=[1]).begin()
    site.meters[1].behind = -4
    let_pass(4)
    lab.delay_calls("execve,execveat", 3, [site.agents[1]], "-o/dev/null")
    start = next_second()
    site.agents[1].send_signal(signal.SIGUSR2)
    let_pass(3)
    promise_archived(site, 1, start + 1, start + 2, patience_s=20)
    assert not {"", "late"} & set(remarks(site, 1, (start + 1, start + 2)))


def test_held_frames_are_archived_though_a_stand_in_keeps_their_device(lab):
    site = lab.wired(apart=[1], paths=1).begin()
    meter = site.meters[1]
    meter.clients_max, meter.describes = 1, lambda streaming: False
    time.sleep(0.5)
    meter.statuses[1] = 0x400
    span = let_pass(2)
    site.running["concentrator-1"].terminate()
    site.running["concentrator-1"].wait()
    meter.statuses[1], meter.describes = 0, lambda streaming: True
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "a stand-in")
    site.start("concentrator-1")
    # Their first copies are there at once, as guesses.
    soon(lambda: not site.lacking(1, *span) and "unknown configuration" not in remarks(site, 1, span), 20)
    promise_archived(site, 1, *span, patience_s=0)
    assert "unknown configuration" not in remarks(site, 1, span)


def test_a_drained_reader_awaits_no_successor_for_a_pmu_that_its_stream_lacks(lab):
    site = lab.wired().begin()
    site.meters[1].stations = [1, 2]
    wait_for(lambda: site.report("concentrator-1")["stations"] == 2, "the PMU to be gone")
    site.run("drain", "concentrator-1")
    wait_for(lambda: not site.says("stations", "concentrator-1"), "it to let go", 25)
