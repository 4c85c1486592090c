"""What the manual promises of commands and limits that no other test goes through."""

import re
import struct

from harness import meridian, read_rows, wait_for
from http_client import Api
from link import Link

SUBSCRIBE = 0x81


def test_full_stores_stop_no_estimate_and_still_answer_reads(make_cluster):
    cluster = make_cluster("--rate", 30, "--set", "disk_cap_mb=1")
    cluster.up()
    cluster.simulate()

    def full_stores() -> set[str]:
        nodes = cluster.status()["nodes"]
        return {node["name"] for node in nodes if node["detail"].get("problem") == "the disk is full"}

    def answers_while_three_stay_full():
        """Sealing makes a little room again and again, and the store then logs that it takes writes."""
        log = cluster.logs / "00-up.log"
        logged = len(log.read_text())
        if len(full := full_stores()) < 3:
            return None
        watch.next(lambda record: record["counts"]["unobservable"] == 0)
        export = cluster.run("export", "--from=-5m", "--to=now", check=False)
        doctor = cluster.run("doctor", check=False)
        full &= full_stores()
        full -= set(re.findall(r"(\S+) info: takes writes", log.read_text()[logged:]))
        return (export, doctor) if len(full) >= 3 else None

    watch = cluster.watch("--buses", "none")
    export, doctor = wait_for(answers_while_three_stay_full, "three stores to stay at their cap")
    assert export.stdout.count("\n") > 1
    assert doctor.returncode == 1 and "takes no writes: the disk is full" in doctor.stdout


def test_filters_limits_and_a_site_without_three_stores(make_cluster):
    cluster = make_cluster("--rate", 30)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    api = Api(cluster)

    watch = cluster.watch("--buses", "7,8", "--every", 10)
    assert [bus["bus"] for bus in watch.next()["buses"]] == [7, 8]
    watch.next()
    assert {record["time"][19:22] for record in watch.records()} <= {".00", ".33", ".66"}
    for option in "--buses", "--areas":
        refused = cluster.run("watch", option, 999_999, "--seconds", 30, check=False)
        assert refused.returncode == 1 and "999999" in refused.stderr
    refused = cluster.run("trend", "--from=-1h", "--to=now", "--stations=1", "--points=100001", check=False)
    assert refused.returncode and "100" in refused.stderr

    with Link(cluster, "gateway-1", "viewer") as link:
        assert link.is_heard()
        link.send(SUBSCRIBE, struct.pack("<?I", False, 300_000) + struct.pack("<i", 7) * 300_000 + bytes(18))
        assert not link.is_heard()

    cluster.kill("store-1", "store-2", "store-3")
    span = {"from": "2020-01-01T00:00:00Z", "to": "2020-01-01T00:00:01Z"}
    assert api.open("estimates", **span).status == 503
    assert api.open("estimates", **span, allow_incomplete="true").status == 200
    assert api.get("completeness", **span)["doubts"]
    unsafe = cluster.run("drain", "concentrator-1", check=False)
    assert unsafe.returncode == 1 and "Saved" not in unsafe.stdout


def test_up_starts_a_dead_node_again_if_asked(make_cluster):
    cluster = make_cluster()
    cluster.spawn("up", "--restart")
    before = wait_for(lambda: cluster.node("gateway-1").get("pid"), "the gateway")
    cluster.kill("gateway-1")
    wait_for(lambda: cluster.node("gateway-1").get("pid") not in (None, 0, before), "its restart")


def test_only_its_owner_can_read_a_secret(make_cluster):
    cluster = make_cluster()
    cluster.run("bundle", "--stations", 1)
    secrets = [f for f in cluster.folder.rglob("*") if f.suffix in (".key", ".pem")]
    assert len(secrets) > 40
    assert not [file for file in secrets if file.stat().st_mode & 0o077]


def test_a_converted_case_is_planned_and_the_plan_makes_a_site(make_cluster, tmp_path):
    case, copy, plan = tmp_path / "case.m", tmp_path / "copy" / "case.m", tmp_path / "plan"
    copy.parent.mkdir()
    meridian("import", "--buses", 100, "--out", case)
    meridian("import", case, "--out", copy)
    assert copy.read_bytes() == case.read_bytes()

    meridian("plan", "--grid", case, "--out", plan, "--seconds", 1)
    tables = [word for name in ("stations", "channels") for word in (f"--{name}", plan / f"{name}.csv")]
    site = make_cluster("--grid", case, *tables).folder
    assert len(read_rows(site / "stations.csv")) == len(read_rows(plan / "stations.csv"))

    stations = (site / "stations.csv").read_bytes()
    assert meridian("plan", site, "--afresh", "--out", site, "--seconds", 1, check=False).returncode == 1
    assert (site / "stations.csv").read_bytes() == stations
