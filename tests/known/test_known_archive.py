"""Open bugs of the stores, and of what is read from them."""

import os
import struct
import time

from circuit import iso
from harness import wait_for
from lab import estimates, following, let_pass, promise, rows_of, soon, time_of

WINDOW = 512  # Slots.
RATE = 120  # So that a window lasts about 4 s.


def start_archive(site):
    """Only the nodes that save frames."""
    stores = site.role("store")
    site.launch(*stores, *site.role("concentrator"))
    wait_for(lambda: site.says("caught_up", *stores), "the stores")
    return stores


def blocks(site, window, station):
    """For each store that has sealed it: the files that hold a station's block."""
    found = {}
    for store in site.role("store"):
        for file in site.data_folder(store).glob(f"*{window}-*.segment"):
            data = file.read_bytes()
            index = data[-44 - struct.unpack_from("<I", data, len(data) - 20)[0]:-44]
            if (station,) in struct.iter_unpack("<I36x", index[4:]):
                found.setdefault(store, []).append(file)
    return found


def sealed_window(site, station=1):
    """Waits for the next window to be sealed. Returns its number, and two whole seconds in it."""
    window = int(time.time() * RATE) // WINDOW + 1
    wait_for(lambda: len(blocks(site, window + 1, station)) >= 3, "the window to be sealed and settled")
    start = window * WINDOW // RATE + 1
    return window, (start, start + 2)


def site_that_minds_permissions(lab):
    site = lab.wired(apart=[1])
    if os.geteuid() == 0:
        site.wrapper = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    start_archive(site)
    return site


def test_frames_that_went_with_three_disks_are_known_to_be_lost(lab):
    site = lab.wired(rate=RATE)
    start_archive(site)
    window, span = sealed_window(site)
    wait_for(lambda: len(blocks(site, window, 1)) == 3, "surplus copies to go")
    holders = list(blocks(site, window, 1))
    site.wipe(*holders)
    site.start(*holders)
    done = soon(lambda: site.query("export", *span).returncode == 0, 10)
    promise(not done or not site.lacking(1, *span), "export exits with 0, and lacks a station's saved frames")


def test_published_estimates_outlive_a_restart_while_stores_are_down(lab):
    site = lab.wired().begin()
    stores = site.role("store")
    site.kill(*stores)
    published = estimates(following(site.feed, 2))
    assert published
    for estimator in site.role("estimator"):
        site.running[estimator].terminate()
        site.running[estimator].wait()
        site.start(estimator)
    site.start(*stores)
    site.wait_ready()
    span = time_of(published[0]) - 0.01, time_of(published[-1]) + 0.01

    def lost():
        return {one["digest"] for one in published} - {one["digest"] for one in site.history(*span)}

    promise(soon(lambda: not lost(), 5),
            f"history lacks {len(lost())} of {len(published)} published estimates")


def old_windows(site):
    """Has station 1 send a frame for each of more past windows than a store keeps open. Returns them."""
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the device to be read")
    now = int(time.time() * site.rate) // WINDOW
    windows = range(now - 50, now - 10)
    site.meters[1].extra = [site.meters[1].measure(window * WINDOW) for window in windows]
    wait_for(lambda: all("store-3" in blocks(site, window, 1) for window in windows), "them to be sealed")
    return windows


def test_one_unreadable_segment_keeps_no_other_store_from_catching_up(lab):
    site = site_that_minds_permissions(lab)
    windows = old_windows(site)
    for file in blocks(site, windows[0], 1)["store-3"]:
        file.chmod(0)
    site.query("export", windows[1] * WINDOW / site.rate, time.time())  # So that the store closes that file.
    site.wipe("store-2")
    site.start("store-2")
    promise(soon(lambda: site.says("caught_up", "store-2"), 12), "store-2 hasn't caught up after 12 s")


def test_a_store_starts_though_a_log_file_cannot_be_opened(lab):
    site = site_that_minds_permissions(lab)
    let_pass(1)
    site.kill("store-3")
    max(site.data_folder("store-3").glob("*.log")).chmod(0)
    site.launch("store-3")
    promise(soon(lambda: site.says("caught_up", "store-3"), 12), "store-3 isn't at work after 12 s")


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
