"""What exports say of a frame's time is true, whatever the site's own machines do."""

import signal
import time

import pytest
from circuit import chain
from lab import USUAL_TIMES, estimates, following, next_second, promise, rows_of
from devices.test_devices import promise_archived
from devices.test_readers import remarks


def late_share(site, station, span):
    promise_archived(site, station, *span, patience_s=20)
    found = remarks(site, station, span)
    return sum("late" in remark for remark in found) / len(found)


@pytest.mark.parametrize("reader", ["concentrators", "agent"])
def test_a_reader_that_freezes_makes_no_frame_late_and_clears_none(lab, reader):
    site = lab.wired(chain(4), apart=[1, 2], by_agent=[1, 2] if reader == "agent" else []).begin()
    frozen = list(site.agents.values()) or [site.running[name] for name in site.role("concentrator")]
    site.meters[2].behind = site.rate
    start = next_second() + 1
    time.sleep(3)
    for seconds in 0.5, 1.5:
        for number, pause in (signal.SIGSTOP, seconds), (signal.SIGCONT, 2):
            for process in frozen:
                process.send_signal(number)
            time.sleep(pause)
    span = start, int(time.time()) - 1
    assert (late_share(site, 1, span), late_share(site, 2, span)) == (0, 1)


def test_a_clock_that_is_a_tenth_of_a_second_behind_is_named_in_estimates_and_shows_in_its_delay(lab):
    site = lab.wired(chain(5), apart=[3], **USUAL_TIMES)
    for meter in site.meters.values():
        meter.hz = 60.25
    site.begin().meters[3].behind = site.rate // 10
    time.sleep(2)
    records = estimates(following(site.feed, 1))
    promise(records and all(any(one.get("station") == 3 for one in record["measurements"])
                            for record in records), "it is 9 degrees off, and an estimate doesn't name it")
    rows = rows_of(site.query("export", *site.let_be_saved(1, 3), "--stations", 3, "--format", "frames"))
    assert rows and all(int(row["delay_ms"]) >= 100 for row in rows)
