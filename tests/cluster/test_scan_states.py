"""Analogs and scan states on running processes, against the simulator's truth."""

import csv
import io
import json
import shutil
import struct
import time
from datetime import datetime, timedelta

import numpy as np
import pytest
from browser import Browser
from harness import Cluster, end, read_rows, wait_for, write_rows
from http_client import Api, operator_token
from power_flow import Case
from scan_scene import Scene
from test_cases import assert_solves_to, write_case
from test_scada import Server
from test_topology import ago, post, scada_token

CSV = {"Content-Type": "text/csv"}


@pytest.fixture
def site(make_cluster, tmp_path):
    """It has PMUs at a fifth of the substations, and its stations are yet to be played."""
    Cluster(tmp_path / "full", "--buses", 400)
    Scene(tmp_path / "full" / "site" / "grid.m", tmp_path)
    tables = [f"--{name}={tmp_path / name}.csv" for name in ("stations", "channels")]
    cluster = make_cluster("--grid", tmp_path / "full" / "site" / "grid.m", *tables, "--rate", 10)
    cluster.up()
    return cluster


def start(site, *options):
    site.simulate(*options)
    site.wait_ready()
    return site.watch("--scans")


def next_scan(watch, wanted=lambda scan: scan["counts"]["telemetered"] > 100):
    seen = len(watch.records())
    return wait_for(
        lambda: next((one for one in watch.records()[seen:] if one["type"] == "scan" and wanted(one)), None),
        "a scan state")


