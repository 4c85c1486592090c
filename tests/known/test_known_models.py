"""Open bugs in what outlasts a change of model, and in what changes cost."""

import resource
import shutil
import time
from pathlib import Path

from harness import wait_for
from lab import edit_rows, is_whole, promise, time_of


def test_two_old_disks_hide_no_saved_change(lab):
    site = lab.wired().begin()

    def machines(*numbers):
        return [f"{role}-{number}" for role in ("store", "estimator") for number in numbers]

    site.kill(*machines(1, 2, 4, 5), *site.role("gateway", "concentrator"))
    for name in machines(1, 2):
        shutil.copytree(site.data_folder(name), site.logs / name)
    older = next(one["model"] for one in site.feed.records() if is_whole(one))
    site.start(*machines(1, 2))
    wait_for(lambda: site.run("switch", 2, 3, "open", check=False).returncode == 0, "the change to be saved")
    site.wipe(*machines(1, 2))
    site.kill(*machines(3))
    for name in machines(1, 2):
        (site.logs / name).rename(site.data_folder(name))
    shutil.rmtree(site.folder / "changes")  # Machines don't share the folder in which the command ran.
    start = time.time() + 3
    site.launch(*site.nodes.keys() - machines(3))
    used = site.feed.next(lambda one: is_whole(one) and time_of(one) > start)["model"]
    promise(used != older, "estimates use the model from before the switch")


def test_a_nodes_memory_does_not_grow_with_models_that_it_never_uses(lab):
    site = lab.simulated("--buses", 1000, "--concentrators", 2, rate=1)
    site.start(*site.role("store", "estimator"), "concentrator-1")
    site.run("model export", site.logs / "next")
    pages = Path(f"/proc/{site.running['concentrator-1'].pid}/statm")

    def sizes_after_staging(numbers):
        for number in numbers:
            edit_rows(site.logs / "next" / "channels.csv", lambda row: {"sigma": 0.001 + number * 1e-5})
            site.run("model stage", site.logs / "next", f"draft-{number}")
        wait_for(lambda: site.report("concentrator-1")["site"]["changes"] > numbers[-1], "the changes")
        return (int(pages.read_text().split()[1]) * resource.getpagesize(),
                sum(file.stat().st_size for file in (site.folder / "changes").iterdir()))

    (memory, stored), (more_memory, more_stored) = map(sizes_after_staging, (range(2), range(2, 10)))
    promise(more_memory - memory < (more_stored - stored) / 2,
            f"{more_stored - stored} bytes of unused models take {more_memory - memory} in a concentrator")
