"""Times trends and completeness on a generated archive, through the command and HTTP, and checks the answers.

    /usr/bin/python3 bench/archive/trends.py build FOLDER --shape month

`month` has two stations for 30 days, with eight frames and an estimate of 100 buses in each window. `day` has
all stations of 11,000 buses for 24 hours, with 32 frames and an estimate in every 64th window. The widest
summaries of both are about as large as at the full rate. `dense` has two minutes of everything, for what
making summaries costs, and reading a span's ends. The stores start without summaries. FOLDER must be new.
"Cold" drops the summaries' files from the page cache; the kernel may keep their inodes.
"""

from __future__ import annotations

import argparse
import csv
import json
import math
import os
import shutil
import statistics
import subprocess
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

SHAPES: dict[str, tuple[int, float, list[str]]] = {
    "month": (100, 720.0, ["--stations=1,6", "--frame-every=64", "--estimate-every=512"]),
    "day": (11_000, 24.0, ["--window-every=64", "--frame-every=16", "--estimate-every=512"]),
    "dense": (11_000, 2 / 60, []),
}


class Site:
    def __init__(self, build: Path, folder: Path) -> None:
        self.binary, self.folder = build / "meridian", folder

    def run(self, command: str, *words: str, check: bool = True) -> str:
        done = subprocess.run([self.binary, command, self.folder, *words], capture_output=True, text=True)
        if check and done.returncode != 0:
            raise RuntimeError(done.stderr)
        return done.stdout

    def nodes(self, role: str) -> list[Any]:
        status = json.loads(self.run("status", "--json", check=False))
        return [node for node in status["nodes"] if node["role"] == role]

    def await_summaries(self) -> list[Any]:
        began = time.monotonic()
        while not all(store["detail"].get("summaries_done") for store in self.nodes("store")):
            time.sleep(1)
        stores = self.nodes("store")
        stats = [Path(f"/proc/{one['pid']}/stat").read_text().rpartition(")")[2].split() for one in stores]
        busy_s = sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")
        sizes = {key: sum(one["detail"][key] for one in stores) for key in ("summary_bytes", "sealed_bytes")}
        print(f"done after {time.monotonic() - began:.0f} s, {busy_s:.1f} s of the stores' processor time;",
              sizes, flush=True)
        return stores

    def drop_caches(self) -> None:
        for path in self.folder.glob("data/*/summaries/*/*"):
            try:
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except FileNotFoundError:
                continue

    def time(self, what: str, ask: Callable[[], str]) -> str:
        def milliseconds(prepare: Callable[[], object]) -> str:
            times = []
            for _ in range(5):
                prepare()
                began = time.monotonic()
                ask()
                times.append(1000 * (time.monotonic() - began))
            return f"{statistics.median(times):.0f} (worst {max(times):.0f})"

        answer = ask()
        print(f"{what}: ms warm {milliseconds(list)}, cold {milliseconds(self.drop_caches)}", flush=True)
        return answer

    def measure(self, command: str, span: dict[str, str], **options: str) -> list[dict[str, str]]:
        words = [f"--{name}={value}" for name, value in (span | options).items()]
        url = self.nodes("gateway")[0]["metrics"].replace("metrics", f"api/v1/{command}?")
        url += urllib.parse.urlencode(span | options)
        what = " ".join([command, *words[2:]])[:70]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        answer = self.time(f"HTTP    {what}", lambda: str(opener.open(url).read(), "utf-8"))
        assert not json.loads(answer)["doubts"]
        table = self.time(f"command {what}", lambda: self.run(command, *words))
        return list(csv.DictReader(table.splitlines()))


def define_signals(site: Site) -> None:
    """Only a running site takes them, and the stores summarise only those that they know."""
    table = site.folder / "signals.csv"
    table.write_text("name,kind,bus,to_bus\npair,angle,1,50\nnet,injection,1,\n")
    nodes = subprocess.Popen([site.binary, "up", site.folder], stderr=subprocess.DEVNULL)
    try:
        while "Saved" not in site.run("signals", str(table), check=False):
            time.sleep(1)
    finally:
        nodes.terminate()
        nodes.wait()
    for folder in site.folder.glob("data/store-*"):  # The generated archive is to be all that they have had.
        shutil.rmtree(folder)


def check_dips(rows: list[dict[str, str]], hours: float) -> None:
    """Every signal and bus is steady, but for one dip to half that lasts six timestamps."""
    series: dict[tuple[str, ...], list[float]] = {}
    for row in rows:
        if row["quantity"] == "magnitude" and row["minimum"]:
            series.setdefault((row["station"], row["channel"], row["bus"]), []).append(float(row["minimum"]))
    assert series
    for minima in series.values():
        highest = max(minima)
        dips = [point for point, minimum in enumerate(minima) if minimum < 0.98 * highest]
        point_s = hours * 3600 / len(minima)
        assert dips and dips[-1] - dips[0] <= math.ceil(0.1 / point_s), dips
        assert all(abs(minima[point] / highest - 0.5) < 0.02 for point in range(dips[0], dips[-1] + 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("build", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--shape", choices=SHAPES, default="month")
    parser.add_argument("--signals", action="store_true", help="also time the trends of two named signals")
    options = parser.parse_args()
    buses, hours, fill = SHAPES[options.shape]
    site = Site(options.build, options.folder)
    site.run("init", f"--buses={buses}")
    if options.signals:
        define_signals(site)
    filler = options.build / "archive_bench"
    subprocess.run([filler, "fill", site.folder, f"--hours={hours}", *fill], check=True)
    nodes = subprocess.Popen([site.binary, "up", site.folder], stderr=subprocess.DEVNULL)
    try:
        stores = [store["detail"] for store in site.await_summaries() if "sealed_from" in store["detail"]]
        first = datetime.fromisoformat(min(store["sealed_from"] for store in stores))
        last = first + timedelta(seconds=hours * 3600 * 60 // 512 * 512 / 60)
        half_window = timedelta(seconds=4.3)  # These ends are read from the blocks.
        span = {"from": f"{first + half_window:%FT%T.%fZ}", "to": f"{last - half_window:%FT%T.%fZ}"}
        with (site.folder / "channels.csv").open() as file:
            channels = [row for row in csv.DictReader(file) if row["station"] in ("1", "6")]
        signal = {"stations": "1", "channels": channels[0]["channel"]}
        check_dips(site.measure("trend", span, **signal, points="600"), hours)
        check_dips(site.measure("trend", span, buses="1", points="600"), hours)
        check_dips(site.measure("trend", span, **signal, points="6000"), hours)
        print(f"{len(channels)} channels:")
        check_dips(site.measure("trend", span, stations="1,6", points="600"), hours)
        check_dips(site.measure("trend", span, buses="1,2,3,4,5,6,7,8,9,10", points="600"), hours)
        for name in ("pair", "net") if options.signals else ():
            assert any(row["mean"] for row in site.measure("trend", span, signals=name, points="600"))
        print("frames:", sum(int(row["present"]) for row in site.measure("completeness", span)))
    finally:
        nodes.terminate()
        nodes.wait()


if __name__ == "__main__":
    main()
