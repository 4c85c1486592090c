"""Sign-ins, refusals and reads of the archive are on record, with their users and addresses."""

import json
import shutil
import ssl
import urllib.error
from contextlib import suppress

from harness import Cluster, wait_for
from http_client import Api, operator_token, start_real_site
from link import Link


def rows(cluster: Cluster, **wanted):
    listed = map(json.loads, cluster.run("audit", "--access", "--json", check=False).stdout.splitlines())
    return [row for row in listed if all(row[key] == value for key, value in wanted.items())]


def first_row(cluster: Cluster, **wanted):
    return wait_for(lambda: rows(cluster, **wanted), f"a row with {wanted}")[0]


def test_links_and_exports_are_on_record_after_two_disks_are_lost(cluster):
    cluster.run("user add", "ana")
    export = "export", "--from=-6s", "--to=-1s"
    exported = wait_for(lambda: cluster.run(*export, user="ana", check=False).stdout.splitlines()[1:], "rows")
    read = first_row(cluster, kind="read", user="ana", what="frames")
    assert read["address"] == "127.0.0.1"
    times = sorted(line.split(",")[0] for line in exported)
    wait_for(
        lambda: any(
            row["data_from"] <= times[0] and times[-1] < row["data_to"]
            for row in rows(cluster, kind="read", user="ana", what="frames")
        ),
        "the span that was read",
    )
    cluster.run("user remove", "ana")
    with suppress(OSError), Link(cluster, "concentrator-1", "ana") as link:
        assert not link.is_heard()
    assert first_row(cluster, kind="refusal", user="ana")["nodes"] == ["concentrator-1"]
    assert first_row(cluster, kind="sign-in", user="ana")["what"] == "a link as viewer"

    def places():
        return {(row["kind"], node) for row in rows(cluster, user="ana") for node in row["nodes"]}

    wait_for(lambda: cluster.report("concentrator-1")["unsaved_accesses"] == 0, "three stores to sync it")
    before = places()
    cluster.kill("store-1", "store-2", "concentrator-1")
    for name in "store-1", "store-2":
        shutil.rmtree(cluster.data_folder(name))
    assert places() >= before
    assert cluster.run("audit", "--access", "--user", "ana").stdout.count('refusal user="ana"') == 1


def test_a_flood_of_wrong_tokens_is_counted_and_hides_nothing(idle_cluster):
    token = operator_token(idle_cluster)
    guesser = Api(idle_cluster, token="guess")
    for _ in range(300):
        with guesser.open("session") as answer:
            assert answer.status == 401
    query = {"stations": "1\n\x1b[2J", "from": "-2s", "to": "-1s"}
    Api(idle_cluster, token=token).open("readings", **query).close()
    wait_for(lambda: [row["count"] for row in rows(idle_cluster, kind="refusal")] == [300], "the count")
    read = first_row(idle_cluster, kind="read", user="tester")
    assert read["what"] == "/api/v1/readings from=-2s to=-1s stations=1\n\x1b[2J"
    assert first_row(idle_cluster, kind="sign-in", user="tester")["what"] == "HTTP as operator"
    text = idle_cluster.run("audit", "--access").stdout
    assert "\x1b" not in text and token not in text and "guess" not in text


def test_reads_of_analogs_and_scan_states_are_on_record(idle_cluster):
    api = Api(idle_cluster, token=operator_token(idle_cluster))
    for route in "analogs", "scan":
        api.open(route, time="-5s").close()
    asked = {"/api/v1/analogs time=-5s", "/api/v1/scan time=-5s"}
    wait_for(lambda: {row["what"] for row in rows(idle_cluster, kind="read", user="tester")} == asked, "both")


def test_another_sites_certificate_is_refused_on_record(make_cluster):
    cluster = start_real_site(make_cluster)
    foreign = make_cluster().folder / "credentials" / "admin.pem"
    shutil.copy(foreign, cluster.folder / "credentials" / "foreign.pem")
    with suppress(OSError), Link(cluster, "store-1", foreign, host=cluster.node("store-1")["host"]) as link:
        assert not link.is_heard()
    with suppress(ssl.SSLError, urllib.error.URLError, ConnectionError):
        Api(cluster, holder="foreign").get("session")
    for node in "store-1", "gateway-1":
        assert first_row(cluster, kind="refusal", user=None, nodes=[node])["what"].startswith("TLS: ")
