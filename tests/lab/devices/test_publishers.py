"""Stations that are read from an STTP publisher."""

import time

from circuit import chain
from harness import wait_for
from lab import let_pass, next_second, promise
from sttp_source import Source


def publisher(lab, **options):
    source = Source(chain(3), **options)
    lab.enter_context(source.listener)
    return source


def reading(lab, source, **more):
    site = lab.wired(addresses={station: source.address(station) for station in (1, 2)}, **more)
    site.start(*site.nodes)
    site.wait_ready()
    return site


def archived_second(site, station):
    return wait_for(lambda: not site.lacking(station, *(span := let_pass(1))) > 0 and span, "its frames")


def test_a_drain_waits_for_the_successors_first_frame(lab):
    source = publisher(lab)
    site = reading(lab, source, paths=1)
    archived_second(site, 1)
    source.metadata_s, start = 4, next_second()
    for reader in [one for one in site.role("concentrator") if site.report(one)["stations"]][:2]:
        site.run("drain", reader)
    time.sleep(6)
    lost = site.lacking(1, start, archived_second(site, 1)[1])
    promise(lost <= 2, f"{lost} frames are lost")
