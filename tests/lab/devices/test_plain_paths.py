"""Fixed bugs in what the archive keeps and says of a device that pushes to two concentrators."""

import socket
import threading
import time
from collections import Counter

from devices.test_devices import always, never
from lab import let_pass, promise, rows_of, soon
from plain_device import DATA


def voltages(site, start, end):
    return rows_of(site.query("export", start, end, "--stations", 1, "--channels", "V"))


def remarks(site, start, end):
    soon(lambda: not site.lacking(1, start, end), 15)
    assert not site.lacking(1, start, end)
    return dict(Counter(row["quality"] for row in voltages(site, start, end)))


def reorder(station, readings):
    return dict(reversed(readings.items()))


def rename(station, readings):
    """No data frame shows this edit."""
    return {label.replace("I", "J"): value for label, value in readings.items()}


def test_a_concentrator_that_missed_an_edit_puts_no_later_frame_in_conflict(lab):
    site = lab.wired(pushing=[1]).begin()
    meter = site.meters[1]
    time.sleep(2)
    site.kill("concentrator-1")
    meter.forge = reorder
    time.sleep(3)
    assert set(remarks(site, *let_pass(1))) == {""}
    meter.describes = never  # Its configurations are a minute apart.
    site.start("concentrator-1")
    time.sleep(1)
    span = let_pass(2)
    meter.describes = always
    time.sleep(3)
    found = remarks(site, *span)
    promise(set(found) == {""}, f"frames between equal configurations have these remarks: {found}")


def test_held_frames_outlast_the_death_of_both_their_readers(lab):
    site = lab.wired(pushing=[1]).begin()
    meter, readers = site.meters[1], ["concentrator-1", "concentrator-2"]
    meter.describes, meter.analogs = never, [(5, 1)]
    site.restart(*readers)
    time.sleep(1)
    span = let_pass(2)
    time.sleep(1)
    site.restart(*readers)
    meter.describes = always
    soon(lambda: not site.lacking(1, *span), 5)
    lacking = site.lacking(1, *span)
    promise(not lacking, f"{lacking} of 20 frames that both had read 2 s before are not in the archive")


def test_a_long_holds_newest_frames_reach_the_disk_within_a_second(lab):
    site = lab.wired().begin()
    meter, readers = site.meters[1], ["concentrator-1", "concentrator-2"]
    site.kill("concentrator-3")  # As a stand-in it would hold only a few frames.
    # As many bytes as a large PDC sends in ten seconds. They fit no configuration, and so go no further.
    ballast = [meter._frame(DATA, 0, bytes(60_000))] * 250
    data = meter._data

    def with_ballast(number):
        meter._clients.update(dict.fromkeys(meter._clients, True))  # It never pauses to be asked.
        frames, ballast[:25] = b"".join(ballast[:25]), []
        return frames + data(number)

    meter.describes, meter._data = never, with_ballast
    assert soon(lambda: not ballast, 10)
    spans = []
    for pause in (1, 1, 3):
        time.sleep(pause)
        spans.append(let_pass(1))
        site.restart(*readers)
    meter.describes = always
    soon(lambda: not any(site.lacking(1, *span) for span in spans), 15)
    lacking = sum(site.lacking(1, *span) for span in spans)
    promise(not lacking, f"{lacking} of 30 frames that were read a second before are not in the archive")


def test_one_frame_with_a_stamp_ahead_confirms_none_across_a_later_edit(lab):
    site = lab.wired(pushing=[1]).begin()
    meter = site.meters[1]
    time.sleep(2)
    meter.describes, stamp = never, int(time.time()) + 13
    meter.extra = [meter.measure(stamp * site.rate)]
    time.sleep(1)
    meter.forge = rename
    span = let_pass(2)
    site.restart("concentrator-1", "concentrator-2")
    time.sleep(max(0, stamp + 1 - time.time()))
    meter.describes = always
    time.sleep(3)
    found = remarks(site, *span)
    promise("" not in found, f"frames of an outdated configuration have these remarks: {found}")


def delay_second_path(lab, meter, seconds):
    link, port = lab.enter_context(socket.socket(type=socket.SOCK_DGRAM)), meter.push_to[1]
    link.bind(("127.0.0.1", 0))

    def send(datagram):
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            out.sendto(datagram, ("127.0.0.1", port))

    def relay():
        while link.fileno() >= 0:
            threading.Timer(seconds, send, [link.recv(9999)]).start()

    threading.Thread(target=relay, daemon=True).start()
    meter.push_to[1] = link.getsockname()[1]


def test_a_slow_second_path_marks_no_frame_that_the_first_read_in_time(lab):
    site = lab.wired(pushing=[1]).begin()
    delay_second_path(lab, site.meters[1], 1)
    time.sleep(2)
    assert set(remarks(site, *let_pass(1))) == {""}
    site.kill(*site.role("store"))
    span = let_pass(3)
    time.sleep(1)
    site.pause("concentrator-1")  # Otherwise it is a race between the two spools.
    site.start(*site.role("store"))
    soon(lambda: not site.lacking(1, *span), 15)
    site.resume("concentrator-1")
    time.sleep(4)
    found = remarks(site, *span)
    promise(set(found) == {""}, f"frames that were read in time have these remarks: {found}")
