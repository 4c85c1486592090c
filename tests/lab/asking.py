"""What an operator or a SCADA system tells a running site, and what it then says."""

import json
import time

from circuit import iso
from harness import wait_for, write_rows
from http_client import Api
from lab import bus_of, promise


def running(lab, circuit=None, *options, hz=60.01, **more):
    """Its phasors turn, so that no reading looks frozen."""
    site = lab.wired(circuit, *options, **more)
    for meter in site.meters.values():
        meter.hz = hz
    return site.begin()


def live(site, seconds, **query):
    """The estimates that HTTP gives in so long, with their flows."""
    limit = time.monotonic() + seconds
    with Api(site).open("live", flows="true", **query) as stream:
        while time.monotonic() < limit:
            if (record := json.loads(stream.readline()))["type"] == "estimate":
                yield record


def await_estimate(site, wanted, **query):
    assert any(map(wanted, live(site, 40, **query))), "no such estimate came"


def promise_estimates_lack(site, fault_of, **query):
    """`fault_of` gives what is wrong with an estimate. A second of it is more than a switching's edge."""
    faults = []
    for fault in filter(None, map(fault_of, live(site, 25, **query))):
        faults.append(fault)
        promise(len(faults) <= site.rate, f"{len(faults)} estimates have {fault}")


def flow_of(record, *ends):
    return next(one for one in record["flows"] if {one["bus"], one["to_bus"]} == set(ends))


def frequency_of(record, bus, area=1):
    """Its island's if one is listed, and else its area's."""
    assert bus_of(record, bus)
    islands = [one for one in record.get("islands", []) if bus in one.get("buses", [])]
    return (islands or [one for one in record["frequencies"] if one["area"] == area] or [{}])[0]


def scada_api(site, gateway="gateway-1"):
    token = site.run("user add", f"ems-{time.monotonic_ns()}", "--role", "scada").stdout.split()[-1]
    return Api(site, gateway, token)


def report(api, *points):
    body = json.dumps({"points": points}).encode()
    wait_for(lambda: api.open("topology", body, {"Content-Type": "application/json"}).status == 200,
             "the report to be saved", 30)


def line(bus, to_bus, closed, circuit="1"):
    return {"bus": bus, "to_bus": to_bus, "circuit": circuit, "closed": closed}


def topology(api, **query):
    return wait_for(lambda: (got := api.open("topology", **query)).status == 200 and json.load(got),
                    "the switching state")


def open_points(api):
    return [one for one in topology(api)["points"] if one.get("closed") is False]


def limits_file(folder, *rows):
    columns = dict.fromkeys(["name", "kind", "bus", "to_bus", "low", "high", "delay_s"], "")
    write_rows(folder / "alarms.csv", [columns | {"severity": "alarm"} | row for row in rows])
    return folder / "alarms.csv"


def set_limits(site, *rows):
    file = limits_file(site.logs, *rows)
    wait_for(lambda: site.run("alarms", file, check=False).returncode == 0, "the limits to be saved")


def events(site, **fields):
    done = site.run("events", "--json", "--from", iso(time.time() - 300), check=False)
    return [one for one in map(json.loads, done.stdout.splitlines()) if fields.items() <= one.items()]


def await_watching(site):
    api = Api(site)
    wait_for(lambda: json.load(api.open("events")).get("watching"), "a gateway to watch the grid")
