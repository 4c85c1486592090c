"""Open bugs of the stores, and of what is read from them."""

import socket
import struct
import time

from circuit import chain, iso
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
    """For each store that has sealed it: the files and places of a station's block."""
    found = {}
    for store in site.role("store"):
        for file in site.data_folder(store).glob(f"*{window}-*.segment"):
            data = file.read_bytes()
            index = data[-44 - struct.unpack_from("<I", data, len(data) - 20)[0]:-44]
            for stream, _, offset, size, _ in struct.iter_unpack("<I16sQIQ", index[4:]):
                if stream == station:
                    found.setdefault(store, []).append((file, offset + size // 2))
    return found


def sealed_window(site, station=1):
    """Waits for the next window to be sealed. Returns its number, and two whole seconds in it."""
    window = int(time.time() * RATE) // WINDOW + 1
    wait_for(lambda: len(blocks(site, window + 1, station)) >= 3, "the window to be sealed and settled")
    start = window * WINDOW // RATE + 1
    return window, (start, start + 2)


def rot(places):
    for file, offset in places:
        with file.open("r+b") as opened:
            opened.seek(offset)
            opened.write(b"rot")


def make_unopenable(file):
    file.unlink()
    file.symlink_to(file.name)


def promise_whole_or_marked(site, span):
    done = site.query("export", *span, "--stations", 1)
    lacking = (span[1] - span[0]) * site.rate - len({row["time"] for row in rows_of(done)})
    promise(done.returncode or not lacking, f"export exits with 0 and lacks {lacking} saved frames")


def test_a_block_with_no_good_copy_stays_known_as_lost(lab):
    site = lab.wired(rate=RATE)
    start_archive(site)
    window, span = sealed_window(site)
    assert site.lacking(1, *span) == 0
    last, *others = copies = blocks(site, window, 1)
    site.wipe(*others)
    rot(copies[last])
    site.start(*others)
    soon(lambda: site.says("caught_up", *others), 15)
    site.restart(last)
    soon(lambda: site.query("export", *span).returncode == 0, 15)
    promise_whole_or_marked(site, span)


def test_damage_stays_known_after_backfill_and_restarts(lab):
    site = lab.wired(rate=RATE, apart=[1])
    stores = start_archive(site)
    window, span = sealed_window(site)
    site.kill(*stores)
    for places in blocks(site, window, 1).values():
        rot(places)
    site.start(*stores)
    wait_for(lambda: "damage" in site.query("export", *span).stderr, "the damage to be seen", 20)
    before = sum(map(len, blocks(site, window, 1).values()))
    site.meters[1].statuses[1] = 1
    site.meters[1].extra = [site.meters[1].measure(window * WINDOW)]
    soon(lambda: sum(map(len, blocks(site, window, 1).values())) >= before + 3, 25)
    for store in stores:
        site.restart(store)
        soon(lambda: site.says("caught_up", store), 4)
    promise_whole_or_marked(site, span)


def test_a_changed_rate_hides_no_saved_frame(lab):
    site = lab.wired(rate=30)
    stores = start_archive(site)
    span = let_pass(2)
    assert site.lacking(1, *span) == 0
    site.kill(*stores, *site.role("concentrator"))
    site.set("rate", 60)
    site.launch(*stores)
    soon(lambda: site.query("export", *span).returncode == 0, 10)
    promise_whole_or_marked(site, span)


def test_one_store_with_an_old_retention_time_deletes_nothing_for_the_site(lab):
    site = lab.wired(rate=RATE, retention_s=3)
    site.start("store-1")
    site.set("retention_s", 0)
    site.launch(*site.role("store")[1:], *site.role("concentrator"))
    wait_for(lambda: site.says("caught_up", *site.role("store")), "the stores")
    window, span = sealed_window(site)
    soon(lambda: site.query("export", *span).returncode, 20)
    done = site.query("export", *span)
    promise(done.returncode == 0 and len(blocks(site, window, 1)) >= 3,
            f"{len(blocks(site, window, 1))} copies are left, and export says: {done.stderr[-120:]}")


def test_retention_keeps_the_young_frames_of_a_station_whose_clock_is_behind(lab):
    keep_s = 16
    site = lab.wired(chain(15), rate=RATE, apart=[1], retention_s=keep_s)
    site.meters[1].silent = True
    start_archive(site)
    time.sleep(keep_s)  # A new site deletes nothing for that long.
    site.meters[1].clock_error_s, site.meters[1].silent = -15, False
    start, end = let_pass(1)
    wait_for(lambda: site.lacking(1, start - 15, end - 15) == 0, "the frames", 3)
    gone = soon(lambda: site.lacking(1, start - 15, end - 15), keep_s - 5)
    promise(not gone, f"{gone} frames were deleted {time.time() - start:.0f} s after they came, not {keep_s}")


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


def test_an_incomplete_answer_does_not_look_whole_over_http_1_0(lab):
    site = lab.simulated("--stores", 8, rate=60).begin()
    start, end = let_pass(9)
    site.kill(*site.role("store")[:5])
    assert site.query("export", start, end).returncode == 3
    span = f"from={iso(start)}&to={iso(end)}".replace("+00:00", "Z")
    with socket.create_connection(("127.0.0.1", site.nodes["gateway-1"]["http_port"])) as client:
        client.sendall(f"GET /api/v1/readings?{span} HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
        try:
            answer = client.makefile("rb").read()
        except ConnectionResetError:
            return
    promise(answer.split()[1] != b"200", f"200 and {len(answer)} bytes, with an ordinary end")


def promise_catch_up_from_nothing(site, store):
    site.wipe(store)
    site.start(store)
    promise(soon(lambda: site.says("caught_up", store), 12), f"{store} hasn't caught up after 12 s")


def test_one_full_disk_keeps_no_other_store_from_catching_up(lab):
    site = lab.wired()
    start_archive(site)
    let_pass(1)
    lab.spoil_writes([site.running["store-3"]], "error=ENOSPC")
    promise_catch_up_from_nothing(site, "store-2")


def test_one_hung_disk_keeps_no_other_store_from_catching_up(lab):
    site = lab.wired()
    start_archive(site)
    let_pass(1)
    lab.hang_disks(site.running["store-3"])
    promise_catch_up_from_nothing(site, "store-2")


def old_windows(site):
    """Has station 1 send a frame for each of more past windows than a store keeps open. Returns them."""
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the device to be read")
    now = int(time.time() * site.rate) // WINDOW
    windows = range(now - 50, now - 10)
    site.meters[1].extra = [site.meters[1].measure(window * WINDOW) for window in windows]
    wait_for(lambda: all("store-3" in blocks(site, window, 1) for window in windows), "them to be sealed")
    return windows


def frames_in(site, windows):
    span = (edge * WINDOW / site.rate for edge in (windows.start, windows.stop))
    return len(rows_of(site.query("export", *span, "--format", "frames")))


def test_one_unreadable_segment_keeps_no_other_store_from_catching_up(lab):
    site = lab.wired(apart=[1])
    start_archive(site)
    windows = old_windows(site)
    for file, _ in blocks(site, windows[0], 1)["store-3"]:
        make_unopenable(file)
    frames_in(site, windows[1:])  # So that the store closes that file.
    promise_catch_up_from_nothing(site, "store-2")


def test_a_store_starts_though_a_log_file_cannot_be_opened(lab):
    site = lab.wired()
    start_archive(site)
    let_pass(1)
    site.kill("store-3")
    make_unopenable(max(site.data_folder("store-3").glob("*.log")))
    site.launch("store-3")
    promise(soon(lambda: site.says("caught_up", "store-3"), 12), "store-3 isn't at work after 12 s")


def test_a_read_only_disk_still_serves_its_frames(lab):
    site = lab.wired(apart=[1])
    disk = lab.disk(site.data_folder("store-3"))
    start_archive(site)
    windows = old_windows(site)
    site.kill("store-2", "store-4")
    assert frames_in(site, windows) == len(windows)
    lab.turn_read_only(disk)
    served = frames_in(site, windows)
    promise(served == len(windows), f"all {len(windows)} frames are readable, and {served} are served")


def fill_stores(lab):
    site = lab.simulated(rate=60, disk_cap_mb=2)
    site.up()
    site.simulate()
    stores = site.role("store")
    wait_for(lambda: site.says("caught_up", *stores), "the stores")
    wait_for(lambda: sum(not site.report(one)["accepting"] for one in stores) >= 3, "the stores to fill")
    time.sleep(6)  # Sealing frees a little room again.
    return site, stores


def test_the_cap_of_full_stores_can_be_raised(lab):
    site, stores = fill_stores(lab)
    site.set("disk_cap_mb", 500)
    site.run("bundle")
    restart = site.spawn("restart", *stores, "--pause", 0)
    promise(soon(lambda: restart.poll() == 0, 20), "after 20 s, `restart` hasn't got past the full stores")


def test_full_stores_catch_up_after_a_restart(lab):
    site, stores = fill_stores(lab)
    full = [one for one in stores if not site.report(one)["accepting"]]
    for store in full[:3]:
        site.restart(store)
        promise(soon(lambda: site.says("caught_up", store), 10), f"{store} hasn't caught up after 10 s")
