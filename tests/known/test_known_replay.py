"""Open bugs of `meridian replay`."""

import time

from circuit import chain, is_misleading
from harness import read_rows, wait_for
from lab import bus_of, let_pass, next_second, promise, rows_of
from test_known_values import behind_a_breaker, tripped


def test_replay_confirms_estimates_after_the_model_error_has_changed(lab):
    site = lab.simulated().begin()
    span = let_pass(1)
    wait_for(lambda: site.query("replay", *span).returncode == 0, "the estimates to be confirmed", 10)
    site.set("model_error", 0.1)
    outcomes = {row["outcome"] for row in rows_of(site.query("replay", *span))}
    promise(outcomes == {"confirmed"}, f"replay says {outcomes}")


def afresh(site, start, end, bus):
    site.query("replay", start, end, "--out", site.logs / "afresh").check_returncode()
    return [row for row in read_rows(site.logs / "afresh" / "states.csv") if row["bus"] == str(bus)]


def test_estimating_afresh_uses_no_frame_with_a_wrong_clock(lab):
    site = lab.wired(chain(4, meters={1: [], 4: [3]}), apart=[1])
    site.meters[1].clock_error_s = -30
    site.launch(*site.role("store", "estimator", "concentrator"))
    wait_for(lambda: "far from now" in site.run("export", "--from=-1m", "--to=now", check=False).stdout,
             "the remark")
    start, end = let_pass(1)
    valued = [row for row in afresh(site, start - 30, end - 30, 1) if row["vm"]]
    promise(not valued, f"frames that are 30 s off give {len(valued)} values, and nothing is named")


def test_estimating_afresh_remembers_an_open_breaker_through_a_change_of_model(lab):
    grid = behind_a_breaker()
    site = lab.wired(grid, apart=[101]).begin()
    start = next_second()
    site.become(after := tripped(grid, (101, 102)))
    time.sleep(1)
    site.meters[101].silent = True
    assert not is_misleading(bus_of(site.change_model("switch", 3, 4, "open"), 102), after.voltage[102])
    last = afresh(site, start, let_pass(1)[1], 102)[-1]
    promise(not is_misleading(last, after.voltage[102]), f"the bus behind it is {last['status']}, and wrong")
