#!/usr/bin/python3
"""Runs all a large site's gateways and many subscribers on this machine, on recorded decisions.

It fails if a gateway's thread passes half a core, a timestamp is skipped, or subscribers disagree.
"""

import argparse
import csv
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

import meter
import summary
from machine import iso, sleep_until
from plan import Plan, Size

THREAD_CORES_MAX = 0.5


def print_gateways(site: Path, load: dict[str, Any], traffic: list[dict[str, Any]], seconds: float) -> float:
    """Returns the cores of the busiest thread."""
    kinds = {node["name"]: "relay" if node.get("relay") else "group" if node.get("group") else "whole grid"
             for node in tomllib.loads((site / "meridian.toml").read_text())["node"]
             if node["role"] == "gateway"}
    threads: dict[tuple[str, str], float] = defaultdict(float)
    for key, cores in load["threads"].items():
        name, thread, _ = key.split("/")
        if name in kinds:
            threads[kinds[name], thread] = max(threads[kinds[name], thread], cores)
    for kind in sorted(set(kinds.values())):
        names = [name for name in kinds if kinds[name] == kind]
        total = sum(cores for key, cores in load["threads"].items() if key.split("/")[0] in names)
        into, out, sends = (max(traffic[1][name].get(count, 0) - traffic[0][name].get(count, 0)
                                for name in names) / seconds
                            for count in ("bytes_received", "bytes_sent", "sends"))
        print(f"{len(names)} of the kind {kind}: {total:.2f} cores in all. At most {8e-6 * into:.0f} Mbit/s "
              f"in, {8e-6 * out:.0f} out, {sends:.0f} writes/s, and by thread:", ", ".join(
                  f"{thread} {cores:.2f}" for (its, thread), cores in threads.items()
                  if its == kind and cores > 0.01))
    return max(threads.values())


def limit_link(ports: list[int], rates_mbit: list[float], begin: float, seconds: float) -> None:
    """Puts all that these ports send in one queue of 100 ms, at each rate for an equal time."""
    def tc(command: str) -> None:
        subprocess.run(["tc", *command.split()], check=True)

    tc("qdisc add dev lo root handle 1: htb")
    for port in ports:
        tc(f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1")
    for step, mbit in enumerate(rates_mbit):
        sleep_until(begin + step * seconds / len(rates_mbit))
        tc(f"class replace dev lo parent 1: classid 1:1 htb rate {mbit}mbit burst 64k cburst 64k "
           "quantum 64000")
        tc(f"qdisc replace dev lo parent 1:1 handle 2: bfifo limit {round(mbit * 12_500)}")


def run(options: argparse.Namespace, site: Path, running: list[subprocess.Popen[bytes]]) -> bool:
    def start(program: str, *arguments: object) -> subprocess.Popen[bytes]:
        with options.log.open("ab") as log:
            words = ["timeout", options.seconds + 300, options.programs / program, *arguments]
            running.append(subprocess.Popen(list(map(str, words)), stderr=log, process_group=0))
        return running[-1]

    def reports() -> dict[str, Any]:
        status = subprocess.run([options.programs / "meridian", "status", site, "--json"],
                                capture_output=True).stdout
        return {node["name"]: node["detail"] for node in json.loads(status)["nodes"]}

    start("decisions_bench", site, "--links", "lab",
          *(["--scenario", options.scenario, "--corrections"] if options.scenario else []))
    nodes = tomllib.loads((site / "meridian.toml").read_text())["node"]
    for node in nodes:
        if node["role"] in ("store", "gateway"):
            start("meridian", "node", site, node["name"])
    give_up = time.time() + 150
    while not all(report.get("ready") for name, report in reports().items() if name.startswith("gateway")):
        if time.time() > give_up or any(one.poll() is not None for one in running):
            sys.exit("the gateways got no estimates; --log shows why")
        time.sleep(2)
    begin = time.time() + options.warm_up
    audience = start("audience_bench", site, site / "ages.csv", "--from", iso(begin), "--judges", 0,
                     "--seconds", options.seconds, "--subscribers", options.subscribers,
                     "--taking-everything", options.taking_everything,
                     "--threads", options.taking_everything + options.subscribers // 30)
    if options.link_mbit:
        ports = [node["link_port"] for node in nodes if node["role"] == "gateway"]
        threading.Thread(target=limit_link, args=(ports, options.link_mbit, begin, options.seconds)).start()
    sleep_until(begin)
    traffic, began = [reports()], time.time()
    load = meter.measure([one.pid for one in running], "127.0.0.1", options.seconds / 2)
    traffic.append(reports())
    busiest = print_gateways(site, load, traffic, time.time() - began)
    summary.print_cores([load])
    if audience.wait() != 0:
        print(f"The subscribers' program exited with {audience.returncode}; --log shows why")
        return False
    rows = list(csv.DictReader((site / "ages.csv").read_text().splitlines()))
    kept = summary.print_ages([[row | {"usable": "1"} for row in rows]])
    return kept and busiest <= THREAD_CORES_MAX and all(row["skips"] == "0" for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--buses", type=int, default=82_000)
    parser.add_argument("--subscribers", type=int, default=500)
    parser.add_argument("--taking-everything", type=int, default=10)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--warm-up", type=int, default=25)
    parser.add_argument("--scenario", help="such as storm; every estimate then has a correction too")
    parser.add_argument("--init", default="", help="options for `meridian init`, in place of the plan's")
    parser.add_argument("--log", type=Path, default=Path(os.devnull))
    parser.add_argument("--programs", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    parser.add_argument("--link-mbit", type=float, nargs="+", help="the subscribers share a link that has "
                        "these rates in turn; it needs root, for a network namespace")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.link_mbit and not options.isolated:
        os.execvp("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up mtu 9000 && exec "$@"', "sh",
                              sys.executable, *sys.argv, "--isolated"])
    plan = Plan(Size(options.buses, options.subscribers, options.taking_everything))
    gateways = next(tier.count for tier in plan.tiers if tier.role == "gateway")
    init = options.init or f"--gateways {gateways}"
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    running: list[subprocess.Popen[bytes]] = []
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        site = Path(scratch, "site")
        subprocess.run([options.programs / "meridian", "init", site, "--buses", str(options.buses),
                        "--wait-ms", "20", *init.split()], check=True, stdout=subprocess.PIPE)
        try:
            passed = run(options, site, running)
        finally:
            for process in running:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
    print("PASSED" if passed else "FAILED")
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
