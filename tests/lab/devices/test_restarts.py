"""`meridian restart` keeps a concentrator's sockets, so a device with one path loses no frame."""

import pytest
from circuit import chain
from devices.test_absent_concentrators import await_only_reader
from lab import edit_rows, let_pass, next_second, promise, rows_of, soon


def promise_no_loss_at_a_restart(site, name):
    start = next_second()
    site.run("restart", name, "--pause", 3)  # Longer than a drained concentrator takes to let go.
    _, end = let_pass(2)
    for station in site.meters:
        promise(soon(lambda: not site.lacking(station, start, end), 20), f"station {station} lost frames")
    rows = rows_of(site.query("export", start, end))
    assert {row["quality"] for row in rows} <= {"", "late"}


@pytest.mark.parametrize("reader", ["concentrator-1", "concentrator-2"])
def test_a_device_that_takes_one_client_keeps_its_connection(lab, reader):
    site = lab.wired(apart=[1], paths=1, rate=60).begin()
    if reader == "concentrator-2":
        site.run("drain", "concentrator-1")
    await_only_reader(site, reader)
    meter = site.meters[1]
    meter.clients_max = 1
    [connection] = meter._clients
    promise_no_loss_at_a_restart(site, reader)
    assert connection in meter._clients


@pytest.mark.parametrize("reader", ["concentrator-1", "concentrator-2"])
def test_a_device_that_has_been_seen_to_serve_only_its_newest_client_keeps_its_connection(lab, reader):
    site = lab.wired(apart=[1], paths=1, rate=60).begin()
    if reader == "concentrator-2":
        site.run("drain", "concentrator-1")
    await_only_reader(site, reader)
    meter = site.meters[1]
    meter.clients_max, meter.serves_newest = 1, True
    site.run("restart", reader)  # Nothing shows what kind of device it is until a stand-in dials.
    for _ in range(2):
        await_only_reader(site, reader)
        site.let_be_saved(2, 1)
        [connection] = meter._clients
        promise_no_loss_at_a_restart(site, reader)
        assert connection in meter._clients


def test_devices_that_push_to_one_port_of_one_concentrator_lose_no_frame(lab):
    site = lab.wired(pushing=[1], rate=60)
    for station in 2, 3:
        site.meters[station] = lab.meter(chain(3), [station], site.rate, push=True)
    site.begin()
    site.stage("pushed", lambda folder: edit_rows(
        folder / "stations.csv", lambda row: {"address": site.meters[int(row["station"])].address}))
    for meter in site.meters.values():
        meter.push_to = [site.nodes["concentrator-1"]["c37118_port"]]
    site.change_model("model activate", "pushed")
    site.let_be_saved(2, *site.meters)
    promise_no_loss_at_a_restart(site, "concentrator-1")
