"""Runs `meridian demo` for a long time, then exports its whole archive while it goes on running.

    /usr/bin/python3 bench/archive/long_run.py build/meridian FOLDER [--seconds 600] [demo's options]

It exits with 1 unless every timestamp had one estimate, and every acknowledged frame came back exactly once.
It also has `meridian replay` confirm a second of estimates.
The simulator's record goes through a pipe, so only the site takes disk space: 60 MB/s at 11,000 buses.
"""

from __future__ import annotations

import argparse
import csv
import fcntl
import hashlib
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from collections import defaultdict
from datetime import datetime, timezone
from pathlib import Path
from typing import IO, Any, Protocol

import numpy as np
from numpy.typing import NDArray

RATE = 60
WARM_UP_S = 20  # A store has two windows in memory by then.
SPARE_S = 240  # For the start and the export.
SAMPLE_EVERY = 60 * RATE  # These slots are also compared byte for byte, and value for value.
MADE, ACKNOWLEDGED = 1, 6
ENTRY = np.dtype([("what", "u1"), ("", "u1"), ("station", "<u2"), ("", "<u4"), ("slot", "<i4"), ("", "<i4"),
                  ("hash", "<u8")])


class Command(Protocol):
    def __call__(self, name: str, *arguments: str) -> list[str]:
        """The words of `meridian NAME SITE ARGUMENTS`."""


