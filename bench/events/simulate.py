"""Makes disturbances with ANDES, a dynamic simulator that isn't ours, for grade.py.

Each becomes FOLDER/NAME.npz: the true voltages, and what happened. The grids are ANDES's own, so nothing that
this writes may be committed.
"""

import argparse
import importlib
import json
from pathlib import Path
from typing import Any, Callable, Iterator

import numpy as np

andes: Any = importlib.import_module("andes")

GRIDS = {"wecc": "wecc/wecc_full.xlsx", "npcc": "npcc/npcc.xlsx", "kundur": "kundur/kundur_full.xlsx"}
RATE = 60
Truth = dict[str, Any]


def load(grid: str) -> Any:
    system = andes.load(andes.get_case(GRIDS[grid]), setup=False, no_output=True, default_config=True)
    system.Toggle.u.v = [0] * system.Toggle.n
    return system


def write_case(system: Any, path: Path) -> None:
    def total(model: Any, values: Any, bus: int) -> float:
        return 100 * float(sum(value for at, value in zip(model.bus.v, values.v) if at == bus))

    line, buses = system.Line, system.Bus
    tables = {
        "bus": [[bus, 3 if bus in system.Slack.bus.v else 2 if bus in system.PV.bus.v else 1,
                 total(system.PQ, system.PQ.p0, bus), total(system.PQ, system.PQ.q0, bus),
                 total(system.Shunt, system.Shunt.g, bus), total(system.Shunt, system.Shunt.b, bus),
                 1, vm, np.degrees(va), kv, 1, 1.1, 0.9]
                for bus, vm, va, kv in zip(buses.idx.v, buses.v.v, buses.a.v, buses.Vn.v)],
        "gen": [[bus, 100 * p, 100 * q, 9999, -9999, vm, 100, 1, 130 * abs(p), 0]
                for model in (system.PV, system.Slack)
                for bus, p, q, vm in zip(model.bus.v, model.p.v, model.q.v, model.v0.v)],
        "branch": [[one, other, r, x, b, 0, 0, 0, 0 if tap == 1 else tap, np.degrees(shift), 1, -360, 360]
                   for one, other, r, x, b, tap, shift in
                   zip(line.bus1.v, line.bus2.v, line.r.v, line.x.v, line.b.v, line.tap.v, line.phi.v)]}
    path.write_text("mpc.version = '2';\nmpc.baseMVA = 100;\n" + "".join(
        f"mpc.{name} = [\n" + "".join(" ".join(map(str, row)) + ";\n" for row in rows) + "];\n"
        for name, rows in tables.items()))


def islands(system: Any, machines: list[Truth], random: Any) -> Iterator[Truth]:
    """Groups of buses around a machine whose generation is within a third of their load."""
    ends = list(zip(system.Line.bus1.v, system.Line.bus2.v))
    for machine in random.permutation(machines):
        group = [machine["bus"]]
        for bus in group:
            group += sorted({far for pair in ends if bus in pair for far in pair} - set(group))
            if len(group) > 40:
                break
            made = sum(other["mw"] for other in machines if other["bus"] in group)
            used = 100 * sum(p for at, p in zip(system.PQ.bus.v, system.PQ.p0.v) if at in group)
            if len(group) >= 5 and abs(made - used) < used / 3:
                cut = [row for row, (one, other) in enumerate(ends) if (one in group) != (other in group)]
                yield {"kind": "island", "buses": group, "opened": cut}
                break


def disturbances(grid: str, system: Any, random: Any, count: int) -> Iterator[Truth]:
    system.TDS.init()
    machines = [{"device": device, "bus": bus, "mw": 100 * p} for model in (system.GENCLS, system.GENROU)
                for device, bus, p in zip(model.idx.v, model.bus.v, model.p0.v)]
    if grid == "kundur":
        yield from ({"kind": "ringdown", "bus": int(bus), "x": random.uniform(0.02, 0.2), "seconds": 30}
                    for bus in random.choice([5, 6, 7, 9, 10], 3, replace=False))
        return
    large = [machine for machine in random.permutation(machines) if machine["mw"] > 300]
    yield from ({"kind": "generation loss", **machine} for machine in large[:count * count])
    loads = [{"kind": "load loss", "device": device, "bus": bus, "mw": 100 * p}
             for device, bus, p in zip(system.PQ.idx.v, system.PQ.bus.v, system.PQ.p0.v) if 3 < p < 30]
    yield from random.permutation(loads)[:count]
    yield from ({"kind": "line trip", "opened": [int(row)]}
                for row in random.permutation(system.Line.n)[:count])
    yield from ({"kind": "fault", "bus": int(bus), "x": 0.005}
                for bus in random.choice(system.Bus.idx.v, count))
    yield from list(islands(system, machines, random))[:count]
    yield from forcings(system, large, random, count)


