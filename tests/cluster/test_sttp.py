"""STTP out and in, on running sites."""

import csv
import math
import re
import shutil
import socket
import ssl
import subprocess
import time
import uuid
from datetime import UTC, datetime

import pytest
from harness import ROOT, end, free_port, meridian, read_rows, wait_for, write_rows
from sttp_client import CALCULATED, DOUBTED, METADATA, Subscriber


def slot_of(text):
    return round(60 * datetime.fromisoformat(text).timestamp())


def exported_phasors(cluster, stations, first, last):
    """Gives {(slot, the start of its tags): (magnitude, angle)}, once the archive has them."""
    span = [datetime.fromtimestamp(slot / 60, UTC).isoformat() for slot in (first - 0.5, last + 0.5)]

    def rows():
        done = cluster.run("export", "--from", span[0], "--to", span[1], "--stations", ",".join(stations),
                           "--format", "signals", check=False)
        found = [row for row in csv.DictReader(done.stdout.splitlines()) if row["kind"] == "phasor"]
        frames = {(row["time"], row["station"]) for row in found}
        return len(frames) == len(stations) * (last - first + 1) and found

    found = wait_for(rows, "every frame to be archived")
    phasors = {(slot_of(row["time"]), f"STATION_{row['station']}-{row['signal']}"):
               (float(row["value"]), float(row["angle"])) for row in found}
    assert len(phasors) == len(found) and not any("conflict" in row["quality"] for row in found)
    return phasors


def start_stream(cluster, *options):
    notice = cluster.logs / f"stream-{time.monotonic_ns()}.txt"
    process = cluster.spawn("forward", *options, output=notice)
    return process, int(wait_for(lambda: re.search(r":(\d+)\n", notice.read_text()), "the port")[1])


def make_certificate(site):
    """As docs/use/sttp.md says."""
    folder = site / "partners"
    folder.mkdir()
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout own.pem -out own.crt"
                   " && cat own.crt >> own.pem", shell=True, cwd=folder, check=True, capture_output=True)
    return folder


def tls_as(folder):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.load_cert_chain(folder / "own.pem")
    return context


def test_a_subscriber_gets_what_the_site_has_whatever_its_neighbours_do(cluster):
    watch = cluster.watch("--buses", "all")
    watch.next()
    _, port = start_stream(cluster, "--protocol", "sttp", "--stations", "1,2", "--buses", "all", "--flows",
                           "--port", 0, "--wait-ms", 5000)
    subscriber, greedy, garbled = (Subscriber(port) for _ in range(3))
    with pytest.raises(ValueError, match='no column "Colour"'):
        subscriber.subscribe("Colour = 'red'")
    subscriber.subscribe("FILTER ActiveMeasurements WHERE True")
    values = subscriber.read(20)

    greedy.link.sendall(bytes([0, 0, 0, 1, METADATA]) * 5000)  # It never reads the answers.
    garbled.link.sendall(b"\xff" * 100)
    with pytest.raises(ConnectionError):
        garbled.read(1)
    values |= subscriber.read(240)

    slots = sorted(slot for slot, tag in values if tag == "STATION_1:FREQ")
    assert slots == list(range(slots[0], slots[-1] + 1))
    for (slot, tag), (size, angle) in exported_phasors(cluster, ["1", "2"], slots[0], slots[-1]).items():
        assert values[slot, tag + ":MAG"] == (pytest.approx(size, rel=2e-7), 0)
        assert values[slot, tag + ":ANG"] == (pytest.approx(angle, rel=2e-7), 0)

    statuses = set()
    for record in watch.records():
        for bus in record.get("buses", ()):
            if sent := values.get((slot_of(record["time"]), f"BUS_{bus['bus']}-V:ANG")):
                statuses.add(bus["status"])
                if bus["status"] not in ("anchored", "checked"):
                    assert math.isnan(sent[0])
                elif not math.isnan(sent[0]):  # The stream's own subscription may have had a skip.
                    assert sent == (pytest.approx(bus["va"], abs=1e-3), CALCULATED)
                    statuses.add("compared")
    assert {"compared", "unchecked"} <= statuses
    assert all(flags & DOUBTED for value, flags in values.values() if math.isnan(value))
    assert any(abs(value) > 1 for (_, tag), (value, _) in values.items() if tag.endswith(":MW"))