def iso(slot: int) -> str:
    return datetime.fromtimestamp((slot - 0.25) / RATE, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


class Frames:
    """What became of each station's frame in each slot."""

    def __init__(self, station_ids: list[int], seconds: int) -> None:
        self.first = int(time.time()) * RATE - RATE
        shape = (max(station_ids) + 1, (seconds + SPARE_S) * RATE)
        self.made, self.acknowledged, self.exported = (np.zeros(shape, np.uint8) for _ in range(3))
        self.sampled_hashes: dict[tuple[int, int], int] = {}
        self.sampled_values: dict[tuple[int, int], NDArray[np.float32]] = {}

    def follow_record(self, record: IO[bytes]) -> None:
        base = struct.unpack("<8sIIq", record.read(24))[3]
        while chunk := record.read(ENTRY.itemsize << 16):
            entries = np.frombuffer(chunk, ENTRY)
            for what, marks in ((MADE, self.made), (ACKNOWLEDGED, self.acknowledged)):
                chosen = entries[entries["what"] == what]
                slots = chosen["slot"].astype(np.int64) + base
                marks[chosen["station"], np.minimum(slots - self.first, marks.shape[1] - 1)] = 1
            for entry in chosen[slots % SAMPLE_EVERY == 0]:
                self.sampled_hashes[int(entry["station"]), int(entry["slot"]) + base] = int(entry["hash"])

    def count_export(self, stream: IO[bytes]) -> tuple[int, int]:
        """Returns how many values it held, and how many rows had a remark on their quality."""
        def elements(kind: str) -> NDArray[Any]:
            count = int.from_bytes(stream.read(4), "little")
            return np.frombuffer(stream.read(count * np.dtype(kind).itemsize), kind)

        assert stream.read(12) == b"MRIDNBIN\1\0\0\0"
        value_count = remarked = 0
        while head := stream.read(6):
            station, channels = struct.unpack("<HI", head)
            for _ in range(channels):
                stream.read(int.from_bytes(stream.read(4), "little"))
            times, _, qualities, values = map(elements, ("<i8", "<u2", "u1", "<f4"))
            slots = (times * RATE + 500_000) // 1_000_000
            first = int(slots.min())
            counts = np.bincount(slots - first).astype(np.uint8)
            self.exported[station, first - self.first:first - self.first + len(counts)] += counts
            if -first % SAMPLE_EVERY < len(counts):
                for row in np.flatnonzero(slots % SAMPLE_EVERY == 0):
                    self.sampled_values[station, int(slots[row])] = values.reshape(len(slots), -1)[row].copy()
            value_count += len(values)
            remarked += np.count_nonzero(qualities)
        return value_count, remarked

    def matches(self, slot: int, row: dict[str, str]) -> bool:
        """Whether a row of `--format frames` is what was acknowledged, and what the binary export said."""
        key, frame = (int(row["station"]), slot), bytes.fromhex(row["frame"])
        digest = hashlib.sha256(frame + bytes.fromhex(row["proof"])).digest()
        exported = self.sampled_values[key][:-2].view(np.complex64)
        sent = np.frombuffer(frame, ">c8", len(exported), 16)
        same_angles = bool(np.all(abs(np.angle(exported * np.conj(sent))) < 1e-5))
        return same_angles and self.sampled_hashes[key] == int.from_bytes(digest[:8], "little")


def report_records(lines: list[str], slots: range, title: str) -> bool:
    """True if `meridian watch` printed one estimate for each of the slots, in order."""
    seen: list[int] = []
    ages: list[int] = []
    for words in map(str.split, lines):
        slot = round(datetime.fromisoformat(words[0]).timestamp() * RATE)
        if slot in slots:
            seen.append(slot)
            ages += [] if words[1] == "skipped" else [int(words[-3])]
    once = seen == list(slots)
    print(f"{title}: {len(slots)} timestamps, {'one record each' if once else 'NOT one record each'}, "
          f"{len(seen) - len(ages)} skipped; age in ms at the median, p99, p99.9 and worst:",
          np.percentile(ages, [50, 99, 99.9, 100]).round())
    return once and len(ages) == len(slots)


def watch_memory(nodes: list[dict[str, Any]], seconds: int) -> None:
    peaks: dict[str, list[int]] = defaultdict(lambda: [0] * -(-seconds // 60))
    start = time.time()
    for second in range(seconds):
        for node in nodes:
            pages = int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1])
            by_minute = peaks[node["role"]]
            megabytes = round(pages * os.sysconf("SC_PAGESIZE") / 1e6)
            by_minute[second // 60] = max(by_minute[second // 60], megabytes)
        time.sleep(max(0, start + second + 1 - time.time()))
    print("The largest process's peak memory in each minute, MB:")
    for role, by_minute in peaks.items():
        print(f"  {role:13}", *(f"{peak:4}" for peak in by_minute))


def wait_until_ready(command: Command, demo: subprocess.Popen[bytes]) -> list[dict[str, Any]]:
    while demo.poll() is None:
        status = json.loads(subprocess.run(command("status", "--json"), capture_output=True).stdout or "{}")
        if status.get("ready") and all(node["up"] for node in status["nodes"]):
            return list(status["nodes"])
        time.sleep(0.5)
    sys.exit("the demo ended")


def export_all(command: Command, frames: Frames, until: int) -> bool:
    started = time.time()
    words = command("export", "--format", "binary", "--from", iso(frames.first), "--to", iso(until))
    export = subprocess.Popen(words, stdout=subprocess.PIPE, bufsize=1 << 16)
    assert export.stdout is not None
    fcntl.fcntl(export.stdout, fcntl.F_SETPIPE_SZ, 1 << 20)
    values, remarked = frames.count_export(export.stdout)
    took = time.time() - started
    print(f"Export: exit code {export.wait()}, {values:,} values in {took:.1f} s,",
          f"{values / took / 1e6:.0f} million a second; {remarked} rows with a quality remark")
    return export.returncode == 0 and remarked == 0


def measure(command: Command, demo: subprocess.Popen[bytes], folder: Path, seconds: int) -> bool:
    with (folder / "record").open("rb") as record, (folder / "site/stations.csv").open() as table:
        frames = Frames([int(row["station"]) for row in csv.DictReader(table)], seconds)
        follower = threading.Thread(target=frames.follow_record, args=(record,), daemon=True)
        follower.start()
        nodes = wait_until_ready(command, demo)
        with (folder / "watch").open("w") as output:
            watch = subprocess.Popen(command("watch", "--seconds", str(seconds + SPARE_S)), stdout=output)
        try:
            ready = round(time.time() * RATE)
            time.sleep(WARM_UP_S)
            span = range(ready + WARM_UP_S * RATE, ready + (WARM_UP_S + seconds) * RATE)
            watch_memory(nodes, seconds)
            time.sleep(2)
            export_start = round(time.time() * RATE)
            good = export_all(command, frames, span.stop)
            exporting = range(export_start, round(time.time() * RATE))
            samples = {}
            for slot in {slot for _, slot in frames.sampled_values}:
                listing = command("export", "--format", "frames", "--from", iso(slot), "--to", iso(slot + 1))
                samples[slot] = list(csv.DictReader(subprocess.check_output(listing, text=True).splitlines()))
            middle = span[len(span) // 2]
            replay = command("replay", "--from", iso(middle), "--to", iso(middle + RATE))
            good &= subprocess.run(replay, stdout=subprocess.DEVNULL).returncode == 0
        finally:
            watch.terminate()
        demo.send_signal(signal.SIGINT)
        follower.join()

    lines = (folder / "watch").read_text().splitlines()
    report_records(lines, range(ready + 2 * RATE, span.start), "Warm-up")
    good &= report_records(lines, span, "The run")
    good &= report_records(lines, exporting, "During the export")
    made, acknowledged, exported = (marks[:, :span.stop - frames.first]
                                    for marks in (frames.made, frames.acknowledged, frames.exported))
    faults = {"missing": np.count_nonzero(exported < acknowledged), "doubled": np.count_nonzero(exported > 1),
              "never made": np.count_nonzero((exported > 0) & (made == 0)),
              "altered": sum(not frames.matches(slot, row) for slot, rows in samples.items() for row in rows)}
    print(f"Frames: {np.count_nonzero(made[:, span.start - frames.first:]) / seconds:,.0f} a second. In all,",
          f"{np.count_nonzero(made):,} made, {np.count_nonzero(acknowledged):,} acknowledged, "
          f"{exported.sum():,} exported, {sum(map(len, samples.values())):,} compared in full; {faults}")
    return good and bool(acknowledged.any()) and not any(faults.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("folder", type=Path, help="A new folder. The stores' data is deleted at the end.")
    parser.add_argument("--seconds", type=int, default=600)
    options, for_demo = parser.parse_known_args()
    folder = options.folder

    def command(name: str, *arguments: str) -> list[str]:
        return [options.program, name, str(folder / "site"), *arguments]

    folder.mkdir(parents=True)
    os.mkfifo(folder / "record")
    with (folder / "demo.log").open("w") as log:
        words = command("demo", "--record", str(folder / "record"), "--disk-mb", "1e6", *for_demo)
        demo = subprocess.Popen(words, stdout=log, stderr=log)
    try:
        return 0 if measure(command, demo, folder, options.seconds) else 1
    finally:
        demo.terminate()
        demo.wait()
        shutil.rmtree(folder / "site/data", ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
