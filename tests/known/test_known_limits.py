"""Promises that hold only up to a limit in docs/known-issues.md, in their strict form."""

import time

from asking import running
from harness import wait_for
from lab import let_pass, next_second, promise, rows_of, soon


def promise_none_lost_since(site, start):
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the device to be read again")
    promise(not (lost := site.lacking(1, start, int(time.time()) - 1)), f"{lost} frames are lost")


def test_an_agent_that_restarts_loses_no_frame(lab):
    site = running(lab, by_agent=[1])
    start = next_second()
    site.agents[1].kill()
    time.sleep(1)
    site.spawn("agent", 1, site.meters[1].address)
    promise_none_lost_since(site, start)


def test_a_device_with_one_path_loses_no_frame_to_a_dead_concentrator(lab):
    site = running(lab, paths=1, rate=30)
    names = site.role("concentrator")
    [reader] = wait_for(lambda: len(found := [one for one in names if site.report(one)["stations"]]) == 1
                        and found, "one reader")
    start = next_second()
    site.pause(reader)  # A machine that dies closes no link.
    time.sleep(1)
    site.kill(reader)
    promise_none_lost_since(site, start)


def test_a_clock_that_is_a_tenth_of_a_second_behind_is_not_exported_as_good(lab):
    site = running(lab, apart=[1])
    site.meters[1].behind = site.rate // 10

    def unmarked():
        rows = rows_of(site.query("export", *let_pass(1), "--stations", 1))
        return sum(not row["quality"] for row in rows)

    promise(not (count := soon(unmarked, 25)), f"{count} rows have no remark")


def test_a_third_store_restarts_while_two_are_gone(lab):
    site = running(lab)
    site.kill("store-1", "store-2")
    site.restart("store-3")
    promise(soon(lambda: site.says("caught_up", "store-3"), 8), "it doesn't catch up")
