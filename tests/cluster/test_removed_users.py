"""Once `user remove` has returned, that user does nothing more."""

import http.client
import json
import time
import urllib.parse
from contextlib import closing
from datetime import datetime, timedelta, timezone

import pytest
from harness import PATIENCE_S, Cluster, wait_for
from http_client import Api, operator_token


def connect(api: Api) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(urllib.parse.urlparse(api.address).netloc, timeout=PATIENCE_S)


def acknowledge(connection: http.client.HTTPConnection, token: str, incident: int) -> None:
    body = json.dumps({"action": "acknowledge", "incident": str(incident)})
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    connection.request("POST", "/api/v1/changes", body, headers)


def times_of_changes(cluster: Cluster) -> list[datetime]:
    entries = map(json.loads, cluster.run("audit", "--json").stdout.splitlines())
    return [datetime.fromisoformat(entry["time"]) for entry in entries if entry["user"] == "tester"]


def test_changes_that_wait_at_a_gateway_are_refused(idle_cluster):
    token = operator_token(idle_cluster)
    api = Api(idle_cluster, token=token)
    connections = [connect(api) for _ in range(200)]
    for incident, connection in enumerate(connections):
        acknowledge(connection, token, incident)
    idle_cluster.run("user remove", "tester")
    removed = datetime.now(timezone.utc)
    statuses = []
    for connection in connections:
        with closing(connection):
            statuses.append(connection.getresponse().status)
    made = times_of_changes(idle_cluster)
    assert [time for time in made if time > removed] == []
    assert statuses.count(200) == len(made)


def test_a_gateway_that_missed_the_removal_takes_no_change(idle_cluster):
    token = operator_token(idle_cluster)
    with closing(connect(Api(idle_cluster, token=token))) as connection:
        idle_cluster.pause("gateway-1")
        idle_cluster.run("user remove", "tester")
        time.sleep(2)  # Its links time out, so that it wakes to the request before the news.
        acknowledge(connection, token, 1)
        idle_cluster.resume("gateway-1")
        assert connection.getresponse().status == 401
    assert times_of_changes(idle_cluster) == []


def test_a_download_is_cut_off(make_cluster):
    cluster = make_cluster("--buses", 300)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    api = Api(cluster, token=operator_token(cluster))
    start = datetime.now(timezone.utc)
    time.sleep(10)  # For more than the sockets and the gateway's queue hold.
    span = {"from": start.isoformat(), "to": (start + timedelta(seconds=10)).isoformat()}
    with api.open("readings", allow_incomplete="true", **span) as download:
        assert download.status == 200
        cluster.run("user remove", "tester")
        wait_for(lambda: api.open("session").status == 401, "the gateway to know")
        with pytest.raises((http.client.IncompleteRead, ConnectionError)):
            download.read()


def test_only_a_user_can_be_removed_as_one(idle_cluster):
    for name in ("estimator-1", "station-1"):
        assert "is no user" in idle_cluster.run("user remove", name, check=False).stderr
    assert idle_cluster.run("audit").stdout == ""
