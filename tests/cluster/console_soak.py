"""Keeps the console open and measures it: console_soak.py ADDRESS SECONDS. A benchmark, not a test."""

import json
import statistics
import sys
import time
from pathlib import Path

from browser import Browser

REPORTS = 10
# How late a 50 ms timer fires is how long a click would have waited.
WATCH_DELAYS = """
window.delays = []; window.staleTicks = 0;
const tick = (due) => {
  delays.push(performance.now() - due);
  staleTicks += document.querySelector("main.stale") ? 1 : 0;
  setTimeout(tick, 50, performance.now() + 50);
};
tick(performance.now());
"""


def renderers_megabytes(root: int) -> float:
    """Resident memory of the pages' processes under `root`, which takes in canvases and buffers."""
    family, pages = {root}, 0
    for process in sorted(Path("/proc").glob("[0-9]*"), key=lambda path: int(path.name)):
        try:
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            if int(fields[1]) in family:
                family.add(int(process.name))
                pages += int(fields[21]) if b"--type=renderer" in (process / "cmdline").read_bytes() else 0
        except OSError:
            continue
    return pages * 4096 / 1e6


def thread_seconds(browser: Browser) -> float:
    """Processor time of the page's own thread, which unlike a delay doesn't grow on a busy machine."""
    metrics = browser.driver.execute_cdp_cmd("Performance.getMetrics", {})["metrics"]
    return next(metric["value"] for metric in metrics if metric["name"] == "ThreadTime")


def main(address: str, seconds: str) -> None:
    with Browser() as browser:
        print(json.dumps({"first_picture_ms": [browser.open(address) for _ in range(3)]}))
        browser.type(".search input", "bus 120\n")
        browser.click("Whole grid")
        browser.run(WATCH_DELAYS)
        browser.driver.execute_cdp_cmd("Performance.enable", {})
        for report in range(REPORTS):
            busy_before_s = thread_seconds(browser)
            browser.click(("status", "voltage", "angle", "loading")[report % 4])
            time.sleep(float(seconds) / REPORTS)
            busy_s = thread_seconds(browser) - busy_before_s
            delays, stale = browser.run("return [delays.splice(0), staleTicks]")
            browser.driver.execute_cdp_cmd("HeapProfiler.collectGarbage", {})
            heap = browser.driver.execute_cdp_cmd("Runtime.getHeapUsage", {})
            figures = {
                "heap_mb": heap["usedSize"] / 1e6,
                "resident_mb": renderers_megabytes(browser.driver.service.process.pid),
                "thread_busy_percent": 100 * busy_s * REPORTS / float(seconds),
                "delay_p99_ms": statistics.quantiles(delays, n=100, method="inclusive")[98],
                "delay_worst_ms": max(delays),
                "stale_ticks_so_far": stale,
            }
            print(json.dumps({name: round(value, 1) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
