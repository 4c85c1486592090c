"""`meridian output`, as Wireshark's dissector reads it."""

import binascii
import json
import math
import re
import socket
import struct
import subprocess
import time
from datetime import datetime

import pytest
from harness import PATIENCE_S, wait_for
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
    ends = (model["buses"]["number"][model["branches"][end][-1]] for end in ("from", "to"))
    cluster.run("switch", *ends, "open", "--circuit", model["branches"]["circuit"][-1])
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
    compared = refused = 0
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
                compared += 1
    assert compared >= 10 and refused >= 30
