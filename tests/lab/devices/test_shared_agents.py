"""One station's trouble costs an agent's others nothing."""

import shutil
import subprocess
import time

from circuit import chain
from harness import BINARY, wait_for
from lab import let_pass, next_second, promise, soon


class SharedAgent:
    """One agent reads stations 1 and 2 from one stream."""

    def __init__(self, lab):
        self.site, self.spools = lab.wired(addresses={1: "", 2: ""}), lab.folder / "spools"
        self.start()
        self.site.begin()

    def start(self):
        self.process = self.site.spawn("agent", "1,2", self.site.meters[1].address, "--spool", self.spools)

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def serves(self, station):
        return not self.site.lacking(station, *let_pass(1))


def test_a_damaged_spool_label_stops_no_other_station_of_the_agent(lab):
    agent = SharedAgent(lab)
    agent.stop()
    label = agent.spools / "station-2/spool"
    label.write_bytes(bytes(byte ^ (place == 3) for place, byte in enumerate(label.read_bytes())))
    agent.start()
    wait_for(lambda: agent.process.poll() or agent.serves(1), "the agent")
    promise(not agent.process.poll(), "the agent has exited")


def test_an_agent_serves_a_station_that_returns_after_its_restart(lab):
    agent = SharedAgent(lab)
    agent.site.change_model("station remove", 2)
    agent.stop()
    agent.start()
    wait_for(lambda: agent.serves(1), "the other station")
    agent.site.change_model("model rollback")
    promise(soon(lambda: agent.serves(2), 8), "its frames aren't archived")


def test_a_spool_that_is_refused_stops_only_its_station_and_only_until_it_is_mended(lab):
    agent = SharedAgent(lab)
    agent.stop()
    label = agent.spools / "station-1/spool"
    shutil.copy(agent.spools / "station-2/spool", label)
    agent.start()
    promise(soon(lambda: agent.serves(2), 15), "the other station isn't served")
    assert not agent.serves(1)
    label.write_text("damaged")
    promise(soon(lambda: agent.serves(1), 20), "it isn't tried again")


def test_removed_stations_do_not_delay_their_agents_start(lab):
    site = lab.wired(chain(6), addresses=dict.fromkeys(range(1, 6), ""))

    def copy_bundle(*options):
        site.run("bundle", *options)
        shutil.copytree(site.folder / "bundles/agents/station-1", lab.folder / "field", dirs_exist_ok=True)

    def start_agent():
        command = BINARY, "agent", lab.folder / "field", "1,2,3,4,5", site.meters[1].address
        agent = lab.enter_context(subprocess.Popen(command))
        lab.callback(agent.kill)
        return agent

    copy_bundle("--stations", "1,2,3,4,5")
    agent = start_agent()
    site.begin().change_model("station remove", 2, 3, 4, 5)
    copy_bundle()
    agent.terminate()
    agent.wait()
    start = next_second()
    start_agent()
    time.sleep(9)
    promise(soon(lambda: not site.lacking(1, start + 5, start + 8), 10), "the other's frames are lost")
