"""Tiny sites, the faults that a test can give them, and the check that shows a bug."""

from __future__ import annotations

import csv
import json
import os
import re
import shutil
import subprocess
import threading
import time
import tomllib
from contextlib import ExitStack, suppress
from datetime import datetime
from pathlib import Path

import pytest
from circuit import chain, iso
from harness import BINARY, Cluster, basis_of, read_rows, wait_for, write_rows
from meter import Meter

FIRST_GROUP = 40_000  # Each node runs in a group of its own, by which the firewall knows its packets.
PATIENT = {"rate": 10, "wait_ms": 150, "deadline_ms": 1000, "solver_threads": 1}
USUAL_TIMES = {"wait_ms": 80, "deadline_ms": 250}


class BugShown(AssertionError):
    pass


def promise(holds, otherwise):
    """The check that an open bug fails. Any other failure means that the test didn't get this far."""
    if not holds:
        raise BugShown(otherwise)


def built(program):
    if not (BINARY.parent / program).exists():
        pytest.skip(f"it takes {program}, beside the program")
    return BINARY.parent / program


def fake_time():
    """The environment in which a program's time of day can be changed."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        pytest.skip("it takes libfaketime")
    return {"LD_PRELOAD": str(library), "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0", "FAKETIME_DISABLE_SHM": "1"}


def soon(probe, seconds):
    """Like `wait_for`, but gives the last result if none is true."""
    limit = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < limit:
        time.sleep(0.25)
    return found


def time_of(record):
    return datetime.fromisoformat(record["time"]).timestamp()


def estimates(records, start=0, end=float("inf")):
    return [one for one in records if one["type"] == "estimate" and start <= time_of(one) < end]


def firsts(records):
    return [one for one in records if "time" in one and not one.get("correction") and not one.get("late")]


def following(watch, seconds):
    """The records of the timestamps in the next `seconds`."""
    start = time.time()
    wait_for(lambda: any("time" in one and time_of(one) > start + seconds for one in watch.records()[-9:]),
             "records")
    return [one for one in watch.records() if "time" in one and start <= time_of(one) < start + seconds]


def bus_of(record, number):
    return next(one for one in record["buses"] if one["bus"] == number)


def is_whole(record):
    return record["type"] == "estimate" and not any("skipped" in cell for cell in record.get("cells", []))


def lacks_a_station(record):
    return any(entry["verdict"] == "missing" and "breaker" not in entry for entry in record["measurements"])


def is_warming_up(record):
    return any(entry["reason"] == "not seen to move" for entry in record["measurements"])


def rows_of(done):
    return list(csv.DictReader(done.stdout.splitlines()))


def edit_rows(file, edit):
    write_rows(file, [row | edit(row) for row in read_rows(file)])


def shell(words, **how):
    subprocess.run(words.split(), check=True, capture_output=True, text=True, **how)


class Site(Cluster):
    """A cluster whose nodes are started one by one, so that each can have faults of its own."""

    def __init__(self, lab, *options, **settings):
        words = [word for pair in (PATIENT | settings).items() for word in ("--set", "%s=%s" % pair)]
        super().__init__(lab.folder / f"site-{len(lab.sites)}", *options, *words)
        self.lab, self.rate = lab, (PATIENT | settings)["rate"]
        self.config = self.folder / "meridian.toml"
        self.nodes = {node["name"]: node for node in tomllib.loads(self.config.read_text())["node"]}
        self.environments, self.running, self.meters = {}, {}, {}
        self.wrapper = []  # A command through which nodes are started.
        lab.sites.append(self)
        lab.callback(self.close)

    def close(self):
        for process in self._processes:
            process.kill()
        super().close()
        shutil.rmtree(self.folder, ignore_errors=True)

    def set_format(self, number):
        """Makes it a site of an earlier release, whose upgrade isn't finished."""
        text, found = re.subn(r"(?m)^format = \d+", f"format = {number}", self.config.read_text())
        assert found == 1
        self.config.write_text(text)

    def role(self, *roles, cell=None):
        return [name for name, node in self.nodes.items()
                if node["role"] in roles and cell in (None, node.get("cell", 1))]

    def _group(self, name):
        return FIRST_GROUP + self.nodes.get(name, {"id": 0})["id"]

    def launch(self, *names, folder=None):
        for name in names:
            with (self.logs / f"{name}.log").open("ab") as log:
                self.running[name] = subprocess.Popen(
                    [*self.wrapper, BINARY, "node", folder or self.folder, name], stdout=log, stderr=log,
                    env=os.environ | self.environments.get(name, {}),
                    group=self._group(name) if self.lab.is_isolated else None)
            self._processes.append(self.running[name])
            self._pids[name] = self.running[name].pid

    def start(self, *names):
        self.launch(*names)
        wait_for(lambda: all(one["up"] for one in self.status()["nodes"] if one["name"] in names), "a start")

    def begin(self, *simulation):
        """Starts everything, and waits for estimates that lack no station."""
        self.launch(*self.nodes)
        if not self.meters:
            self.simulate(*simulation)
        self.wait_ready()
        self.feed = self.watch("--corrections")
        self.feed.next(lambda one: is_whole(one) and not lacks_a_station(one) and not is_warming_up(one))
        return self

    def says(self, claim, *names):
        details = {node["name"]: node["detail"] for node in self.status()["nodes"]}
        return all(details[name].get(claim) for name in names)

    def set(self, key, value):
        self.config.write_text(re.sub(rf"(?m)^{key} = \S+", f"{key} = {value}", self.config.read_text()))

    def make_relay(self, name):
        line = f'name = "{name}"\n'
        self.config.write_text(self.config.read_text().replace(line, line + "relay = true\n"))

    def wipe(self, *names):
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.data_folder(name))

    def query(self, command, start, end, *options):
        return self.run(command, "--from", iso(start), "--to", iso(end), *options, check=False)

    def history(self, start, end, *options):
        return list(map(json.loads, self.query("history", start, end, *options).stdout.splitlines()))

    def lacking(self, station, start, end):
        """How many of a station's timestamps between two whole seconds the archive lacks."""
        rows = rows_of(self.query("export", start, end, "--stations", station))
        return (end - start) * self.rate - len({row["time"] for row in rows})

    def let_be_saved(self, seconds, *stations):
        """As `let_pass`, but outwaits a disk that other tests keep busy."""
        span = let_pass(seconds)
        wait_for(lambda: not any(self.lacking(one, *span) for one in stations), "the span to be saved")
        return span

    def stage(self, name, edit):
        """Stages a model that `edit` has made from a folder with the present one."""
        self.run("model export", self.logs / name)
        edit(self.logs / name)
        self.run("model stage", self.logs / name, name)

    def change_model(self, command, *arguments):
        """Runs the command, and waits for a whole estimate by another model or switching state."""
        before = basis_of(self.feed.next())
        self.run(command, *arguments)
        return self.feed.next(lambda one: is_whole(one) and basis_of(one) != before and one["version"] == 1)

    def activate_without_notice(self, name):
        """A command gives two seconds' notice by its own clock, so that is put back by as much."""
        subprocess.run([BINARY, "model", "activate", self.folder, name, "--at", "now"], check=True,
                       capture_output=True, env=os.environ | fake_time() | {"FAKETIME": "-2"})

    def become(self, circuit):
        for meter in self.meters.values():
            meter.circuit = circuit

    def stream(self, response):
        """A list that fills with the records of an HTTP stream, and gets a record "ended" at its end."""
        records = []

        def read():
            with suppress(Exception), response:
                for line in response:
                    records.append(json.loads(line))
            records.append({"type": "ended"})

        assert response.status == 200, response.read()
        threading.Thread(target=read, daemon=True).start()
        return records

    def cut(self, some, others):
        """Drops what either side sends on the links that it dialled to the other."""
        rules = ""
        for senders, receivers in (some, others), (others, some):
            groups = ",".join(str(self._group(name)) for name in senders)
            ports = ",".join(str(self.nodes[name]["link_port"]) for name in receivers)
            rules += f"meta skgid {{ {groups} }} th dport {{ {ports} }} drop;"
        self.lab.firewall(rules)

    def give_clocks(self, *names):
        """Call it before they start. Returns a function that sets how many seconds they are ahead."""
        offset = self.logs / f"clock-of-{names[0]}"

        def set_ahead(seconds):
            offset.with_suffix(".new").write_text(f"{seconds:+}\n")
            offset.with_suffix(".new").replace(offset)

        set_ahead(0)
        self.environments |= dict.fromkeys(
            names, fake_time() | {"FAKETIME_TIMESTAMP_FILE": str(offset), "FAKETIME_NO_CACHE": "1"})
        return set_ahead


