"""Times reading 100 signals, and 100 buses, of a large grid's archive into pandas.

    PYTHONPATH=python /usr/bin/python3 bench/archive/data_frames.py build FOLDER [--minutes 60]

The archive is generated, with every estimate and the frames of 100 stations; an hour takes 33 GB. The stores,
the estimators and a gateway run on it, with no live load.
"""

from __future__ import annotations

import argparse
import csv
import json
import resource
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import pandas

from meridian import Archive, Site


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout


def read(folder: Path, method: str, span: tuple[datetime, datetime], options: dict[str, Any]) -> str:
    """For a process of its own, whose peak memory is then this read's."""
    before_kb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    began = time.monotonic()
    # Estimators that have never had a frame don't vouch for a past, so the values are counted below.
    frame: pandas.DataFrame = getattr(Archive(Site.load(folder)), method)(
        *span, allow_incomplete=method == "estimates_frame", **options)
    seconds = time.monotonic() - began
    peak_mb = (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before_kb) * 1024 / 1e6
    values = frame["vm" if method == "estimates_frame" else "magnitude"]
    assert values.count().sum() == values.size, "values are missing"
    return (f"{values.shape[1]} x {len(frame)} in {seconds:.2f} s; "
            f"{peak_mb:.0f} MB for a frame of {frame.memory_usage().sum() / 1e6:.0f} MB")


def measure(build: Path, folder: Path, minutes: float, repeats: int) -> None:
    with (folder / "channels.csv").open() as table:
        channels = list(csv.DictReader(table))
    voltages = {int(row["station"]): row["channel"] for row in channels if row["kind"] == "V"}
    stations = list(voltages)[::len(voltages) // 100][:100]
    few = [row for row in channels if int(row["station"]) in stations][:100]
    if not (folder / "past").exists():
        (folder / "past").write_text(run(build / "archive_bench", "past", folder, "--seconds", 60 * minutes,
                                         "--stations", ",".join(map(str, stations))))
    end = datetime.fromisoformat((folder / "past").read_text().strip())
    reads: dict[str, tuple[str, dict[str, Any]]] = {
        "signals of a few stations": ("readings_frame", {"stations": {row["station"] for row in few},
                                                         "names": [row["channel"] for row in few]}),
        "one signal of each station": ("readings_frame", {"stations": stations,
                                                          "names": [voltages[one] for one in stations]}),
        "neighbouring buses": ("estimates_frame", {"buses": range(1, 101)}),
        "buses all over the grid": ("estimates_frame", {"buses": range(1, 11_000, 110)}),
        "neighbouring buses with flows": ("estimates_frame", {"buses": range(1, 101),
                                                              "quantities": ["vm", "va", "mw", "mvar"]}),
    }

    def nodes(*roles: str) -> list[Any]:
        status = json.loads(run(build / "meridian", "status", folder, "--json"))
        return [node for node in status["nodes"] if node["role"] in roles]

    processes = [subprocess.Popen([build / "meridian", "node", folder, node["name"]],
                                  stderr=subprocess.DEVNULL)
                 for node in nodes("store", "estimator", "gateway")]
    try:
        while not all(store["detail"].get("receipts_done") for store in nodes("store")):
            time.sleep(2)
        for title, (method, options) in list(reads.items()) * repeats:
            with ProcessPoolExecutor(1) as fresh:
                result = fresh.submit(read, folder, method, (end - timedelta(minutes=minutes), end), options)
                print(f"{title}: {result.result()}", flush=True)
    finally:
        for process in processes:
            process.kill()
            process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("folder", type=Path, help="the site, which is made if need be, and kept")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    if not options.folder.exists():
        run(options.build / "meridian", "init", options.folder, "--buses", 11_000)
    measure(options.build, options.folder, options.minutes, options.repeats)


if __name__ == "__main__":
    main()
