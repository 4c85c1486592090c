"""Open bugs in what changes cost."""

import resource
from pathlib import Path

from harness import wait_for
from lab import edit_rows, promise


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
