"""A record's run.json: what the attackers did, and when each fault struck."""

from __future__ import annotations

import json
from pathlib import Path

from .phases import Phase
from .site import owns_concentrator


class Run:
    def __init__(self, folder: Path) -> None:
        fields = json.loads((folder / "run.json").read_text())
        self.phases = [Phase(**phase) for phase in fields["phases"]]
        self.owned: str = fields.get("owned", "")  # The attacker's concentrator.
        scenario = fields.get("scenario")
        self.truth_options = ["--scenario", scenario, "--start", fields["start"]] if scenario else []
        self.truth_options += fields.get("grid", [])  # As the simulator got them, such as --still.
        self.forging_concentrator = bool(scenario) and owns_concentrator(Path(scenario))
