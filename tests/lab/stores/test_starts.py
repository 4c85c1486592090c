"""What a store waits for before it has caught up."""

import re

import pytest
from lab import promise, soon
from shelves import RATE, blocks, sealed_window, start_archive


@pytest.mark.parametrize("is_large", [False, True])
def test_a_store_syncs_its_folder_and_if_that_is_small_waits_for_no_other_programs_writes(lab, is_large):
    lab.needs("strace")
    site = lab.wired(rate=RATE)
    start_archive(site)
    window, _ = sealed_window(site)
    store = min(blocks(site, window, 1))
    site.kill(store)
    folder = site.data_folder(store).resolve()
    segments = {str(file) for file in folder.glob("*.segment")}
    for number in range(300 if is_large else 0):
        (folder / f"other-{number}").touch()

    # A sync of the whole file system takes as long as the others' writes do.
    trace = site.logs / "trace"
    slowly = [] if is_large else ["-einject=syncfs:delay_enter=100s"]
    site.wrapper = ["strace", "-Dfqqy", f"-o{trace}", "-etrace=fsync,syncfs", *slowly]
    site.start(store)
    promise(soon(lambda: site.says("caught_up", store), 30), "it waits for the whole file system")
    if is_large:
        assert "syncfs(" in trace.read_text()
    else:
        synced = set(re.findall(r"fsync\(\d+<(.*?)>", trace.read_text()))
        assert segments and {*segments, str(folder), str(folder.parent)} <= synced
