"""The alert rules and the dashboard, against a real Prometheus that scrapes a real site over TLS."""

import json
import re
import shutil
import socket
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

import yaml
from harness import ROOT, end, wait_for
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
    with socket.create_server(("127.0.0.1", 0)) as unused:
        address = "%s:%d" % unused.getsockname()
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
