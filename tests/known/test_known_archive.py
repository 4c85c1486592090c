"""Open bugs of the stores, and of what is read from them."""

import time

from circuit import iso
from harness import wait_for
from lab import let_pass, promise, rows_of, soon
from shelves import RATE, WINDOW, blocks, start_archive


def test_a_store_that_stands_still_as_it_deletes_respects_a_hold(lab):
    lab.needs("strace")
    site = lab.wired(rate=RATE, retention_s=5)
    start_archive(site)
    site.launch(*site.role("estimator"))
    window = int(time.time() * RATE) // WINDOW + 1
    store, [file, *_] = wait_for(lambda: blocks(site, window, 1), "the window to be sealed").popitem()
    trace = lab.folder / "trace"
    lab.delay_calls("unlink,unlinkat", 8, [site.running[store]], f"-o{trace}", f"-P{file}")
    wait_for(lambda: file.name in trace.read_text(), "its deletion to begin", 30)
    start = window * WINDOW / RATE
    site.run("hold", "late", "--from", iso(start + 1), "--to", iso(start + 2))
    assert file.exists()
    promise(not soon(lambda: "= 0" in trace.read_text(), 8), "it deleted a window after its hold was Saved")


def test_an_unverified_trend_shows_no_forgery(lab):
    site = lab.simulated("--signed-share", 1).begin()
    (site.logs / "forge.toml").write_text(
        '[[event]]\nwhat = "bad-signatures"\nstations = [1]\ngenuine_follows = false\n')
    site.run("disturb", site.logs / "forge.toml")
    site.feed.next(lambda one: any("signature" in entry["reason"] for entry in one["measurements"]))
    query = "trend", *let_pass(1), "--stations", 1, "--points", 1
    assert not any(row["mean"] for row in rows_of(site.query(*query)))
    promise(not any(row["mean"] for row in rows_of(site.query(*query, "--unverified"))),
            "every frame of the span is forged, and it gives a mean")


def test_a_site_that_has_filled_up_takes_another_store(lab):
    site = lab.simulated(rate=RATE, disk_cap_mb=5)
    stores = start_archive(site)
    site.start(*site.role("estimator"))
    site.simulate()
    wait_for(lambda: sum(not site.says("accepting", store) for store in stores) >= 3, "them to fill")
    time.sleep(8)
    adding = site.spawn("roster add", "store")
    promise(soon(lambda: adding.poll() == 0, 10), "`roster add` waits for copies that have no room")
