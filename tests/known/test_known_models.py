"""Open bugs that a change of the model brings out."""

import os
import subprocess
import time

from circuit import chain, iso
from harness import BINARY, end, wait_for
from lab import edit_rows, let_pass, promise, rows_of, soon


def schedule(site, edit):
    """Has a model with that edit of station 1 take effect in half an hour."""
    site.stage("later", lambda model: edit_rows(
        model / "stations.csv", lambda row: edit if row["station"] == "1" else {}))
    site.run("model activate", "later", "--at", iso(time.time() + 1800))


def test_a_concentrator_that_boots_with_its_clock_ahead_uses_no_future_model(lab):
    site = lab.wired(apart=[1]).begin()
    schedule(site, {"address": ""})
    time.sleep(1)
    site.kill(*site.role("concentrator", "estimator"))
    site.give_clocks("concentrator-1")(3600)
    before = site.meters[1].connections, site.meters[2].connections
    site.start("concentrator-1")
    wait_for(lambda: site.meters[2].connections > before[1], "the other device to be dialled")
    promise(soon(lambda: site.meters[1].connections > before[0], 3),
            "it doesn't read a device that retires in half an hour")


def test_an_agent_that_boots_with_its_clock_ahead_uses_no_future_model(lab):
    site = lab.wired(chain(3, signed=(1,))).begin()
    schedule(site, {"signed": "no"})
    end(site.agents[1])
    site.give_clocks("agent")(3600)
    lab.callback(subprocess.Popen([BINARY, "agent", site.folder, "1", site.meters[1].address],
                                  env=os.environ | site.environments["agent"]).kill)
    options = "--stations", 1, "--format", "frames"
    rows = wait_for(lambda: rows_of(site.query("export", *let_pass(1), *options)), "its frames")
    judgements = {row["judgement"] for row in rows}
    promise(judgements == {"verified"}, f"it must sign for half an hour yet, and frames are {judgements}")
