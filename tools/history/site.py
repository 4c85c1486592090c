"""What the checker knows of a site: its files, and the output of its commands."""

from __future__ import annotations

import csv
import subprocess
import tomllib
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray


def iso(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def slot_of(time: str, rate: int) -> int:
    return round(datetime.fromisoformat(time).timestamp() * rate)


def owns_concentrator(scenario: Path) -> bool:
    events = tomllib.loads(scenario.read_text()).get("event", [])
    return any(event["what"] == "own-concentrator" for event in events)


@dataclass
class Site:
    folder: Path
    program: Path

    def __post_init__(self) -> None:
        config = tomllib.loads((self.folder / "meridian.toml").read_text())
        self.rate: int = config["settings"]["rate"]
        self.wait_s: float = config["settings"]["wait_ms"] / 1000
        self.nodes: list[dict[str, Any]] = config["node"]
        self.cells = tuple(sorted({node.get("cell", 1) for node in self.with_role("estimator")}))
        groups = config.get("group", [{"cells": self.cells, "shards": range(len(config["shard"]))}])
        self.group_cells = [group["cells"] for group in groups]
        self.group_stores = [
            {store for shard in group["shards"] for store in config["shard"][shard]["stores"]}
            for group in groups
        ]

    def with_role(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.nodes if node["role"] == role]

    def table(self, name: str) -> list[dict[str, str]]:
        with (self.folder / name).open(newline="") as file:
            return list(csv.DictReader(file))

    def stations(self, part: int = 1, parts: int = 1) -> NDArray[np.int64]:
        """Those that `simulate --part` plays: a block of them in the order of their first concentrators."""
        rows = self.table("stations.csv")
        firsts = [row.get("concentrators", "").partition(" ")[0] for row in rows]
        order = sorted(range(len(rows)), key=lambda index: (len(firsts[index]), firsts[index]))
        block = order[len(rows) * (part - 1) // parts:len(rows) * part // parts]
        return np.array([int(rows[index]["station"]) for index in sorted(block)])

    def members(self, table: str, column: str, cell: int) -> list[int]:
        """A cell's buses or stations. A site of one cell has no table of them."""
        return [int(row[column]) for row in self.table(table) if int(row["cell"]) == cell]

    def command(self, name: str, *arguments: object) -> list[str]:
        return [str(self.program), *name.split(), str(self.folder), *map(str, arguments)]

    def span_command(self, name: str, slots: range, *arguments: object) -> list[str]:
        """The ends lie between slots, so rounding can't move them."""
        first, last = (iso((slot - 0.25) / self.rate) for slot in (slots.start, slots.stop))
        return self.command(name, "--from", first, "--to", last, *arguments)

    def read(self, name: str, slots: range, *arguments: object) -> subprocess.Popen[bytes]:
        """Starts a command that reads a span."""
        words = self.span_command(name, slots, *arguments)
        return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=1 << 20)
