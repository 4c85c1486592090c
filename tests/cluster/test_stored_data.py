"""What each release stored opens whole: its stopped site is upgraded, and reads give what it printed."""

import csv
import json
import re
import tarfile
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from harness import end, meridian, wait_for

FIXTURES = sorted((Path(__file__).parent / "released").glob("*.tar.xz"))
PASSING_DOUBT = re.compile("too few|yet to save")
PORT = re.compile(r"(?m)^(\w*port) = \d+")


def extend_certificates(credentials):
    """They last 825 days, and a fixture for ever. Only their dates change."""
    authority = serialization.load_pem_private_key((credentials / "authority.key").read_bytes(), None)
    for file in credentials.glob("*.pem"):
        text = file.read_bytes()
        old = x509.load_pem_x509_certificate(text)
        today = datetime.utcnow()
        new = x509.CertificateBuilder(
            old.issuer, old.subject, old.public_key(), old.serial_number,
            today - timedelta(days=1), today + timedelta(days=365), list(old.extensions),
        ).sign(authority, hashes.SHA256())
        pem = serialization.Encoding.PEM
        file.write_bytes(text.replace(old.public_bytes(pem), new.public_bytes(pem)))


def frames_in(lines):
    """Without the path that a frame came by first, and its delay: each store has its own."""
    return [row[:4] + row[6:] for row in csv.reader(lines)]


def includes(new, old):
    """Later releases may add fields to a record."""
    if isinstance(old, dict):
        return all(key in new and includes(new[key], value) for key, value in old.items())
    if isinstance(old, list):
        return len(new) == len(old) and all(map(includes, new, old))
    return new == old


def expect_the_old_reads(cluster, old):
    stores = cluster.names("store")
    wait_for(lambda: all(cluster.report(name)["caught_up"] for name in stores), "the catch-up")
    plan = json.loads((old / "reads.json").read_text())
    wait_for(lambda: not PASSING_DOUBT.search(cluster.run("history", *plan["span"], check=False).stderr),
             "the estimators to account for their estimates")
    reads = {name: cluster.run(command, *plan["span"], *options, check=command == "export")
             for name, (command, *options) in plan["reads"].items()}
    # A fixture ends with a kill of all estimators, so they mark their last seconds.
    if (history := reads["history.jsonl"]).returncode != 0:
        [doubt] = history.stderr.partition("may be incomplete:")[2].strip().splitlines()
        assert doubt.startswith("it is unknown whether all published estimates were saved")
    printed = {name: read.stdout.splitlines() for name, read in reads.items()}
    assert printed["readings.csv"] == (old / "readings.csv").read_text().splitlines()
    assert frames_in(printed["frames.csv"]) == frames_in((old / "frames.csv").read_text().splitlines())
    records = list(map(json.loads, (old / "history.jsonl").read_text().splitlines()))
    # The fixture's switch made a second model, or since 0.4 a switching state.
    if "with_logs" in plan:
        assert records and all("switching" in record for record in records)
    else:
        assert len({record["model"] for record in records}) > 1
    assert len(printed["history.jsonl"]) == len(records)
    for line, record in zip(printed["history.jsonl"], records):
        assert includes(json.loads(line), record), (line, record)

    if "events.jsonl" in printed:
        told = {event["id"]: event for event in map(json.loads, printed["events.jsonl"])}
        for event in map(json.loads, (old / "events.jsonl").read_text().splitlines()):
            lasting = "id", "kind", "time", "raised", "bus", "limit", "acknowledged"
            assert includes(told[event["id"]], {key: event[key] for key in lasting})

    replayed = list(csv.DictReader(cluster.run("replay", *plan["span"], check=False).stdout.splitlines()))
    assert len(replayed) == len(records) and {row["release"] for row in replayed} == {"older"}
    assert {row["outcome"] for row in replayed} <= {"confirmed", "within tolerance"}

    deleted = cluster.run("export", *plan["deleted"], check=False)
    assert deleted.returncode == 3 and "retention" in deleted.stderr


