#!/usr/bin/python3
"""Runs a generated site on separate machines. docs/scale.md gives the steps."""

import argparse
import json
import re
import subprocess
import tempfile
from dataclasses import fields
from pathlib import Path

from machine import Machine
from plan import NODE_ROLES, Plan, Size

PROGRAMS = "meridian", "audience_bench", "grade_bench", "sendings_bench", "floor_bench"
GLIBC = re.compile(r"lib(c|m|dl|rt|pthread|resolv)\.so")  # It must be the machine's own.


def plan_of(options: argparse.Namespace) -> Plan:
    options.subscribers = options.subscribers or max(150, options.buses // 82)
    return Plan(Size(**{field.name: getattr(options, field.name) for field in fields(Size)}))


def pack_programs(kit: Path, programs: list[Path]) -> None:
    for folder in "bin", "lib":
        (kit / folder).mkdir(exist_ok=True)
    for program in programs:
        subprocess.run(["strip", "--strip-debug", "-o", kit / "bin" / program.name, program], check=True)
        for library in re.findall(r"=> (/\S+)", subprocess.check_output(["ldd", program], text=True)):
            if not GLIBC.search(library):
                (kit / "lib" / Path(library).name).write_bytes(Path(library).read_bytes())


def make(options: argparse.Namespace) -> None:
    plan = plan_of(options)
    roles = [tier.role for tier in plan.tiers for _ in range(tier.machines)]
    zones = [zone for _, zone, count in plan.blocks() for _ in range(count)]
    hosts = [options.hosts.format(index) for index in range(len(roles))]
    rows, counts = ["name,host,zone,roles"], {tier.role: tier.count for tier in plan.tiers}
    for tier in plan.tiers:
        for turn in range(tier.machines if tier.role in NODE_ROLES else 0):
            index = roles.index(tier.role) + turn
            held = len(range(turn, tier.count, tier.machines))
            rows.append(f"m{index},{hosts[index]},{zones[index]},{tier.role}*{held}")
    options.kit.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "machines.csv").write_text("\n".join(rows) + "\n")
        init = ["init", f"{scratch}/site", "--machines", f"{scratch}/machines.csv", "--buses", options.buses,
                "--seed", options.seed, "--wait-ms", 20, "--cells", plan.cells, "--groups", plan.groups,
                "--stores", counts["store"], "--concentrators", counts["concentrator"],
                "--gateways", counts["gateway"], *options.init.split()]
        subprocess.run([options.programs / "meridian", *map(str, init)], check=True, stdout=subprocess.PIPE)
        subprocess.run(["tar", "-czf", options.kit / "site.tar.gz", "-C", scratch, "--exclude=site/bundles",
                        "--exclude=authority.key", "site"], check=True)
    pack_programs(options.kit, [options.programs / name for name in PROGRAMS] + options.chronyd)
    (options.kit / "plan.json").write_text(json.dumps({
        "roles": roles, "hosts": hosts, "zones": zones, "subscribers": options.subscribers,
        "taking_everything": options.taking_everything, "share_packets": not options.station_machines,
        "limits": {"packets_s": options.packets_s, "mbit_s": options.mbit_s}}))
    print(plan)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    planning = commands.add_parser("plan", help="print the machines that a size needs")
    making = commands.add_parser("make", help="also make the folder that every machine gets")
    for command in planning, making:
        command.add_argument("--buses", type=int, required=True)
        command.add_argument("--subscribers", type=int, help="one for 82 buses, and at least 150")
        command.add_argument("--taking-everything", type=int, default=20)
        command.add_argument("--station-machines", type=int, default=0, help="then no packets are shared")
        command.add_argument("--packets-s", type=float, default=Size.packets_s, help="of a machine, in all")
        command.add_argument("--mbit-s", type=float, default=Size.mbit_s, help="of a machine, each way")
        command.add_argument("--feed-room", type=float, default=1, help="times the subscribers' bytes")
        command.add_argument("--cells", type=int, default=0)
        command.add_argument("--groups", type=int, default=0)
        command.add_argument("--zones", type=int, default=1)
    making.add_argument("kit", type=Path)
    making.add_argument("--hosts", required=True, help="their names, with {} for the index")
    making.add_argument("--programs", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    making.add_argument("--chronyd", type=Path, nargs=1, default=[], help="the program, for --set-clock")
    making.add_argument("--seed", type=int, default=8101)
    making.add_argument("--init", default="", help="more options for `meridian init`")

    preparing = commands.add_parser("prepare", help="on each machine, once: unpack the site")
    preparing.add_argument("--set-clock", action="store_true", help="keep its clock to the first machine's")
    running = commands.add_parser("run", help="on each machine: start from empty disks, and measure")
    checking = commands.add_parser("check", help="on each machine, next: check the archive, and grade")
    probing = commands.add_parser("floor", help="on each machine: run the probe that computes nothing")
    stopping = commands.add_parser("stop", help="on each machine: end what a run has left")
    for command in preparing, running, checking, probing, stopping:
        command.add_argument("kit", type=Path)
        command.add_argument("index", type=int, help="this machine's, from 0")
        command.add_argument("data", type=Path, help="a folder for the site, its archive and the records")
        command.add_argument("out", type=Path, help="a folder for the results")
    for command in running, probing:
        command.add_argument("label", help="names the results' folder")
        command.add_argument("--at", type=int, required=True, help="when all start, in seconds since 1970")
        command.add_argument("--seconds", type=int, default=120 if command is running else 20)
    running.add_argument("--warm-up", type=int, default=75, help="seconds from the start to the measuring")
    running.add_argument("--scenario", default="", help="such as storm")
    running.add_argument("--fail", nargs="*", choices=NODE_ROLES,
                         help="kill a machine of these roles, or of each, for the middle third")
    running.add_argument("--lose-zone", help="freeze its nodes for the middle third, and then restart them")
    running.add_argument("--probe-ms", type=float, default=2,
                         help="how often to time the way to the concentrators; 0: never")
    running.add_argument("--share-packets", action=argparse.BooleanOptionalAction, help="as in the plan")
    running.add_argument("--phases", action="store_true", help="keep marks for phases_bench")
    return parser.parse_args()


def main() -> None:
    options = parse()
    if options.command == "plan":
        return print(plan_of(options))
    if options.command == "make":
        return make(options)
    machine = Machine(options.kit, options.index, options.data, options.out)
    if options.command == "prepare":
        machine.prepare(options.set_clock)
    elif options.command == "run":
        names = "label seconds warm_up scenario fail lose_zone probe_ms share_packets phases".split()
        options.fail = NODE_ROLES if options.fail == [] else options.fail or []
        machine.run({name: getattr(options, name) for name in names} | {"from": options.at + options.warm_up})
    elif options.command == "floor":
        machine.floor(options.label, options.at, options.seconds)
    else:
        machine.check() if options.command == "check" else machine.stop()


if __name__ == "__main__":
    main()
