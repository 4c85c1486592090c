"""Open bugs of the operator's procedures."""

import os
import subprocess
import time

from lab import promise


def test_status_gives_up_on_no_running_node_of_a_crowded_machine(lab):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # For this test's thread and its processes.
    site = lab.simulated(rate=60)
    if os.geteuid() == 0:
        site.wrapper = ["setpriv", "--bounding-set=-sys_nice"]
    site.begin()
    for _ in range(60):
        lab.callback(subprocess.Popen(["timeout", "20", "sha1sum", "/dev/zero"]).terminate)
    start = time.time()
    while time.time() < start + 10:
        silent = [node["name"] for node in site.status(tries=1)["nodes"] if not node["up"]]
        promise(not silent, f"it calls {silent} down")