def test_a_partner_archives_its_own_stations_once_and_nobody_else_gets_in(make_cluster, tmp_path):
    (tmp_path / "stations.csv").write_text("station\n1\n2\n3\n")
    (tmp_path / "channels.csv").write_text(
        "station,channel,kind,bus,to_bus\n1,V,V,1\n1,I,I,1,2\n2,V,V,2\n3,V,V,3\n")
    tables = ("--stations", tmp_path / "stations.csv", "--channels", tmp_path / "channels.csv")
    cluster = make_cluster("--grid", ROOT / "examples" / "five-buses" / "grid.raw", *tables)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    stations, port = ["1", "2"], free_port()
    ours, theirs = make_certificate(cluster.folder), make_certificate(tmp_path)
    shutil.copy(theirs / "own.crt", ours / "north.crt")
    shutil.copy(ours / "own.crt", theirs / "south.crt")
    write_rows(cluster.folder / "partners.csv", [
        {"partner": "north", "host": "127.0.0.1", "port": port, "status_port": free_port(),
         "stations": " ".join(stations), "wait_ms": 5000}])
    assert "Partner north: its stream is down" in cluster.run("status").stdout
    stream, _ = start_stream(cluster, "--partner", "north")

    for stranger in (None, tls_as(ours)):
        with pytest.raises(OSError):
            Subscriber(port, stranger)
    assert "127.0.0.1: its certificate is not the partner's" in cluster.run("status").stdout
    everything = Subscriber(start_stream(cluster, "--protocol", "sttp", "--stations", "all", "--port", 0)[1])
    partner = Subscriber(port, tls_as(theirs))
    partner.subscribe(";".join(str(uuid.UUID(bytes=signal)) for signal in everything.tags))
    assert {re.split("[-:]", tag)[0] for _, tag in partner.read(10)} == {"STATION_1", "STATION_2"}

    # The partner makes a site from what the probe drafts.
    probed = meridian("probe", f"sttp://127.0.0.1:{port}?partner=south", "--site", tmp_path, "--seconds", 0.5)
    _, drafted_stations, drafted_channels = re.split(r"\nFor \w+\.csv.*:\n", probed.stdout)
    channels = [row for row in read_rows(cluster.folder / "channels.csv") if row["station"] in stations]
    assert {(row["station"], row["channel"], row["kind"]) for row in channels} == {
        tuple(row[:3]) for row in csv.reader(drafted_channels.splitlines()[1:])}
    (tmp_path / "stations.csv").write_text(drafted_stations)
    write_rows(tmp_path / "channels.csv", channels)
    north = make_cluster("--grid", cluster.folder / "grid.m", *tables)
    shutil.copytree(theirs, north.folder / "partners")
    partner.link.shutdown(socket.SHUT_RDWR)
    north.up()

    def readers():
        return sum(one["values_sent"] > 0 for one in cluster.status()["partners"][0].get("subscribers", ()))

    def expect_the_same_archives(meanwhile=lambda: None):
        wait_for(lambda: readers() >= 2, "both paths")
        first = round(60 * time.time())
        meanwhile()
        sent, kept = (exported_phasors(site, stations, first, first + 90) for site in (cluster, north))
        assert kept == {key: pytest.approx(phasor, rel=3e-7) for key, phasor in sent.items()}

    north.wait_ready()
    north.watch("--buses", channels[0]["bus"]).next(lambda record: "vm" in record["buses"][0])
    expect_the_same_archives()
    end(stream)
    start_stream(cluster, "--partner", "north")
    first_path = read_rows(north.folder / "stations.csv")[0]["concentrators"].split()[0]
    expect_the_same_archives(lambda: north.kill(first_path))

    shutil.copy(ours / "own.crt", ours / "north.crt")
    wait_for(lambda: "Partner north: not connected" in cluster.run("status").stdout, "it to be shut out")
