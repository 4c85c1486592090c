"""Moved taps and islands come out right in every interface, and in those of the last release."""

import json
import os
import socket
import subprocess
import sys

import pytest
import yaml
from circuit import chain, iso, tripped
from harness import BINARY, PATIENCE_S, ROOT, wait_for
from http_client import Api
from lab import time_of
from meter import command, next_frame
from subscribers.test_console import open_console

RELEASED = BINARY.parent / "released" / "0.5.0"
TAP = 1.05
START = 2


def in_python(tree, site, expression, wanted="Filter()"):
    """What the expression gives for an estimate `one` of that tree's client."""
    program = f"""
import json, sys
from meridian import *
with Subscription(Site.load(sys.argv[1]), {wanted}) as feed:
    one = next(one for one in feed if isinstance(one, Estimate) and one.counts[Status.UNOBSERVABLE] == 0)
    print(json.dumps({expression}))"""
    return json.loads(subprocess.check_output(
        [sys.executable, "-Bc", program, site.folder], timeout=PATIENCE_S,
        env=os.environ | {"PYTHONPATH": str(tree / "python")}))


def with_a_moved_tap(lab):
    """Stages a range for branch 1-2, and moves its tap. Returns the site and the true flow."""
    site = lab.wired(circuit := chain(4))
    site.set("format", 5)  # As the last release made it.
    site.begin().run("upgrade")
    site.stage("ranges", lambda folder: (folder / "ranges.csv").write_text(
        "bus,to_bus,tap_min,tap_max\n1,2,0.9,1.1\n"))
    site.change_model("model activate", "ranges")
    site.meters[1].forge = lambda station, readings: readings if station != 1 else {
        label: value * TAP if label == "V" else value / TAP for label, value in readings.items()}
    site.feed.next(lambda one: one["taps"][0].get("ratio") == pytest.approx(TAP, abs=0.005))
    read = circuit.readings(1)
    return site, 100 * read["V"] * read["I2"].conjugate()


def test_a_moved_taps_ratio_and_flow_are_right_in_every_interface(lab):
    site, true_mva = with_a_moved_tap(lab)
    near_tap = pytest.approx(TAP, abs=0.005)
    record = Api(site).whole_estimate(flows="true")
    flow = record["flows"][0]
    assert abs(complex(flow["mw"], flow["mvar"]) - true_mva) < 2 and flow["ratio"] == near_tap
    assert flow["status"] != "contested" and record["measurements"] == []
    archived = wait_for(lambda: site.history(time_of(record), time_of(record) + 0.01), "the archive")
    assert archived[0]["taps"] == record["taps"]
    assert in_python(ROOT, site, "[one.transformers, one.ratio[0], one.model, one.findings]") == [
        [[1, 2, "1"]], near_tap, record["model"], []]
    assert in_python(ROOT, site, "[one.ratio[0], one.at(1).vm / 1.03, one.at(3).status.name]",
                     "Filter(buses=[2, 1])") == [near_tap, near_tap, "UNOBSERVABLE"]
    browser = open_console(lab, site)
    browser.type(".search input", "2-1\n")
    browser.wait_text("#details", f"{flow['ratio']:.3f}")


@pytest.mark.skipif(not RELEASED.exists(), reason="it takes `make released`")
def test_the_last_releases_clients_read_a_moved_tap(lab):
    site, _ = with_a_moved_tap(lab)
    old = RELEASED / "build" / "meridian"
    lines = subprocess.check_output([old, "watch", site.folder, "--json", "--seconds", "2"]).splitlines()
    record = [one for one in map(json.loads, lines) if one["type"] == "estimate"][-1]
    assert record["measurements"] == [] and record["taps"][0]["ratio"] == pytest.approx(TAP, abs=0.005)
    same = wait_for(lambda: [one for one in site.feed.records() if one.get("digest") == record["digest"]],
                    "the same estimate")
    assert (same[0]["buses"], same[0]["taps"]) == (record["buses"], record["taps"])
    for wanted in "Filter()", "Filter(buses=[1, 2])":
        assert in_python(RELEASED, site, "one.ratio[0]", wanted) == pytest.approx(TAP, abs=0.005)

    # It gives values only if it knows the estimate's model.
    output = lab.enter_context(subprocess.Popen(
        [old, "output", site.folder, "--buses", "2", "--status", "unchecked", "--port", "0"],
        stdout=subprocess.PIPE))
    lab.callback(output.kill)
    port = int(output.stdout.readline().split(b":")[-1])
    with socket.create_connection(("127.0.0.1", port), PATIENCE_S) as link, link.makefile("rb") as frames:
        link.sendall(command(1, START))
        assert any(next_frame(frames)[14] < 0x80 for _ in range(50))


def test_an_islands_frequency_is_its_own_in_every_interface(lab):
    site = lab.wired(circuit := chain(12)).begin()
    site.become(tripped(circuit, (3, 4)))
    site.meters[1].claimed_hz = dict.fromkeys([1, 2, 3], 60.25)
    record = site.feed.next(lambda one: len({part["hz"] for part in one.get("islands", [])}) == 2)
    assert record["frequencies"][0]["status"] == "contested"
    archived = wait_for(lambda: site.history(time_of(record), time_of(record) + 0.01), "the archive")
    for one in record, archived[-1], Api(site).whole_estimate(buses=7):
        assert {part["hz"]: part.get("buses") for part in one["islands"]} == {60: None, 60.25: [1, 2, 3]}
    assert in_python(ROOT, site, "[one.frequency_at(bus, 1).hz for bus in (3, 4)]") == [60.25, 60]
    open_console(lab, site).wait_text("#frequencies", "Area 1 island at bus 1\t60.250 Hz")


def test_a_stream_with_no_authentication_leaves_loopback_only_with_a_list_of_peers(lab):
    site = lab.simulated()
    for name, *words in ("output", "--buses", 1), ("forward", "--stations", 1):
        assert "needs --allow" in site.run(name, *words, "--listen", "0.0.0.0", check=False).stderr


def test_no_route_ignores_a_parameter(lab):
    api = Api(lab.wired().begin())
    now = time_of(api.whole_estimate())
    span = {"from": iso(now - 1), "to": iso(now)}
    routes = yaml.safe_load((ROOT / "docs" / "openapi.yaml").read_text())["paths"]
    asked = [(route[1:], {"colour": "red"}) for route in routes]
    asked += [("incidents", span), ("estimates", span | {"time": iso(now)}),
              ("readings", span | {"stations": ""}), ("estimates", span | {"allow_incomplete": "1"}),
              ("readings", span | {"format": "frames", "channels": "V"}),
              ("readings", span | {"format": "signals", "units": "pu"})]
    assert [one for one in asked if api.open(one[0], **one[1]).status != 400] == []
