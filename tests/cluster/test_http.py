"""The gateways' HTTP interface: what it answers, to whom, and what strangers can cost it."""

import cmath
import csv
import http.client
import io
import json
import math
import os
import re
import socket
import ssl
import time
from contextlib import ExitStack, suppress
from datetime import datetime, timedelta
from pathlib import Path
from urllib.parse import urlencode, urlsplit

import jsonschema
import pytest
import yaml
from harness import ROOT, read_rows, wait_for, write_rows
from http_client import Api, operator_api, start_real_site

DESCRIPTION = yaml.safe_load((ROOT / "docs" / "openapi.yaml").read_text())
STATUSES = DESCRIPTION["components"]["schemas"]["status"]["enum"]
CHANGES = (
    {"action": "acknowledge", "incident": "link:1:2027-01-05T12:00:00Z"},
    {"action": "switch", "bus": 1, "to_bus": 2, "closed": False},
    {"action": "tap", "bus": 1, "to_bus": 2, "tap": 1.01},
    {"action": "drain", "concentrator": "concentrator-1"},
    {"action": "ban", "concentrator": "concentrator-1"},
)


def span_before(record, seconds=1):
    """Ends just after the record, whose timestamp may be the first that has any frames."""
    end = datetime.fromisoformat(record["time"]) + timedelta(milliseconds=1)
    start = end - timedelta(seconds=seconds)
    return {"from": start.strftime("%Y-%m-%dT%H:%M:%S.%fZ"), "to": end.strftime("%Y-%m-%dT%H:%M:%S.%fZ")}


def as_json_schema(node):
    if not isinstance(node, dict):
        return node
    plain = {key: as_json_schema(value) for key, value in node.items()}
    return plain | {"type": [node["type"], "null"]} if node.get("nullable") else plain


def test_the_description_is_valid_openapi():
    schema = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")
    jsonschema.validate(DESCRIPTION, json.loads(schema.read_text()))


def test_every_route_answers_as_described(cluster):
    api = operator_api(cluster)
    assert yaml.safe_load(api.open("/openapi.yaml")) == DESCRIPTION
    assert api.change(**CHANGES[0]).status == 200
    cluster.run("disturb", "lost-links")
    wait_for(lambda: api.get("incidents"), "an incident")
    span = span_before(wait_for(lambda: json.loads(api.open("live").readline()), "a record"))
    derived = {"flows": "true", "angles": "1,2,3"}
    queries = {
        "/live": derived,
        "/estimates": span | derived,
        "/readings": span,
        "/trend": span,
        "/completeness": span,
    }
    for path, methods in DESCRIPTION["paths"].items():
        described = methods["get"]["responses"]["200"]
        described = DESCRIPTION["components"]["responses"]["records"] if "$ref" in described else described
        with api.open(path[1:], **queries.get(path, {})) as response:
            assert response.status == 200, (path, response.read())
            kind = response.headers.get_content_type()
            schema = described["content"][kind]["schema"] | {"components": DESCRIPTION["components"]}
            line = response.readline().decode()
        jsonschema.validate(json.loads(line) if "json" in kind else line, as_json_schema(schema))


def test_flows_and_angles_match_a_calculation_from_the_case_file(cluster):
    record = Api(cluster).whole_estimate(flows="true", angles="1,50,100")
    buses = {bus["bus"]: bus for bus in record["buses"]}
    voltage = {number: cmath.rect(bus["vm"], math.radians(bus["va"])) for number, bus in buses.items()}

    def worse(*numbers):
        return max((buses[number]["status"] for number in numbers), key=STATUSES.index)

    table = re.search(r"mpc.branch = \[(.*?)\];", (cluster.folder / "grid.m").read_text(), re.DOTALL)[1]
    rows = [[float(cell) for cell in row.split()] for row in table.split(";") if row.strip()]
    assert len(rows) == len(record["flows"]) > 100
    doubted = {entry["branch"] for entry in record["measurements"] if "branch" in entry}
    signed = {row["station"] for row in read_rows(cluster.folder / "stations.csv") if row["signed"] != "no"}
    named = {(str(entry.get("station")), entry.get("channel")) for entry in record["measurements"]}
    readers = [set() for _ in rows]  # A current's name ends in its branch's row.
    for row in read_rows(cluster.folder / "channels.csv"):
        if row["kind"] == "I" and not named & {(row["station"], None), (row["station"], row["channel"])}:
            readers[int(row["channel"].partition("_")[2]) - 1].add(row["station"])
    for (near, far, r, x, b, _, _, _, tap, shift, *_), flow, read_by in zip(rows, record["flows"], readers):
        # An ideal transformer, which loses nothing, and then a pi section.
        tap, shift = flow.get("ratio", tap), flow.get("shift", shift)
        inner = voltage[near] / cmath.rect(tap or 1, math.radians(shift))
        power = 100 * inner * ((inner - voltage[far]) / complex(r, x) + inner * 0.5j * b).conjugate()
        assert (flow["bus"], flow["to_bus"]) == (near, far)
        if {name: flow[name] for name in ("bus", "to_bus", "circuit")} in record["taps"]:
            assert flow["status"] == "unobservable" and not read_by
        elif f"{flow['bus']}-{flow['to_bus']}/{flow['circuit']}" not in doubted:
            rounding = 100 * 1e-6 / abs(complex(r, x))
            assert complex(flow["mw"], flow["mvar"]) == pytest.approx(power, abs=0.001 + rounding)
            shown = "anchored" if read_by & signed else "checked" if len(read_by) > 1 else "unchecked"
            shown = shown if read_by else "contested"
            assert flow["status"] == max(worse(near, far), shown, key=STATUSES.index)
    for angle, number in zip(record["angles"], (50, 100), strict=True):
        assert angle["degrees"] == pytest.approx(
            math.remainder(buses[number]["va"] - buses[1]["va"], 360), abs=1e-3
        )
        assert angle["status"] == worse(1, number)


