"""`meridian output` and `meridian forward`, as Wireshark's dissector reads them."""

import binascii
import csv
import json
import math
import re
import socket
import struct
import subprocess
import time
from datetime import UTC, datetime

import pytest
from harness import PATIENCE_S, read_rows, wait_for
from http_client import Api

SEND_CONFIGURATION, START = 5, 2


def command(code):
    frame = struct.pack(">HHHIIH", 0xAA41, 18, 1, int(time.time()), 0, code)
    return frame + struct.pack(">H", binascii.crc_hqx(frame, 0xFFFF))


def read_frame(stream):
    head = stream.read(4)
    return head + stream.read(int.from_bytes(head[2:], "big") - 4)


def dissect(frames, folder):
    (folder / "frames.txt").write_text("".join(f"000000 {frame.hex(' ')}\n" for frame in frames))
    subprocess.run(
        ["text2pcap", "-q", "-T", "4712,50000", "frames.txt", "frames.pcap"], cwd=folder, check=True
    )
    shown = subprocess.check_output(["tshark", "-r", "frames.pcap", "-O", "synphasor"], cwd=folder, text=True)
    assert "Malformed" not in shown and shown.count("Checksum Status: Good") == len(frames)
    return re.split(r"^Frame \d+:", shown, flags=re.MULTILINE)[1:]


def test_tshark_reads_chosen_buses_and_sees_what_is_invalid(cluster, tmp_path):
    api = Api(cluster)
    kv = dict(zip(*map(api.get("model")["buses"].get, ("number", "kv"))))
    states = api.whole_estimate()["buses"]
    buses = [
        next(bus["bus"] for bus in states if bus["status"] == wanted) for wanted in ("anchored", "unchecked")
    ]
    listed = ",".join(map(str, buses))
    watch = cluster.watch("--buses", listed)
    watch.next()
    notice = tmp_path / "output.txt"
    cluster.spawn(
        "output", "--buses", listed, "--port", 0, "--rate", 10, "--status", "checked", output=notice
    )
    port = int(wait_for(lambda: re.search(r":(\d+)\n", notice.read_text()), "the port")[1])

    # Nothing is valid until the output has learned of this model.
    model = api.get("model")
    cluster.change_model()
    watch.next(lambda record: record["model"] != model["hash"], "the new model")

    with socket.create_connection(("127.0.0.1", port), PATIENCE_S) as link, link.makefile("rb") as stream:
        link.sendall(command(SEND_CONFIGURATION) + command(START))
        frames = [read_frame(stream)]

        def enough_are_valid():
            frames.extend(read_frame(stream) for _ in range(10))
            return sum(frame[14] >> 6 == 0 for frame in frames[1:]) >= 20

        wait_for(enough_are_valid, "valid frames")
        cluster.kill("estimator-1", "estimator-2", "estimator-3")
        killed_s = time.time()
        while struct.unpack_from(">I", frames[-1], 6)[0] < killed_s + 1:
            frames.append(read_frame(stream))
    configuration, *data = dissect(frames, tmp_path)
    assert all(f"BUS {bus} " in configuration for bus in buses)

    records = {round(10 * datetime.fromisoformat(r["time"]).timestamp(), 2): r for r in watch.records()}
    tenths = [
        round(10 * s + (f & 0xFFFFFF) / 1e5) for s, f in (struct.unpack_from(">II", f, 6) for f in frames[1:])
    ]
    assert tenths == list(range(tenths[0], tenths[0] + len(data)))
    compared = refused = with_frequency = 0
    for tenth, shown in zip(tenths, data):
        record = records.get(tenth, {})
        for bus, block in zip(buses, shown.split('Station: "')[1:], strict=True):
            state = next((one for one in record.get("buses", ()) if one["bus"] == bus), None)
            valid = "00.. .... .... .... = Data error" in block
            if tenth > 10 * killed_s or (state and state["status"] not in ("anchored", "checked")):
                assert not valid and "nan" in block, block
                refused += 1
            elif state and valid:
                volts, degrees = map(
                    float, re.search(r'Phasor #1: ".*", +([\d.]+)V ∠ *(-?[\d.]+)°', block).groups()
                )
                assert volts == pytest.approx(
                    state["vm"] * kv[bus] * 1e3 / math.sqrt(3), rel=1e-6
                ), json.dumps(state)
                assert math.remainder(degrees - state["va"], 360) == pytest.approx(0, abs=0.001)
                rest, bound = block.split("BOUND PU")
                assert ("nan" not in bound) == (state["status"] == "anchored"), block
                with_frequency += "nan" not in rest
                compared += 1
    assert compared >= 10 and refused >= 30
    assert with_frequency > 0.8 * compared  # An area whose stations are all late has none.


def test_tshark_reads_forwarded_stations_as_the_archive_has_them(cluster, tmp_path):
    Api(cluster).whole_estimate()
    rows = read_rows(cluster.folder / "stations.csv")
    stations = [next(row["station"] for row in rows if row["signed"] == signed) for signed in ("yes", "no")]
    notice = tmp_path / "forward.txt"
    cluster.spawn("forward", "--stations", ",".join(stations), "--port", 0, "--wait-ms", 1000, output=notice)
    port = int(wait_for(lambda: re.search(r":(\d+)\n", notice.read_text()), "the port")[1])
    with socket.create_connection(("127.0.0.1", port), PATIENCE_S) as link, link.makefile("rb") as stream:
        link.sendall(command(SEND_CONFIGURATION) + command(START))
        frames = [read_frame(stream) for _ in range(30)]
        cluster.kill(next(row for row in rows if row["station"] == stations[1])["concentrators"].split()[0])
        frames += [read_frame(stream) for _ in range(120)]
    forwarded = {}
    for frame, shown in zip(frames, dissect(frames, tmp_path)):
        second, fraction = struct.unpack_from(">II", frame, 6)
        if frame[1] >> 4 == 0:
            forwarded[60 * second + round(fraction * 60e-6)] = shown.split('Station: "')[1:]
    assert list(forwarded) == list(range(min(forwarded), max(forwarded) + 1))

    span = [datetime.fromtimestamp(slot / 60, UTC).isoformat() for slot in (min(forwarded), max(forwarded))]
    exported = cluster.run("export", "--from", span[0], "--to", span[1], "--stations", ",".join(stations),
                           "--format", "signals").stdout
    phasors = [row for row in csv.DictReader(exported.splitlines()) if row["kind"] == "phasor"]
    assert len(phasors) > 200
    for row in phasors:
        blocks = forwarded[round(60 * datetime.fromisoformat(row["time"]).timestamp())]
        block = blocks[stations.index(row["station"])]
        size, degrees = re.search(rf'"{row["signal"]} *", +([\d.]+)[VA] ∠ *(-?[\d.]+)°', block).groups()
        assert float(size) == pytest.approx(float(row["value"]), rel=1e-6, abs=1e-3)
        assert math.remainder(float(degrees) - float(row["angle"]), 360) == pytest.approx(0, abs=0.001)