def forcings(system: Any, large: list[Truth], random: Any, count: int) -> Iterator[Truth]:
    governed = {machine for model in system.TurbineGov.models.values() for machine in model.syn.v}
    excited = {machine for model in system.Exciter.models.values() for machine in model.syn.v}
    for machine in [one for one in random.permutation(large) if one["device"] in governed & excited][:count]:
        yield {"kind": "oscillation", **machine, "hz": round(0.2 * 10 ** random.uniform(), 3), "seconds": 40,
               "through": str(random.choice(["TurbineGov", "Exciter"]))}
    loads = [row for row, p in enumerate(system.PQ.p0.v) if 3 < p < 40]
    for number in range(count):
        rows = random.choice(loads, 1 + number % 2, replace=False).tolist()
        yield {"kind": "oscillation", "bus": system.PQ.bus.v[rows[0]], "loads": rows, "seconds": 40,
               "hz": round(0.2 * 10 ** random.uniform(), 3), "through": ("Load", "HVDC")[number % 2],
               "ends": [system.PQ.bus.v[row] for row in rows]}
    yield from ({"kind": "wander", "bus": int(seed), "seconds": 90} for seed in random.integers(1e6, size=2))


def forcing_of(system: Any, truth: Truth) -> Callable[[float], object]:
    """An HVDC link is two loads that swing against each other. Both converters draw Mvar with their MW."""
    def swing_loads(wave: float) -> None:
        for row, sign in zip(truth.get("loads", []), (1, -1)):
            system.PQ.Req.v[row] += sign * 0.5 * wave
            system.PQ.Xeq.v[row] += (0.25 if truth["through"] == "HVDC" else 0.1) * wave

    if "device" not in truth:
        return swing_loads
    controls = system.groups[truth["through"]]
    device = controls.find_idx("syn", [truth["device"]])[0]
    model = controls.idx2model(device)
    values, size = ((model.vref0.v, 0.03) if truth["through"] == "Exciter" else
                    (model.paux0.v, truth["mw"] / 400))
    row = model.idx2uid(device)
    rest = values[row]
    return lambda wave: values.put(row, rest + size * wave)


def drive(system: Any, truth: Truth) -> None:
    force, active, reactive = forcing_of(system, truth), system.PQ.Req.v.copy(), system.PQ.Xeq.v.copy()
    wander, random = np.zeros(len(active)), np.random.default_rng(truth["bus"])

    def step(time: float, _: Any) -> None:
        wander[:] = 0.99 * wander + 0.14 * truth["ambient"] * random.normal(size=len(active))
        system.PQ.Req.v[:], system.PQ.Xeq.v[:] = active * (1 + wander), reactive
        wave = np.sin(2 * np.pi * truth.get("hz", 0) * max(time - truth["at"], 0))
        force(np.sign(wave) if truth["square"] else wave)

    system.TDS.callpert = step


def run(grid: str, truth: Truth) -> Any:
    system, at = load(grid), truth["at"]
    if truth["kind"].endswith("loss"):
        group = "PQ" if truth["kind"] == "load loss" else "SynGen"
        system.add("Toggle", {"model": group, "dev": truth["device"], "t": at})
    if "x" in truth:
        system.add("Fault", bus=truth["bus"], tf=at, tc=at + 0.07, xf=truth["x"])
    for row in truth.get("opened", []):
        system.add("Toggle", {"model": "Line", "dev": system.Line.idx.v[row], "t": at})
    system.setup()
    system.PFlow.run()
    system.TDS.config.update(tf=truth.get("seconds", 10), tstep=1 / RATE, no_tqdm=1, criteria=0)
    system.TDS.init()
    if truth["kind"] in ("oscillation", "wander"):
        drive(system, truth)
    system.TDS.run()
    series = system.dae.ts
    times = np.arange(0, series.t[-1], 1 / RATE)
    return np.array([np.interp(times, series.t, series.y[:, vm]) *
                     np.exp(1j * np.interp(times, series.t, series.y[:, va]))
                     for vm, va in zip(system.Bus.v.a, system.Bus.a.a)]).T


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("grid", choices=GRIDS)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=4, help="of each kind; its square for generators")
    parser.add_argument("--kinds", nargs="+", help="only these, such as fault or 'load loss'")
    parser.add_argument("--rough", action="store_true",
                        help="during oscillations loads wander by 0.5%%, and half are square waves")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    system = load(options.grid)
    system.setup()
    system.PFlow.run()
    write_case(system, options.folder / f"{options.grid}.m")
    random = np.random.default_rng(options.seed)
    for number, truth in enumerate(disturbances(options.grid, system, random, options.count)):
        truth |= {"grid": options.grid, "at": 3 + (int(random.integers(RATE)) + 0.5) / RATE}
        truth |= {"square": options.rough and number % 2 == 0, "ambient": 0.005 * options.rough}
        if options.kinds and truth["kind"] not in options.kinds:
            continue
        np.savez(options.folder / f"{options.grid}-{number:02}-{truth['kind'].split()[0]}",
                 voltages=run(options.grid, truth), truth=json.dumps(truth))


if __name__ == "__main__":
    main()