class Lab(ExitStack):
    """All that one test makes, which ends with it."""

    def __init__(self, folder, is_isolated):
        super().__init__()
        self.folder, self.is_isolated, self.sites = folder, is_isolated, []

    def needs(self, *programs):
        if not self.is_isolated:
            pytest.skip("it takes root, for a network namespace of its own")
        if not all(map(shutil.which, programs)):
            pytest.skip(f"it takes {' and '.join(programs)}")

    def simulated(self, *options, **settings):
        """A generated grid of 100 buses, unless the options name another. Nothing runs yet."""
        sized = {"--buses", "--grid"} & set(options)
        return Site(self, *(() if sized else ("--buses", 100)), *options, **settings)

    def meter(self, *arguments, **options):
        meter = Meter(*arguments, **options)
        self.callback(meter.close)
        return meter

    def wired(self, circuit=None, *options, apart=(), pushing=(), by_agent=(), case=None, paths=2,
              streams={}, rates={}, addresses={}, **settings):
        """A site that reads `circuit` from plain devices, its `meters` by station. No node runs yet.

        Stations that are `apart`, signed or `by_agent` have a device each. Those that are `pushing`
        share one, and so do all others.
        """
        circuit, rate = circuit or chain(3), (PATIENT | settings)["rate"]
        by_agent = {*by_agent, *circuit.signed}
        alone = {*apart, *by_agent} - {*pushing}
        rest = [one for one in circuit.meters if one not in {*alone, *pushing}]
        made = [self.meter(circuit, group, rates.get(group[0], rate), push=group[0] in pushing,
                           stream=streams.get(group[0]))
                for group in [*([one] for one in alone), list(pushing), rest] if group]
        meters = {station: meter for meter in made for station in meter.stations}
        tables = circuit.write(self.folder / "model", case=case, columns=lambda station: {
            "address": "" if station in by_agent else addresses.get(station, meters[station].address),
            "paths": paths[station] if isinstance(paths, dict) else paths,
            "rate": meters[station].rate, "concentrators": "concentrator-1 concentrator-2 concentrator-3"})
        site = Site(self, *tables, *options, **settings)
        site.meters = meters
        for station in pushing:
            meters[station].push_to = [site.nodes[f"concentrator-{n}"]["c37118_port"] for n in (1, 2)]
        site.agents = {one: site.spawn("agent", one, meters[one].address) for one in by_agent & alone}
        return site

    def firewall(self, rules):
        self.needs("nft")
        chain_of_rules = f"chain out {{ type filter hook output priority 0; {rules} }}"
        shell("nft -f -", input=f"table ip lab {{ {chain_of_rules}; }}")

    def heal(self):
        shell("nft delete table ip lab")

    def hang_disks(self, *processes):
        """From now on, their writes to files and their syncs don't return."""
        self.delay_calls("pwrite64,fsync,fdatasync", 100, processes, "-o/dev/null")

    def delay_calls(self, calls, seconds, processes, *options):
        self.needs("strace")
        tracer = subprocess.Popen([
            "strace", "-fqq", *options, f"-etrace={calls}", f"-einject={calls}:delay_enter={seconds}s",
            *(f"-p{one.pid}" for one in processes)
        ])
        self.callback(tracer.wait)
        self.callback(tracer.kill)
        assert not soon(lambda: tracer.poll() is not None, 0.5), "strace couldn't attach"
        return tracer


def next_second():
    """Waits for the next whole second, and returns it."""
    now = time.time()
    time.sleep(1 - now % 1)
    return int(now) + 1


def let_pass(seconds):
    """Returns a span of so many whole seconds, once its frames have had time to be saved."""
    start = next_second()
    time.sleep(seconds + 1)
    return start, start + seconds
