"""What the tests of the stores share."""

import struct
import time

from harness import wait_for
from lab import let_pass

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
            try:
                data = file.read_bytes()
            except FileNotFoundError:  # It has been rewritten under another name.
                return blocks(site, window, station)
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


def saved_span(site, station=1):
    return wait_for(lambda: not site.lacking(station, *(span := let_pass(1))) and span, "a saved second")
