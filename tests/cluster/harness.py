"""Runs trial sites as real processes, for tests. The program is $MERIDIAN_BINARY, or build/meridian."""

from __future__ import annotations

import csv
import itertools
import json
import os
import signal
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable, TypeVar

ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("MERIDIAN_BINARY", ROOT / "build" / "meridian")).resolve()
PATIENCE_S = 60.0  # Enough for a slow machine under sanitizers; a passing test never waits this long.

Json = dict[str, Any]
T = TypeVar("T")

# Each test process has its own. They lie below the sites' ports, and below those that the kernel gives to
# outgoing connections, one of which could take a port before the program that is given it listens.
_FIRST_PORT = 10_000 + 50 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
_ports = itertools.cycle(range(_FIRST_PORT, _FIRST_PORT + 50))


def _environment(user: str | Path | None) -> dict[str, str]:
    return dict(os.environ, MERIDIAN_USER=str(user)) if user else dict(os.environ)


def meridian(
    *arguments: object, check: bool = True, user: str | Path | None = None, timeout: float = 2 * PATIENCE_S
) -> subprocess.CompletedProcess[str]:
    """Runs a command to its end, as `user` (a name or a .pem file) if one is given."""
    words = [str(BINARY), *map(str, arguments)]
    done = subprocess.run(words, capture_output=True, text=True, timeout=timeout, env=_environment(user))
    assert done.returncode == 0 or not check, f"{' '.join(words)} gave {done.returncode}:\n{done.stderr}"
    return done


def wait_for(probe: Callable[[], T | None], what: str, timeout: float = PATIENCE_S) -> T:
    """Calls `probe` until it gives something true, and returns that."""
    limit = time.monotonic() + timeout
    while not (found := probe()):
        assert time.monotonic() < limit, f"waited {timeout} s for {what}"
        time.sleep(0.1)
    return found


def free_port() -> int:
    def try_next() -> int | None:
        with suppress(OSError), socket.create_server(("127.0.0.1", port := next(_ports))):
            return port
        return None

    return wait_for(try_next, "a free port")


def basis_of(record: Json) -> tuple[str, str | None]:
    return record["model"], record.get("switching")


def read_rows(file: Path) -> list[dict[str, str]]:
    with file.open(newline="") as table:
        return list(csv.DictReader(table))