def take_place_of(cluster, folder):
    """A new site lends its free ports."""
    ports = iter(match[0] for match in PORT.finditer((cluster.folder / "meridian.toml").read_text()))
    cluster.folder.rename(folder.with_name("unused"))
    folder.rename(cluster.folder)
    config = cluster.folder / "meridian.toml"
    config.write_text(PORT.sub(lambda _: next(ports), config.read_text()))
    extend_certificates(cluster.folder / "credentials")


def unpack(commit, tmp_path):
    with tarfile.open(FIXTURES[0].with_name(f"{commit}.tar.xz")) as archive:
        archive.extractall(tmp_path / "old")
    return tmp_path / "old"


def start_and_upgrade(cluster):
    up = cluster.spawn("up")
    wait_for(lambda: all(node["up"] for node in cluster.status()["nodes"]), "every node to answer")
    wait_for(lambda: all(node["detail"]["site"]["current"] for node in cluster.status()["nodes"]), "links")
    cluster.run("upgrade")
    cluster.wait_up()
    return up


@pytest.mark.parametrize("commit", ["87462669", "0cfec84e"])
@pytest.mark.parametrize("folder", ["site", "restored"])
def test_a_released_site_and_its_backup_have_the_last_frames(make_cluster, tmp_path, folder, commit):
    old = unpack(commit, tmp_path)
    assert "All of it is sound" in meridian("backup", "verify", old / "backup").stdout
    meridian("restore", old / "backup", old / "restored")
    cluster = make_cluster("--grid", old / "ring.m")
    take_place_of(cluster, old / folder)
    start_and_upgrade(cluster)
    span = json.loads((old / "reads.json").read_text())["with_logs"]
    wait_for(lambda: all(cluster.report(name)["caught_up"] for name in cluster.names("store")), "catch-up")
    expected = (old / "with-logs.csv").read_text()
    exported = cluster.run("export", *span, check=False)
    assert expected.count("\n") > 100 and exported.stdout == expected
    # The stores were killed together, before the last frames had receipts.
    [doubt] = exported.stderr.partition("may be incomplete:")[2].strip().splitlines()
    assert exported.returncode == 3 and "unknown whether more frames were saved" in doubt


@pytest.mark.parametrize("commit", [path.name.split(".")[0] for path in FIXTURES])
def test_a_released_site_opens_and_reads_as_it_did(make_cluster, tmp_path, commit):
    old = unpack(commit, tmp_path)
    for kind in "*.segment", "*.log", "expired", "ledger", "change-*":
        assert list((old / "site" / "data").glob(f"*/{kind}")), kind

    cluster = make_cluster("--grid", old / "ring.m")
    take_place_of(cluster, old / "site")

    up = start_and_upgrade(cluster)
    expect_the_old_reads(cluster, old)
    simulator = cluster.simulate()
    cluster.wait_ready()
    cluster.watch().next(lambda record: record["type"] == "estimate")
    expect_the_old_reads(cluster, old)
    end(simulator)
    end(up)
    cluster.up()
    expect_the_old_reads(cluster, old)


def test_the_frames_that_a_released_concentrator_held_or_kept_waiting_are_archived(make_cluster, tmp_path):
    old = unpack("0cfec84e", tmp_path) / "devices"
    cluster = make_cluster("--grid", old / "grid.m")
    take_place_of(cluster, old / "site")
    start_and_upgrade(cluster)

    def archived(start, until):
        span = (datetime.fromtimestamp(time, timezone.utc).isoformat() for time in (start, until))
        done = cluster.run("export", "--from", next(span), "--to", next(span), check=False)
        return len({(row["time"], row["station"]) for row in csv.DictReader(done.stdout.splitlines())})

    stations, rate = 3, 10
    for kind, (start, until) in json.loads((old / "spans.json").read_text()).items():
        wait_for(lambda: archived(start, until) == stations * rate * (until - start), f"the {kind} frames")