def later(text, seconds):
    return (datetime.fromisoformat(text) + timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def history(site, first, last, *options):
    done = site.run("history", "--from", first["time"], "--to", later(last["time"], 0.01), *options)
    return [json.loads(line) for line in done.stdout.splitlines()]


def phasors(rows):
    return np.array([float(row.get("vm", "nan")) * np.exp(1j * np.radians(float(row.get("va", "nan"))))
                     for row in rows])


def errors_of(site, scan):
    """In per unit and in sigmas, of the buses that have a value."""
    text = site.run("truth", "--from", scan["estimate"], "--to", later(scan["estimate"], 0.01)).stdout
    errors = abs(phasors(scan["buses"]) - phasors(csv.DictReader(io.StringIO(text))))
    sigmas = np.array([bus.get("sigma", np.nan) for bus in scan["buses"]])
    return errors[~np.isnan(errors)], (errors / sigmas)[~np.isnan(errors)]


def test_a_scan_state_is_true_is_read_back_and_becomes_a_case(site, tmp_path):
    watch = start(site, "--analogs")

    def is_calm(one):
        """Around a large step of a simulated tap or shunt, a scan rightly has no values."""
        reasons = {row["reason"] for row in one["measurements"]}
        return one["analogs_used"] > 0 and "before a disturbance" not in reasons

    scans = [next_scan(watch, is_calm) for _ in range(3)]
    errors, scores = map(np.concatenate, zip(*(errors_of(site, scan) for scan in scans)))
    print(len(errors), np.mean(errors < 0.01), np.mean(scores < 3), errors.max())
    # The simulated grid drifts by the clock, so these leave room. test_scan_files.py has seeded figures.
    assert len(errors) >= 0.98 * 3 * 400 and np.mean((errors < 0.01) & (scores < 5)) >= 0.98
    scan = scans[-1]
    assert scan["from"] < scan["time"] and "residual" in {one["reason"] for one in scan["measurements"]}

    estimate = history(site, scan, scan)[0]
    assert estimate["counts"]["unobservable"] > 100 and "telemetered" not in estimate["counts"]
    trusted = [row for row, bus in enumerate(estimate["buses"]) if bus["status"] in ("anchored", "checked")]
    assert abs(phasors(scan["buses"]) - phasors(estimate["buses"]))[trusted].max() < 1e-6

    watched = [one for one in watch.records() if scans[0]["time"] <= one["time"] <= scan["time"]]
    assert history(site, scans[0], scan, "--scans") == watched
    assert Api(site, "gateway-2").get("scan", time=scan["time"]) == scan
    write_case(site, scan, tmp_path / "case.m")
    assert Case(tmp_path / "case.m").live.sum() >= 390
    assert_solves_to(Case(tmp_path / "case.m"), scan["buses"])
    assert write_case(site, scan, tmp_path / "part.m", "--no-analogs").stderr.count("\n  bus ") > 100

    with Browser() as browser:
        browser.open(f"{Api(site).address}#token={operator_token(site)}")
        browser.click("Scan state")
        browser.wait_text(".strip.scan", "telemetered buses")
        wait_for(lambda: browser.count_pixels("b58cff") > 100, "telemetered buses on the map")
        assert browser.script_errors() == []

    # What was saved outlasts a restart of every store, and then the loss of two.
    stores = site.names("store")
    site.restart(*stores)
    site.wait_ready()
    site.kill(*stores[:2])
    assert history(site, scans[0], scan, "--scans") == watched


def test_analogs_are_copied_again_when_disks_are_lost(site):
    stores = site.names("store")
    wait_for(lambda: all(site.report(store)["caught_up"] for store in stores), "the stores to catch up")
    site.kill(*stores[:2])
    scan = next_scan(start(site, "--analogs"))
    site.start(*stores[:2])
    site.wait_ready()
    for store in stores[2:4]:  # Of the three that had them.
        site.kill(store)
        shutil.rmtree(site.data_folder(store))
        site.start(store)
        site.wait_ready()
    site.kill(stores[4])

    span = "--from", scan["time"], "--to", later(scan["time"], 1)

    def read():
        done = site.run("history", "--scans", *span, check=False)
        return done.returncode == 0 and json.loads(done.stdout)

    assert wait_for(read, "a whole read") == scan
    site.kill(*stores[2:4])
    done = site.run("history", "--scans", *span, check=False)
    assert done.returncode == 3 and "incomplete" in done.stderr


def test_analogs_from_before_a_switching_are_withheld_around_it(site, tmp_path):
    """No PMU sees the line, so only SCADA's report of it shows that the analogs are out of date."""
    watch, api = start(site, "--still"), Api(site, token=scada_token(site))
    scan = next_scan(watch, lambda one: one["counts"]["anchored"] > 0)
    dark = {bus["bus"] for bus in scan["buses"] if "vm" not in bus}
    branches = Case(site.folder / "grid.m").branch[:, :2].astype(int).tolist()
    near, far = next(ends for ends in branches if set(ends) <= dark)
    write_rows(tmp_path / "analogs.csv", [{"time": ago(0)} | row for row in true_analogs(site)])
    assert api.open("analogs", (tmp_path / "analogs.csv").read_bytes(), CSV).status == 200
    post(api, {"bus": near, "to_bus": far, "circuit": "1", "closed": False})

    def withheld_in(one):
        return {row["bus"] for row in one["measurements"] if row["reason"] == "before a disturbance"}

    scan = next_scan(watch, lambda one: {near, far} <= withheld_in(one))
    assert [bus["status"] for bus in scan["buses"] if bus["bus"] in (near, far)] == ["unobservable"] * 2


def true_analogs(site):
    """The case's kV and flows, which a still simulation stays near."""
    case = Case(site.folder / "grid.m")
    rows = [{"quantity": "kv", "bus": bus, "branch": "", "value": round(abs(voltage) * kv, 2),
             "sigma": round(0.01 * kv, 2)}
            for bus, kv, voltage in zip(case.numbers, case.bus[:, 9], case.voltages)]
    powers = case.voltages[case.ends[0]] * np.conj(case.matrices()[1] @ case.voltages) * case.base_mva
    for branch, (bus, power) in enumerate(zip(case.numbers[case.ends[0]], powers), 1):
        rows += [{"quantity": quantity, "bus": bus, "branch": branch, "value": round(value, 2),
                  "sigma": round(5 + 0.1 * abs(power), 2)}
                 for quantity, value in (("mw", power.real), ("mvar", power.imag))]
    return rows


def test_posted_analogs_are_saved_and_never_held_over(site, tmp_path):
    watch, api = start(site, "--still"), Api(site, token=scada_token(site))
    next_scan(watch, lambda scan: scan["analogs_used"] == 0 and scan["counts"]["unobservable"] > 100)
    rows = [{"time": ago(0)} | row for row in true_analogs(site)]
    write_rows(tmp_path / "analogs.csv", rows + [rows[0] | {"bus": 99999}, rows[0] | {"time": ago(-60)}])
    body = (tmp_path / "analogs.csv").read_bytes()
    assert Api(site).open("analogs", body[:1000], CSV).status == 403
    assert api.open("analogs", body[:1000], {"Content-Type": "text/plain"}).status == 415
    refusal = api.open("analogs", body.replace(b",kv,", b",volts,"), CSV)
    assert refusal.status == 400 and "analogs.csv:2: " in json.load(refusal)["error"]
    answer = json.load(api.open("analogs", body, CSV))
    assert (answer["saved"], answer["unknown_count"], answer["ahead_of_clock"]) == (len(rows), 1, 1)
    saved = list(csv.DictReader(io.StringIO(api.open("analogs").read().decode())))
    assert [float(row["value"]) for row in saved] == pytest.approx([row["value"] for row in rows], abs=1e-3)

    scan = next_scan(watch)
    next_scan(watch, lambda one: one["counts"]["telemetered"] == 0 and one["counts"]["unobservable"] > 100)
    write_rows(tmp_path / "analogs.csv", read_rows(tmp_path / "analogs.csv")[:-2])
    done = write_case(site, scan, tmp_path / "case.m", "--analogs", tmp_path / "analogs.csv")
    assert f"{scan['counts']['telemetered']} telemetered" in done.stdout

    site.kill(*site.names("store")[:3])
    assert api.open("analogs", body, CSV).status in (503, 504)


def test_analogs_beyond_what_the_model_could_need_are_refused(site, tmp_path):
    start(site, "--still")
    api, case = Api(site, token=scada_token(site)), Case(site.folder / "grid.m")
    points, rows = 3 * len(case.bus) + 4 * len(case.branch), true_analogs(site)

    def post_times_the_points(times):
        now = {"time": ago(0)}
        write_rows(tmp_path / "analogs.csv", [now | rows[row % len(rows)] for row in range(times * points)])
        return api.open("analogs", (tmp_path / "analogs.csv").read_bytes(), CSV)

    refusal = post_times_the_points(6)
    assert refusal.status == 429 and "than the model" in json.load(refusal)["error"]
    assert post_times_the_points(2).status == 200
    assert len(api.open("analogs").readlines()) == 1 + 2 * points


def test_past_analogs_and_scans_are_in_the_record_of_access_and_polling_is_not(site):
    scan, api = next_scan(start(site, "--analogs")), Api(site, token=operator_token(site))
    for query in ({}, {"time": scan["time"]}):
        assert [api.open(path, **query).status for path in ("scan", "analogs")] == [200, 200]

    def reads():
        lines = site.run("audit", "--access", "--json", check=False).stdout.splitlines()
        found = {line["what"] for line in map(json.loads, lines) if line["kind"] == "read"}
        return found if {"analogs", f"/api/v1/analogs time={scan['time']}"} <= found else None

    assert {what for what in wait_for(reads, "the reads") if what.startswith("/api")} == {
        f"/api/v1/{path} time={scan['time']}" for path in ("scan", "analogs")}


def test_a_scan_is_in_doubt_if_a_later_estimate_may_be_missing(site, tmp_path):
    scan = next_scan(start(site, "--still"), lambda one: one["counts"]["anchored"] > 0)
    write_rows(tmp_path / "analogs.csv", [{"time": scan["time"]} | row for row in true_analogs(site)])
    site.kill(*site.names("estimator"), *site.names("store")[:3])
    found = site.run("history", "--from", later(scan["time"], -2), "--to", "now", check=False).stdout
    last = max(one["time"] for one in map(json.loads, found.splitlines()) if one["type"] == "estimate")
    done = site.run("case", "--at", later(last, 0.5), "--analogs", tmp_path / "analogs.csv",
                    "--out", tmp_path / "case.m", check=False)
    assert "incomplete" in done.stderr, done.stderr


class AnalogServer(Server):
    """Has short floats at common address 1, which it sends in a scan. Point 1 is marked invalid."""

    def report(self, address, closed, cause=3):
        with self._lock:
            quality = 0x80 * (address == 1)
            fields = 0x68, 18, self._sent, self._received, 13, 1, cause, 1, address, closed, quality
            self.link.sendall(struct.pack("<BBHHBBHHHxfB", *fields))
            self._sent += 2


def test_analogs_come_by_iec_104_past_a_dead_gateway_and_go_stale_with_their_server(site):
    watch, analogs = start(site, "--still"), true_analogs(site)
    write_rows(site.logs / "points.csv", [
        {"ioa": ioa, "scale": 0.5} | {name: row[name] for name in ("quantity", "bus", "branch", "sigma")}
        for ioa, row in enumerate(analogs, 1)])
    server = AnalogServer({ioa: 2 * row["value"] for ioa, row in enumerate(analogs, 1)})
    feeder = site.spawn("scada", server.address, "--points", site.logs / "points.csv", "--scan", 2)
    first = next_scan(watch)
    assert {"quantity": "kv", "bus": analogs[0]["bus"], "reason": "not good"}.items() <= next(
        one for one in first["measurements"] if one["reason"] == "not good").items()
    assert Api(site).get("topology")["feed"] is None, "analogs alone vouch for no switch"

    site.kill("gateway-1")
    killed = time.time()
    last = next_scan(watch, lambda one: datetime.fromisoformat(one["time"]).timestamp() > killed + 12)
    between = [one for one in watch.records() if first["time"] <= one["time"] <= last["time"]]
    assert len(between) >= 4 and all(one["counts"]["telemetered"] > 100 for one in between)

    with server._lock:  # It falls silent, and keeps its link.
        next_scan(watch, lambda one: one["counts"]["telemetered"] == 0)
    end(feeder)
