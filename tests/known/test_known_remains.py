"""What is left of losses and wrong answers that are fixed in their commoner forms."""

import time

from asking import running
from harness import wait_for
from lab import let_pass, promise, soon


def test_a_removed_concentrators_waiting_frames_reach_the_archive_unaided(lab):
    site = running(lab, paths=1)
    wait_for(lambda: not any(site.report(f"concentrator-{n}")["stations"] for n in (2, 3)),
             "the first alone to read the device")
    site.kill(*site.role("store"))
    span = let_pass(1)
    wait_for(lambda: list(site.data_folder("concentrator-1").glob("waiting-*")), "frames on its disk")
    time.sleep(2)
    site.kill("concentrator-1")
    site.start(*site.role("store"))
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    site.run("roster remove", "concentrator-1", check=False)
    site.launch("concentrator-1")
    promise(soon(lambda: not site.lacking(1, *span), 8), "its waiting frames never reach the archive")