def test_roles_tokens_and_revocation(make_cluster):
    cluster = start_real_site(make_cluster, "--rate", 10)

    def with_token(name, role):
        token = cluster.run("user add", name, "--role", role, "--token").stdout.split()[-1]
        api = Api(cluster, token=token)
        wait_for(lambda: api.open("session").status == 200, "the gateway to hear of the token")
        return api

    for stranger in (Api(cluster), Api(cluster, token="guess"), Api(cluster, holder="concentrator-1")):
        assert stranger.open("/").status == stranger.open("/console.js").status == 200
        assert {stranger.open(path[1:]).status for path in DESCRIPTION["paths"]} == {401}
        assert stranger.open("/metrics").status == stranger.change(**CHANGES[3]).status == 401

    viewers = {"wall": with_token("wall", "viewer"), "viewer": Api(cluster, holder="viewer")}
    operator = with_token("shift", "operator")
    before = operator.get("changes")
    assert {viewer.change(**change).status for viewer in viewers.values() for change in CHANGES} == {403}
    assert operator.get("changes") == before
    assert operator.change(**CHANGES[3], note="works").status == 200
    entry = wait_for(lambda: [one for one in operator.get("changes") if one["note"] == "works"], "the audit")[
        0
    ]
    assert (entry["user"], entry["role"]) == ("shift", "operator")

    for name, viewer in viewers.items():
        stream = viewer.open("live", buses="none")
        assert stream.readline()
        cluster.run("user remove", name)
        wait_for(lambda: viewer.open("session").status == 401, f"{name} to be shut out")
        with pytest.raises((http.client.IncompleteRead, OSError)):
            stream.read()


def test_other_sites_pages_get_nothing_from_a_trial_site(idle_cluster):
    api = Api(idle_cluster)
    other_gateway = Api(idle_cluster, "gateway-2").address.rstrip("/")
    for method in ("GET", "OPTIONS"):
        for origin, allowed in ((other_gateway, other_gateway), ("http://localhost:1", None), ("null", None)):
            response = api.open("session", headers={"Origin": origin}, method=method)
            assert response.headers["Access-Control-Allow-Origin"] == allowed
    assert api.open("session", headers={"Host": "rebound.example"}).status == 401
    assert api.open("changes", json.dumps(CHANGES[3]).encode(), {"Content-Type": "text/plain"}).status == 415
    assert api.get("session")["role"] == "viewer"
    assert {api.change(**change).status for change in CHANGES} == {403}
    assert api.get("changes") == []


def test_wrong_and_oversized_requests_are_refused_with_the_cause(idle_cluster):
    api = operator_api(idle_cluster)
    before = api.get("changes")
    day = {"from": "2027-01-05T00:00:00Z", "to": "2027-01-06T00:00:00Z"}
    for path, query, cause in (
        ("live", {"bus": 1}, "unknown parameter"),
        ("live", {"buses": 99999}, "no bus 99999"),
        ("live", {"every": 0}, "every takes"),
        ("live", {"angles": 1}, "reference bus"),
        ("estimates", day, "at most 3600"),
        ("estimates", {"time": "noon"}, "time takes"),
        ("readings", {"from": day["to"], "to": day["from"]}, "before"),
        ("trend", day | {"points": 10**6}, "points takes"),
    ):
        response = api.open(path, **query)
        assert response.status == 400 and cause in json.load(response)["error"], (path, query)
    as_json = {"Content-Type": "application/json"}
    for body in (b"{", b"[" * 60_000, b"[" * 30_000 + b"]" * 30_000, b'{"action": "switch"}'):
        assert api.open("changes", body, as_json).status == 400
    nested = b'{"action": "tap", "bus": 1, "to_bus": 2, "tap": 1, "shift_degrees": %s}'
    assert api.open("changes", nested % (b"[" * 30_000 + b"]" * 30_000), as_json).status == 400
    for bus in (1.5, 2**32 + 1):
        assert api.change(**CHANGES[1] | {"bus": bus}).status == 400
    for change, stray in zip(CHANGES, ("time", "at", "shift", "time", "off")):
        response = api.change(**change, **{stray: "2030-01-01T00:00:00Z"})
        assert response.status == 400 and stray in json.load(response)["error"]
    assert api.open("changes", json.dumps(CHANGES[3]).encode(), as_json, on="false").status == 400
    assert api.open("changes", b" " * 70_000, as_json).status == 413
    assert api.open("nothing").status == 404
    assert api.get("changes") == before