def write_rows(file: Path, rows: list[dict[str, str]]) -> None:
    with file.open("w", newline="") as table:
        writer = csv.DictWriter(table, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def is_running(pid: int) -> bool:
    try:
        # The first thread can be a zombie while others still hold the ports.
        zombie = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
        return not zombie or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def end(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    process.send_signal(signal.SIGCONT)
    try:
        process.wait(10)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


class Watch:
    """A `meridian watch --json` whose records pile up in a file."""

    def __init__(self, process: subprocess.Popen[bytes], output: Path) -> None:
        self.process = process
        self._output = output
        self._offset = 0
        self._records: list[Json] = []

    def records(self) -> list[Json]:
        with self._output.open("rb") as file:
            file.seek(self._offset)
            whole_lines = file.read().rpartition(b"\n")[0]
        if whole_lines:
            self._offset += len(whole_lines) + 1
            self._records += map(json.loads, whole_lines.splitlines())
        return list(self._records)

    def next(self, wanted: Callable[[Json], bool] = lambda record: True, what: str = "an estimate") -> Json:
        """The first estimate from now on that is `wanted`."""
        seen = len(self.records())
        return wait_for(
            lambda: next((r for r in self.records()[seen:] if r["type"] == "estimate" and wanted(r)), None),
            what,
        )


class Cluster:
    """One trial site. Everything that it starts ends in `close`."""

    def __init__(self, scratch: Path, *init_options: object) -> None:
        self.folder = scratch / "site"
        self.logs = scratch / "logs"
        self.logs.mkdir(parents=True)
        self.simulator: subprocess.Popen[bytes] | None = None
        self._processes: list[subprocess.Popen[bytes]] = []
        self.ports: dict[str, int] = {}  # Link ports, as of the last status.
        self._pids: dict[str, int] = {}
        self._paused: set[str] = set()
        self._seeds = itertools.count(1)  # So that a test's disturbances strike the same places in every run.
        sized = "--buses" in init_options or "--grid" in init_options
        meridian("init", self.folder, *(() if sized else ("--buses", 120)), *init_options)

    def run(
        self, command: str, *arguments: object, check: bool = True, user: str | Path | None = None
    ) -> subprocess.CompletedProcess[str]:
        """Runs `meridian COMMAND SITE ARGUMENTS`; the command may be several words."""
        if command == "disturb" and "--seed" not in arguments:
            arguments += "--seed", next(self._seeds)
        return meridian(*command.split(), self.folder, *arguments, check=check, user=user)

    def spawn(
        self, command: str, *arguments: object, user: str | Path | None = None, output: Path | None = None
    ) -> subprocess.Popen[bytes]:
        """The same in the background, logging to a file in `logs`."""
        log = self.logs / f"{len(self._processes):02}-{command}.log"
        with log.open("ab") as errors, (output or log).open("ab") as results:
            process = subprocess.Popen(
                [str(BINARY), *command.split(), str(self.folder), *map(str, arguments)],
                stdout=results,
                stderr=errors,
                env=_environment(user),
            )
        self._processes.append(process)
        return process

    def up(self) -> subprocess.Popen[bytes]:
        process = self.spawn("up")
        self.wait_up()
        return process

    def wait_up(self) -> None:
        """An estimator answers before it has the model, and only then begins its work."""
        wait_for(
            lambda: all(one["up"] and "waiting_for" not in one["detail"] for one in self.status()["nodes"]),
            "every node to be up",
        )

    def simulate(self, *arguments: object) -> subprocess.Popen[bytes]:
        self.simulator = self.spawn("simulate", *arguments)
        return self.simulator

    def wait_ready(self) -> None:
        def all_ready() -> bool:
            status = self.status()
            return status["ready"] and all(node["ready"] for node in status["nodes"] if node["up"])

        wait_for(all_ready, "estimates to flow, and every node to be ready")

    def watch(self, *arguments: object, user: str | Path | None = None) -> Watch:
        output = self.logs / f"{len(self._processes):02}-watch.jsonl"
        return Watch(self.spawn("watch", "--json", *arguments, user=user, output=output), output)

    def status(self, tries: int = 3) -> Json:
        """On a busy machine, one status can give up on a running node. A refusal is not tried again."""
        for _ in range(tries):
            status: Json = json.loads(self.run("status", "--json").stdout)
            silent = {node["name"] for node in status["nodes"] if node["detail"].get("error") == "no answer"}
            if silent <= self._paused:
                break
        self._pids.update({node["name"]: node["pid"] for node in status["nodes"] if node["up"]})
        self.ports = {node["name"]: node["port"] for node in status["nodes"]}
        return status

    def doctor(self) -> str:
        """It must find no failure. Slow syncs are the work of other tests, so it waits for a lull in them."""

        def in_a_lull() -> subprocess.CompletedProcess[str] | None:
            done = self.run("doctor", check=False)
            failures = [line for line in done.stdout.splitlines() if line.startswith("failure")]
            return None if failures and all(line.endswith("ms to sync") for line in failures) else done

        done = wait_for(in_a_lull, "the disk to sync in time")
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def node(self, name: str) -> Json:
        """Its entry in the status; "detail" is the node's own report."""
        return next(node for node in self.status()["nodes"] if node["name"] == name)

    def report(self, name: str) -> Json:
        """A running node's own report. It outwaits one that is short of cores, but not one that is dead."""

        def ask() -> Json | None:
            node = self.node(name)
            assert node["detail"].get("error") != "Connection refused", node
            return dict(node["detail"]) if node["up"] else None

        return wait_for(ask, f"{name} to answer")

    def names(self, role: str) -> list[str]:
        return [node["name"] for node in self.status()["nodes"] if node["role"] == role]

    def kill(self, *names: str) -> None:
        pids = [self._pids.pop(name) for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_for(lambda: not any(map(is_running, pids)), f"{names} to die")

    def pause(self, name: str) -> None:
        os.kill(self._pids[name], signal.SIGSTOP)
        self._paused.add(name)

    def resume(self, name: str) -> None:
        os.kill(self._pids[name], signal.SIGCONT)
        self._paused.discard(name)

    def start(self, *names: str) -> None:
        """Starts nodes that are dead, and waits until they answer."""
        for name in names:
            self.spawn("node", name)
        wait_for(
            lambda: all(node["up"] for node in self.status()["nodes"] if node["name"] in names),
            f"{names} to be up",
        )

    def restart(self, *names: str) -> None:
        self.kill(*names)
        self.start(*names)

    def change_model(self) -> None:
        """To one that differs only in a station's name."""
        self.run("model export", self.logs / "renamed")
        first, *others = read_rows(self.logs / "renamed" / "stations.csv")
        write_rows(self.logs / "renamed" / "stations.csv", [first | {"name": "Renamed"}, *others])
        self.run("model stage", self.logs / "renamed", "renamed")
        self.run("model activate", "renamed")

    def data_folder(self, name: str) -> Path:
        return self.folder / "data" / name

    def close(self) -> None:
        for process in reversed(self._processes):
            end(process)

    def log_tails(self, lines: int = 40) -> str:
        return "\n".join(
            f"--- {log.name}\n" + "\n".join(log.read_text(errors="replace").splitlines()[-lines:])
            for log in sorted(self.logs.glob("*.log"))
        )
