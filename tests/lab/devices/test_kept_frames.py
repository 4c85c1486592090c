"""Frames that no estimate can use are archived all the same."""

import signal
import time

from asking import running
from circuit import chain
from devices.test_devices import promise_archived
from devices.test_readers import remarks
from harness import wait_for
from lab import let_pass, next_second, promise, rows_of, soon


def test_frames_that_fit_no_configuration_are_archived(lab):
    site = running(lab, apart=[1])
    meter, usual = site.meters[1], site.meters[1].measure
    meter.measure = lambda number: meter._frame(usual(number)[1], number, usual(number)[14:-2] + bytes(2))
    span = let_pass(1)
    meter.measure = usual
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "later frames")
    promise(soon(lambda: rows_of(site.query("export", *span, "--stations", 1, "--format", "frames")), 4),
            "their bytes are dropped")


def test_a_shared_streams_and_an_agents_misfits_are_archived_and_called_no_forgeries(lab):
    site = running(lab, by_agent=[1])
    for meter in site.meters[1], site.meters[2]:
        meter.measure = lambda number, meter=meter, usual=meter.measure: meter._frame(
            usual(number)[1], number, usual(number)[14:-4])
    span = let_pass(1)
    del site.meters[1].measure, site.meters[2].measure

    def count():
        rows = rows_of(site.query("export", *span, "--format", "frames"))
        return sum(row["judgement"] == "undecodable" for row in rows)

    promise(soon(lambda: count() == 2 * site.rate, 20), f"the archive has {count()}")
    rows = rows_of(site.query("completeness", *span))
    assert {(row["present"], row["forged"]) for row in rows} == {("0", "0")}


def test_a_device_with_one_path_loses_no_frame_to_an_outage_of_the_estimators(lab):
    site = running(lab, paths=1)
    site.kill(*site.role("estimator"))
    promise_archived(site, 1, *let_pass(6), patience_s=15)


def test_a_concentrator_that_alone_has_lost_the_estimators_lets_go_of_its_device(lab):
    site = running(lab, paths=1)
    site.meters[1].clients_max = 1
    wait_for(lambda: not any(site.says("stations", f"concentrator-{n}") for n in (2, 3)), "one reader")
    site.cut(["concentrator-1"], site.role("estimator"))
    promise(soon(lambda: any(site.says("stations", f"concentrator-{n}") for n in (2, 3)), 30),
            "no stand-in gets the device")


def test_a_device_with_one_path_loses_no_frame_that_it_sent_to_a_hung_concentrator(lab):
    site = running(lab, paths=1)
    site.meters[1].clients_max = 1
    wait_for(lambda: not any(site.says("stations", f"concentrator-{n}") for n in (2, 3)), "one reader")
    start = next_second() + 1
    time.sleep(0.8)
    site.pause("concentrator-1")
    assert site.running["concentrator-1"].wait(20) == -signal.SIGKILL
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "a stand-in")
    site.start("concentrator-1")
    promise_archived(site, 1, start, start + 1, patience_s=20)
    assert soon(lambda: set(remarks(site, 1, (start, start + 1))) == {""}, 10)


def test_an_agent_keeps_a_damaged_files_frames_though_its_device_has_been_edited(lab):
    site = running(lab, chain(3, signed=(1,)))
    site.kill(*site.role("concentrator"))
    time.sleep(2)
    span = let_pass(1)
    time.sleep(1)
    site.agents[1].terminate()
    site.agents[1].wait()
    damaged = 0
    for path in site.folder.rglob("frames-" + "[0-9]" * 20):
        content = path.read_bytes()
        damaged += content.count(b"SUB   ")
        path.write_bytes(content.replace(b"SUB   ", b"BUS   "))
    assert damaged
    site.meters[1].name = "EDITED"
    site.spawn("agent", 1, site.meters[1].address)
    site.start(*site.role("concentrator"))
    promise_archived(site, 1, *span, patience_s=30)
    assert set(remarks(site, 1, span)) == {"unknown configuration"}
