"""The alert rules and the dashboard, against a real Prometheus that scrapes a real site over TLS."""

import json
import random
import re
import shutil
import subprocess
import urllib.parse
import urllib.request
from datetime import datetime, timezone
from pathlib import Path

import yaml
from harness import ROOT, end, free_port, meridian, read_rows, wait_for, write_rows
from http_client import start_real_site

MONITORING = ROOT / "monitoring"


def test_alerts_fire_when_they_should():
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)


def test_every_query_finds_series_that_nodes_export(make_cluster, request):
    cluster = start_real_site(make_cluster, "--rate", 10)
    shutil.copy(MONITORING / "alerts.yml", cluster.folder)
    shutil.copy(MONITORING / "prometheus.yml", cluster.folder)
    targets = [
        {"targets": [node["metrics"].split("/")[2]], "labels": {"node": node["name"], "role": node["role"]}}
        for node in cluster.status()["nodes"]
    ]
    (cluster.folder / "targets.json").write_text(json.dumps(targets))
    address = f"127.0.0.1:{free_port()}"
    options = "--config.file=prometheus.yml", "--storage.tsdb.path=metrics", f"--web.listen-address={address}"
    prometheus = subprocess.Popen(["prometheus", *options, "--log.level=warn"], cwd=cluster.folder)
    request.addfinalizer(lambda: end(prometheus))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def series_of(query):
        try:
            answer = opener.open(f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": query}))
        except OSError:
            return []
        return json.load(answer)["data"]["result"]

    wait_for(lambda: len(series_of("up == 1")) == len(targets), "every node to be scraped")
    for panel in json.loads((MONITORING / "dashboard.json").read_text())["panels"]:
        [target] = panel["targets"]
        found = wait_for(lambda: series_of(target["expr"]), panel["title"])
        assert set(re.findall(r"{{(\w+)}}", target["legendFormat"])) <= found[0]["metric"].keys()
    for group in yaml.safe_load((MONITORING / "alerts.yml").read_text())["groups"]:
        for rule in group["rules"]:
            selectors = re.findall(r"\b(?:meridian_\w+|up)\b(?:{[^}]*})?", rule["expr"])
            assert selectors and all(map(series_of, selectors)), rule["alert"]


def station_series(cluster, name):
    """One node's series for stations, by their name and labels."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(cluster.node(name)["metrics"]).read().decode()
    return {key: float(value) for key, value in re.findall(r"(?m)^meridian_station_(\S+) (\S+)$", text)}


def test_metrics_status_and_doctor_tell_of_silent_and_late_stations(make_cluster, tmp_path):
    cluster = make_cluster("--rate", 10)
    stations = read_rows(cluster.folder / "stations.csv")
    silent, late, sound = [row["station"] for row in stations[:4]], stations[4], stations[5]
    scenario = tmp_path / "troubles.toml"
    scenario.write_text(
        f'[[event]]\nwhat = "silence"\nstations = [{", ".join(silent)}]\n'
        f'[[event]]\nwhat = "delay"\nstations = [{late["station"]}]\ndelay_ms = 500\n'
    )
    cluster.up()
    wait_for(lambda: "none of the" in cluster.run("status").stdout, "status to say that all are silent")
    cluster.simulate("--scenario", scenario)
    # Until it starts all stations send, and the count passes through every number as they connect.
    starts = wait_for(lambda: re.search(r"the scenario starts at (\S+)", cluster.log_tails()), "the scenario")
    wait_for(lambda: datetime.now(timezone.utc) > datetime.fromisoformat(starts[1]), "its start")
    summary = f"{len(stations) - 5} of {len(stations)} stations send usable frames"
    wait_for(lambda: summary in cluster.run("status").stdout, "status to count five out")
    assert re.search(f"warning +stations +{summary}; not {silent[0]}, ", cluster.doctor())

    def at_concentrator(row):
        series = station_series(cluster, row["concentrators"].split()[0])
        label = f'station="{row["station"]}"'
        return {re.sub(f"{label},?", "", key): value for key, value in series.items() if label in key}

    # Before the scenario its frames were on time, for about as long as they have now been late.
    earlier = at_concentrator(late)
    late_ones, on_time = 'frames_total{arrival="late"}', 'frames_total{arrival="on_time"}'
    wait_for(lambda: at_concentrator(late)[late_ones] > earlier[late_ones] + 10, "more late frames")
    slow, prompt = at_concentrator(late), at_concentrator(sound)
    assert slow[on_time] == earlier[on_time]
    assert prompt[on_time] > prompt[late_ones]
    assert 0.3 < slow["delay_seconds_total{}"] / slow[late_ones] < 1
    assert prompt["due_frames_per_second{}"] == 10 and prompt["unlocked_frames_total{}"] == 0
    assert prompt["clock_error_seconds{}"] <= 1e-5
    key = f'named_total{{station="{silent[0]}",verdict="missing"}}'
    before = station_series(cluster, "gateway-1")[key]
    wait_for(lambda: station_series(cluster, "gateway-1")[key] > before, "the count to grow")


def test_an_estimator_tells_of_a_garbled_ledger_and_goes_on(cluster):
    cluster.kill("estimator-5")
    ledger = cluster.data_folder("estimator-5") / "ledger"
    ledger.write_bytes(random.Random(1).randbytes(ledger.stat().st_size))
    assert "ledger is damaged" not in cluster.log_tails()
    cluster.start("estimator-5")
    cluster.wait_ready()
    assert "ledger is damaged" in cluster.log_tails()


def test_estimate_points_at_sigmas_that_are_too_small(cluster, tmp_path):
    watch = cluster.watch("--buses", "none")
    first = watch.next(lambda record: not record["measurements"])["time"]
    span = "--from", first, "--to", watch.next()["time"]
    watch.next()
    (tmp_path / "readings.csv").write_text(cluster.run("export", *span, check=False).stdout)
    rows = read_rows(cluster.folder / "channels.csv")
    write_rows(tmp_path / "small.csv", [row | {"sigma": 1e-5, "sigma_rel": 1e-5} for row in rows])
    for channels, hinted in (cluster.folder / "channels.csv", False), (tmp_path / "small.csv", True):
        done = meridian(
            "estimate", "--grid", cluster.folder / "grid.m", "--stations", cluster.folder / "stations.csv",
            "--channels", channels, "--readings", tmp_path / "readings.csv", "--out", tmp_path / "out",
        )
        assert ("sigma_rel" in done.stderr) == hinted
