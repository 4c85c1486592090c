"""Open bugs in what the archive keeps and says of a device that pushes to two concentrators."""

import socket
import threading
import time

from lab import let_pass, promise, soon
from devices.test_plain_paths import remarks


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
