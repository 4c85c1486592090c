"""One machine's share of a run on separate machines. It needs only Python's standard library."""

import json
import lzma
import os
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, TypeVar

import meter
import transit

CLOCK_PORT, FILES_PORT = 8123, 8124
LINGERING_S = 900  # After a run, what the check needs ends by itself.
SCENARIO_LEAD_S = 10  # By then all the storm's attacks have begun.
LOG_BYTES = 200_000  # Of the end of each machine's logs, before compression.
MARKS_BYTES = 32 << 20  # For the busiest machine of a site of one cell, over three minutes.
NTP_EPOCH_S = 2_208_988_800
COUNTER = re.compile(r"^meridian_(?!station_)(\w+_(?:total|sum|count)(?:\{.*\})?) (\S+)$", re.MULTILINE)

Result = TypeVar("Result")


def iso(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def sleep_until(seconds: float) -> None:
    time.sleep(max(seconds - time.time(), 0))


def with_retries(attempt: Callable[[], Result]) -> Result:
    """Hundreds of machines ask the same few at once."""
    for pause_s in 2, 5, 15:
        with suppress(OSError, subprocess.CalledProcessError):
            return attempt()
        time.sleep(pause_s)
    return attempt()


class Machine:
    def __init__(self, kit: Path, index: int, data: Path, out: Path) -> None:
        self.kit, self.data, self.out = kit.resolve(), data.resolve(), out.resolve()
        self.plan: dict[str, Any] = json.loads((kit / "plan.json").read_text())
        self.index, self.name, self.site = index, f"m{index}", self.data / "site"
        self.role: str = self.plan["roles"][index]
        self.part, self.parts = self.having(self.role).index(index) + 1, len(self.having(self.role))
        self.judges = min(len(self.having("subscribers")), self.plan["taking_everything"])
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = os.environ | {"LD_LIBRARY_PATH": str(self.kit / "lib")}
        for folder in self.out, self.data / "run":
            folder.mkdir(parents=True, exist_ok=True)

    def having(self, role: str) -> list[int]:
        return [index for index, its in enumerate(self.plan["roles"]) if its == role]

    def words(self, program: str, *arguments: object) -> list[str]:
        return [str(self.kit / "bin" / program), *map(str, arguments)]

    def call(self, program: str, *arguments: object, stdin: Any = None) -> str:
        return subprocess.run(self.words(program, *arguments), env=self.environment, check=True, text=True,
                              stdin=stdin, stdout=subprocess.PIPE).stdout

    def start(self, name: str, until: float, words: Iterable[str]) -> None:
        """In a process group of its own, which `stop` finds again."""
        with (self.data / "run" / f"{name}.log").open("ab") as log:
            self.running[name] = subprocess.Popen(
                ["timeout", "--foreground", "-k", "10", f"{max(until - time.time(), 1):.0f}", *words],
                env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=self.data,
                start_new_session=True)
        (self.data / "run" / f"{name}.pid").write_text(str(self.running[name].pid))

    def signal_all(self, number: signal.Signals) -> None:
        for file in (self.data / "run").glob("*.pid"):
            with suppress(OSError):
                # Its number may have gone to another process since.
                if Path("/proc", file.read_text(), "cwd").readlink() == self.data:
                    os.killpg(int(file.read_text()), number)

    def stop(self) -> None:
        self.signal_all(signal.SIGKILL)

    def prepare(self, set_clock: bool) -> None:
        self.stop()
        shutil.rmtree(self.site, ignore_errors=True)
        subprocess.run(["tar", "-xf", self.kit / "site.tar.gz", "-C", self.data], check=True)
        if not set_clock or (self.data / "chronyd.pid").exists():
            return
        source = (["local stratum 1", "allow", f"port {CLOCK_PORT}"] if self.index == 0 else
                  [f"server {self.plan['hosts'][0]} port {CLOCK_PORT} minpoll -1 maxpoll 0",
                   "makestep 0.0005 10"])
        self.call("chronyd", "-u", "root", "-t", 4 * 3600, *source, "cmdport 0", "bindcmdaddress /",
                  f"pidfile {self.data}/chronyd.pid")

    def clock_error_ms(self) -> float | None:
        """Against the first machine's, by the quickest of a few questions. None if it serves no time."""
        samples = []
        with socket.socket(type=socket.SOCK_DGRAM) as link, suppress(OSError):
            link.settimeout(1)
            link.connect((self.plan["hosts"][0], CLOCK_PORT))
            for _ in range(30):
                asked = time.time()
                link.send(b"\x23" + bytes(39) + os.urandom(8))
                stamp = struct.unpack("!Q", link.recv(48)[40:])[0] / 2**32 - NTP_EPOCH_S
                samples.append((time.time() - asked, (asked + time.time()) / 2 - stamp))
        return 1000 * float(min(samples)[1]) if samples else None

    def nodes(self) -> dict[str, dict[str, Any]]:
        nodes = tomllib.loads((self.site / "meridian.toml").read_text())["node"]
        return {node["name"]: node for node in nodes if node["machine"] == self.name}

    def counters(self) -> Counter[str]:
        """Of its nodes that answer, added up, without those of single stations."""
        context = ssl.create_default_context(cafile=self.site / "credentials" / "authority.crt")
        context.load_cert_chain(self.site / "credentials" / "admin.pem")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=context))
        totals: Counter[str] = Counter()
        for node in self.nodes().values():
            address = f"https://{node['host']}:{node['http_port']}/metrics"
            with suppress(OSError), opener.open(address, timeout=2) as page:
                for name, value in COUNTER.findall(page.read().decode()):
                    totals[name] += round(1000 * float(value))
        return totals

    def audience(self) -> list[object]:
        return ["--subscribers", self.plan["subscribers"],
                "--taking-everything", self.plan["taking_everything"]]

    @staticmethod
    def world(run: dict[str, Any]) -> list[object]:
        scenario = ["--scenario", run["scenario"], "--start", iso(run["from"] - SCENARIO_LEAD_S)]
        return ["--links", "lab", *(scenario if run["scenario"] else [])]

    def span(self, run: dict[str, Any]) -> list[object]:
        return ["--from", iso(run["from"]), "--seconds", run["seconds"], *self.world(run)]

    def sendings(self, run: dict[str, Any], *arguments: object, stdin: Any = None) -> str:
        return self.call("sendings_bench", "--site", self.site, *self.span(run), *arguments, stdin=stdin)

    def keep(self, label: str, name: str, content: bytes) -> None:
        (self.out / label).mkdir(exist_ok=True)
        (self.out / label / f"{self.name}-{name}.xz").write_bytes(lzma.compress(content, preset=2))

    def begin(self, at: float) -> None:
        self.stop()
        for folder in self.site / "data", self.data / "run":
            shutil.rmtree(folder, ignore_errors=True)
        (self.data / "run" / "shares").mkdir(parents=True)
        if time.time() > at + 5:
            print(f"started {time.time() - at:.0f} s late")
        sleep_until(at)

    def commands(self, run: dict[str, Any]) -> dict[str, list[str]]:
        files, part = self.data / "run", f"{self.part}/{self.parts}"
        if self.role == "stations":
            return {"stations": self.words(
                "meridian", "simulate", self.site, "--part", part, "--record", files / "record",
                "--threads", min(max(len(os.sched_getaffinity(0)) - 1, 1), 5),  # And a core for the network.
                *self.world(run), *(["--share-packets"] if run["share_packets"] else []))}
        if self.role == "subscribers":
            return {"subscribers": self.words(
                "audience_bench", self.site, files / "ages.csv", "--part", part, "--judges", self.judges,
                "--claims", files / "claims", "--warm-up", run["warm_up"], "--threads", 4, *self.audience(),
                *self.span(run))}
        owned = self.sendings(run, "owned").split() if self.role == "concentrator" and run["scenario"] else []
        return {name: self.words("meridian", "simulate", self.site, "--as-concentrator", name,
                                 *self.world(run))
                if name in owned else self.words("meridian", "node", self.site, name)
                for name in self.nodes()}

    def victims(self, run: dict[str, Any]) -> set[int]:
        return {self.having(role)[1] for role in run["fail"]} | {
            index for index, zone in enumerate(self.plan["zones"]) if zone == run["lose_zone"]}

    def probe(self, run: dict[str, Any]) -> dict[str, list[str]]:
        words = [sys.executable, str(Path(__file__).resolve().with_name("transit.py"))]
        if not run["probe_ms"] or self.role not in ("stations", "concentrator"):
            return {}
        if self.role == "concentrator":
            return {"probe": [*words, "answer"]}
        fed = self.sendings(run, "stations", "--part", f"{self.part}/{self.parts}", "--machines").split()
        return {"probe": [*words, "send", "run/probes", *fed, "--every-ms", str(run["probe_ms"])]}

    def run(self, run: dict[str, Any]) -> None:
        """From empty disks. The nodes stay up for `check`."""
        until, files = run["from"] + run["seconds"], self.data / "run"
        if run["share_packets"] is None:
            run["share_packets"] = self.plan["share_packets"]
        commands = self.commands(run) | self.probe(run)
        self.begin(run["from"] - run["warm_up"])
        (files / "run.json").write_text(json.dumps(run))
        marks = Path("/dev/shm", f"meridian-trace-{os.getpid()}")
        if run["phases"]:
            marks.write_bytes(bytes(MARKS_BYTES))
            self.environment["MERIDIAN_TRACE"] = f"/{marks.name}"

        def start_all() -> None:
            for name, words in commands.items():
                self.start(name, until + LINGERING_S, words)

        start_all()
        turn_s = 3 * self.index / len(self.plan["roles"])  # So that the questions for the time don't queue.
        sleep_until(run["from"] - 5 + turn_s)
        errors_ms = [self.clock_error_ms()]
        sleep_until(run["from"] - 1)
        fails = self.index in self.victims(run)
        before = self.counters()
        sleep_until(run["from"])
        load = meter.measure([one.pid for one in self.running.values()], self.plan["hosts"][self.index],
                             run["seconds"] / (3 if fails else 1))
        counted = Counter[str]() if fails else self.counters() - before
        load["counted_s"] = {name: count / 1000 / (run["seconds"] + 1) for name, count in counted.items()}
        if fails:
            self.signal_all(signal.SIGSTOP if run["lose_zone"] else signal.SIGKILL)
            sleep_until(until - run["seconds"] / 3 - 1)
            self.stop()
            time.sleep(1)
            start_all()
        sleep_until(until + 1)
        died = [name for name, one in self.running.items() if one.poll()]
        if self.role == "stations":
            self.running["stations"].terminate()
        if self.role in ("stations", "subscribers") and self.running[self.role].wait() != 0:
            died = [self.role]
        if "probe" in self.running:
            self.running["probe"].terminate()
        time.sleep(turn_s)
        errors_ms.append(self.clock_error_ms())
        self.keep(run["label"], "load.json", json.dumps(load | {
            "machine": self.name, "of_machines": len(self.plan["roles"]), "failed": died,
            "clock_errors_ms": errors_ms, "limits": self.plan["limits"],
            "transits_ms": transit.count_ms(files / "probes", run["from"], until)}).encode())
        if run["phases"]:
            self.keep(run["label"], "marks", marks.read_bytes())
            marks.unlink()
        logs = sorted(files.glob("*.log"))
        self.keep(run["label"], "log", b"".join(log.read_bytes()[-LOG_BYTES // len(logs):] for log in logs))
        for file in files.glob("ages.*"):
            self.keep(run["label"], file.name, file.read_bytes())
        if self.role == "stations":
            for basis, options in self.bases(run).items():
                shares = [files / "shares" / f"{basis}{judge + 1}" for judge in range(self.judges)]
                self.sendings(run, "deal", files / "record", *shares, *options)
            self.start("files", until + LINGERING_S,
                       [sys.executable, "-m", "http.server", "-b", self.plan["hosts"][self.index],
                        "-d", str(files / "shares"), str(FILES_PORT)])
        # Only now, as a simulator that has left out frames fails too, and every judge needs its record.
        if died:
            sys.exit(f"failed: {died}\n" + (files / f"{died[0]}.log").read_text()[-400:])

    def bases(self, run: dict[str, Any]) -> dict[str, list[object]]:
        """The ways to tell which frames an estimate owes, with their options for dealing."""
        probed = ["--transits", self.data / "run" / "probes"]
        arrivals = {"arrivals": probed, "sure-arrivals": [*probed, "--latest"]}
        return {"sent": [], **(arrivals if run["probe_ms"] else {})}

    def check(self) -> None:
        run = json.loads((self.data / "run" / "run.json").read_text())
        if self.role == "stations":
            time.sleep(self.part / 40)
            self.keep(run["label"], "saved.json", with_retries(lambda: self.compare_archive(run)).encode())
        elif self.role == "subscribers" and self.part <= self.judges:
            self.grade_as_sent(run)
        elif self.role == "clock":
            status = subprocess.run(self.words("meridian", "status", self.site, "--json"),
                                    env=self.environment, stdout=subprocess.PIPE)
            self.keep(run["label"], "status", status.stdout)

    def compare_archive(self, run: dict[str, Any]) -> str:
        stations = ",".join(self.sendings(run, "stations", "--part", f"{self.part}/{self.parts}").split())
        words = self.words("meridian", "export", self.site, "--format", "frames", "--stations", stations,
                           "--from", iso(run["from"] - 0.1), "--to", iso(run["from"] + run["seconds"] + 0.1))
        with subprocess.Popen(words, env=self.environment, stdout=subprocess.PIPE) as export:
            answer = self.sendings(run, "compare", self.data / "run" / "record", stdin=export.stdout)
        # An export that can't vouch for itself proves no loss.
        if export.returncode != 0 and json.loads(answer)["lost"]:
            raise subprocess.CalledProcessError(export.returncode, "export")
        return answer

    def grade_as_sent(self, run: dict[str, Any]) -> None:
        files = self.data / "run"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def fetch(basis: str, index: int) -> Path:
            address = f"http://{self.plan['hosts'][index]}:{FILES_PORT}/{basis}{self.part}"
            file = files / basis / f"m{index}"
            file.parent.mkdir(exist_ok=True)
            with opener.open(address, timeout=60) as source, file.open("wb") as copy:
                shutil.copyfileobj(source, copy)
                if copy.tell() != int(source.headers["Content-Length"]):
                    raise OSError(f"{address} was cut short")
            return file

        def fetch_all(basis: str) -> list[Path]:
            sources = self.having("stations")
            first = len(sources) * (self.part - 1) // self.judges
            with ThreadPoolExecutor(max(2, len(sources) // 30)) as pool:
                return list(pool.map(lambda index: with_retries(lambda: fetch(basis, index)),
                                     sources[first:] + sources[:first]))

        records: list[object] = []
        for basis in self.bases(run):
            records += [*([f"--{basis}"] if records else []), *fetch_all(basis)]
        # It takes stations a few seconds to return to a concentrator.
        struck = [word for index in self.victims(run) & set(self.having("concentrator"))
                  for word in ("--struck", f"m{index}", run["seconds"] / 3, 2 * run["seconds"] / 3 + 3)]
        self.call("grade_bench", self.site, files / "claims", files / "grades.csv", *records,
                  "--share-of", self.judges, *struck, *self.span(run))
        self.keep(run["label"], "grades.csv", (files / "grades.csv").read_bytes())

    def floor(self, label: str, at: float, seconds: float) -> None:
        self.begin(at)
        ages = self.data / "run" / "ages.csv"
        if self.role in ("clock", "stations", "store"):
            return
        share = ["--machine", self.name] if self.nodes() else ["--file", str(ages)]
        self.call("floor_bench", self.site, *share, "--part", f"{self.part}/{self.parts}",
                  "--from", iso(at + 15), "--seconds", seconds, *self.audience())
        if ages.exists():
            self.keep(label, ages.name, ages.read_bytes())
