"""What this machine is, and what it and some of its processes use over a span of time."""

import fcntl
import math
import os
import re
import socket
import struct
import time
from collections import Counter
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

TICKS = os.sysconf("SC_CLK_TCK")
SIOCGIFADDR = 0x8915


def find_processes(groups: list[int]) -> dict[Path, str]:
    """The folder in /proc of each node, simulator and audience in these process groups, with its name."""
    names = {}
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (folder / "cmdline").read_text().split("\0")
            if os.getpgid(int(folder.name)) not in groups:
                continue
            if words[0].endswith("_bench"):
                names[folder] = "subscribers" if words[0].endswith("audience_bench") else "standins"
            elif words[0].endswith("meridian"):
                owned = words[3] == "--as-concentrator"
                names[folder] = words[3] if words[1] == "node" else words[4] if owned else "stations"
    return names


def interface_of(host: str) -> str:
    address = socket.inet_aton(socket.gethostbyname(host))
    with socket.socket() as probe:
        for _, name in socket.if_nameindex():
            with suppress(OSError):
                if fcntl.ioctl(probe, SIOCGIFADDR, struct.pack("256s", name.encode()))[20:24] == address:
                    return name
    return "lo"


def sample(processes: dict[Path, str], interface: str) -> Counter[str]:
    """Running totals: processor ticks of the machine and of each thread, bytes and packets."""
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    totals = Counter(busy=user + nice + system + irq + softirq, stolen=stolen)
    counts = re.findall(rf"^ *{interface}:(.*)", Path("/proc/net/dev").read_text(), re.MULTILINE)[0].split()
    totals.update(rx=int(counts[0]), tx=int(counts[8]), packets=int(counts[1]) + int(counts[9]))
    for folder, process in processes.items():
        for task in folder.glob("task/*"):
            with suppress(OSError):
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                thread = "main" if task.name == folder.name else name
                totals[f"{process}/{thread}/{task.name}"] = sum(map(int, rest.split()[11:13]))
    return totals


def measure(groups: list[int], host: str, seconds: float) -> dict[str, Any]:
    processes, interface = find_processes(groups), interface_of(host)
    before, began = sample(processes, interface), time.monotonic()
    stolen = [before["stolen"]]
    for second in range(1, math.ceil(seconds) + 1):
        time.sleep(max(began + min(second, seconds) - time.monotonic(), 0))
        stolen.append(sample({}, interface)["stolen"])
    change, span = sample(processes, interface) - before, time.monotonic() - began
    pages = [int((folder / "statm").read_text().split()[1]) for folder in processes if folder.exists()]
    return {
        "processor": re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[0],
        "cores": os.cpu_count(),
        "roles": sorted(name.split("-")[0] for name in processes.values()),
        "busy": change["busy"] / TICKS / span,
        "stolen": change["stolen"] / TICKS / span,
        "stolen_by_second": [(later - earlier) / TICKS for earlier, later in pairwise(stolen)],
        "threads": {name: ticks / TICKS / span for name, ticks in change.items() if "/" in name},
        "largest_mb": max(pages, default=0) * os.sysconf("SC_PAGE_SIZE") / 1e6,
        "packets_s": change["packets"] / span,
        "in_mbit_s": change["rx"] * 8e-6 / span,
        "out_mbit_s": change["tx"] * 8e-6 / span}