def test_a_name_like_a_formula_stays_text_in_exports(make_cluster, tmp_path):
    source = make_cluster().folder
    channels = read_rows(source / "channels.csv")
    channels[0]["channel"] = "=1+cmd"
    write_rows(tmp_path / "channels.csv", channels)
    tables = "--stations", source / "stations.csv", "--channels", tmp_path / "channels.csv"
    cluster = make_cluster("--grid", source / "grid.m", *tables)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    api = Api(cluster)
    span = span_before(api.whole_estimate())

    def exported():
        text = api.open("readings", stations=channels[0]["station"], **span).read().decode()
        return {row["channel"] for row in csv.DictReader(io.StringIO(text)) if "cmd" in row["channel"]}

    assert wait_for(exported, "the archive") == {"'=1+cmd"}
    assert "=1+cmd" in api.get("model")["channels"]["name"]


def test_idle_and_flooding_strangers_hold_few_descriptors_and_stop_no_stream(cluster):
    api = Api(cluster)
    address = urlsplit(api.address)
    gateway = Path(f"/proc/{cluster.node('gateway-1')['pid']}")
    stream = api.open("live", buses="none")
    usual = len(os.listdir(gateway / "fd"))
    most = 0
    with ExitStack() as stack:
        for number in range(800):
            stranger = stack.enter_context(socket.create_connection((address.hostname, address.port)))
            stranger.setblocking(False)
            with suppress(OSError):
                stranger.send(
                    (b"", b"GET / HTTP/1.1\r\nX: ", b"GET /console.js HTTP/1.1\r\n\r\n" * 2000)[number % 3]
                )
            most = max(most, len(os.listdir(gateway / "fd")))
        assert api.get("session")["gateway"] == "gateway-1"
        assert max(most, len(os.listdir(gateway / "fd"))) < usual + 400
        wait_for(lambda: len(os.listdir(gateway / "fd")) < usual + 10, "idle strangers to be dropped")

    # The user's stream is older than any stranger, and has a record for every timestamp since.
    end_s, times_s, estimates = time.time(), [0.0], 0
    while times_s[-1] < end_s:
        record = json.loads(stream.readline())
        times_s.append(datetime.fromisoformat(record["time"]).timestamp())
        estimates += record["type"] == "estimate"
    assert {round(60 * (later - earlier)) for earlier, later in zip(times_s[1:], times_s[2:])} == {1}
    assert estimates > len(times_s) / 2


def test_a_slow_reader_is_told_what_it_missed(cluster):
    api = Api(cluster)
    address = urlsplit(api.address)
    connection = http.client.HTTPConnection(address.hostname, address.port, timeout=60)
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    connection.sock.connect((address.hostname, address.port))
    connection.request("GET", "/api/v1/live?flows=true")
    stream = connection.getresponse()
    with api.open("live", flows="true") as prompt_stream:
        passed = []
        while sum(passed) < 12e6:  # More than the gateway and the kernel hold for one reader.
            passed.append(len(prompt_stream.readline()))
    records = [json.loads(stream.readline()) for _ in passed]
    slots = [round(60 * datetime.fromisoformat(record["time"]).timestamp()) for record in records]
    assert slots == list(range(slots[0], slots[0] + len(slots)))
    assert any(record.get("reason") == "the subscriber read too slowly" for record in records)


def test_a_whole_answer_to_http_1_0_over_tls_has_a_length_or_the_closure_alert(make_cluster):
    cluster = start_real_site(make_cluster)
    api = Api(cluster, holder="viewer")
    tls = ssl.create_default_context(cafile=cluster.folder / "credentials" / "authority.crt")
    tls.load_cert_chain(cluster.folder / "credentials" / "viewer.pem")
    tls.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    address = urlsplit(api.address)

    def is_streamed():
        query = urlencode(span_before(api.whole_estimate(), 60) | {"allow_incomplete": "true"})
        with tls.wrap_socket(socket.create_connection((address.hostname, address.port)),
                             server_hostname=address.hostname, suppress_ragged_eofs=False) as link:
            link.sendall(f"GET /api/v1/readings?{query} HTTP/1.0\r\n\r\n".encode())
            with http.client.HTTPResponse(link) as answer:
                answer.begin()
                answer.read()
                return answer.status == 200 and "Content-Length" not in answer.headers

    wait_for(is_streamed, "an answer that is too long to be sent at once")
