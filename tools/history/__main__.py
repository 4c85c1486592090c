"""python3 -m tools.history drill|record|frames|estimates|check: see docs/develop/history-checker.md."""

from __future__ import annotations

import argparse
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from . import archived
from .check import Check, read_subscribers
from .drill import SCENARIO, Drill
from .faults import FAULTS
from .recorder import recording
from .site import Site
from .stations import FrameCheck


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m tools.history")
    parser.add_argument("--program", type=Path, default=Path("build/meridian"))
    parser.add_argument("--jobs", type=int, default=min(8, os.cpu_count() or 1), help="for the check")
    commands = parser.add_subparsers(dest="command", required=True)
    drill = commands.add_parser("drill", help="make a site, strike it and check it; other options go to init")
    drill.add_argument("--faults", nargs="*", choices=FAULTS, default=list(FAULTS))
    drill.add_argument("--hold", type=float, default=5, help="seconds that a fault lasts")
    drill.add_argument("--seed", type=int, default=int(time.time()), help="of the site and the victims")
    drill.add_argument("--scenario", type=Path, default=SCENARIO, help="what attackers do meanwhile")
    record = commands.add_parser("record", help="subscribe to a running site")
    record.add_argument("--seconds", type=float, required=True)
    check = commands.add_parser(
        "check", help="hold a record, and a running site's archive, against the promises"
    )
    frames = commands.add_parser("frames", help="do one simulator's share, into a .sendings file")
    frames.add_argument("--part", required=True, metavar="I/N", help="as given to simulate")
    estimates = commands.add_parser("estimates", help="read the recorded span's history, into a file")
    for command in record, frames, estimates, check:
        command.add_argument("site", type=Path)
    for command in drill, record, frames, estimates, check:
        command.add_argument("folder", type=Path, help="of the record")
    return parser


def _check(site: Site, folder: Path, jobs: int) -> int:
    verdict, table = Check(site, folder).run(jobs)
    print(table, verdict, sep="\n\n")
    return 1 if verdict.unsafe() else 2 if verdict.broken else 0


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options, for_init = _parser().parse_known_args()
    program, folder = options.program.resolve(), options.folder.resolve()
    if options.command == "drill":
        print(f"seed {options.seed}", flush=True)
        folder.mkdir(parents=True)
        subprocess.run([program, "init", folder / "site", "--seed", str(options.seed), *for_init], check=True)
        site = Site(folder / "site", program)
        with Drill(site, folder, options.hold, options.seed, options.scenario.resolve()) as drill:
            drill.run([FAULTS[name] for name in options.faults])
            return _check(site, folder, options.jobs)
    site = Site(_parser().parse_args().site, program)
    if options.command == "check":
        return _check(site, folder, options.jobs)
    if options.command == "estimates":
        archived.save(site, folder, read_subscribers(site, folder), options.jobs)
        return 0
    if options.command == "frames":
        part, parts = map(int, options.part.split("/"))
        FrameCheck(site, folder, part, parts).check(options.jobs).save(folder / f"{part}.sendings")
        return 0
    folder.mkdir(parents=True, exist_ok=True)
    with recording(site, folder):
        time.sleep(options.seconds)
    return 0


sys.exit(main())
