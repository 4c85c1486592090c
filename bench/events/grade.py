"""Grades `meridian estimate`'s events on the disturbances that simulate.py made.

Stations stand where `meridian init` puts them. Each channel has a fixed error of 0.2% and noise of 0.1%, and
there are no breaker bits.
"""

import argparse
import csv
import json
import re
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

RATE = 60
LEAST_SWING_MW = 21
Row = dict[str, Any]


def read_table(path: Path) -> list[Row]:
    with path.open() as file:
        return list(csv.DictReader(file))


def read_branches(case: Path) -> Any:
    rows = re.findall(r"mpc.branch = \[(.*?)\]", case.read_text(), re.S)[0]
    return np.loadtxt(rows.replace(";", "").splitlines())


def thin_out(path: Path, options: argparse.Namespace) -> list[Row]:
    random = np.random.default_rng(options.seed)
    channels = [row for row in read_table(path) if row["kind"] == "V" or random.uniform() < options.currents]
    with path.open("w") as file:
        writer = csv.DictWriter(file, channels[0].keys())
        writer.writeheader()
        writer.writerows(channels)
    return channels


def true_reading(channel: Row, branches: Any, voltages: Any, truth: Row) -> Any:
    """Both grids number their buses from 1 without a gap."""
    bus = int(channel["bus"])
    if channel["kind"] == "V":
        return voltages[:, bus - 1]
    parallel = [row for row, ends in enumerate(branches[:, :2]) if set(ends) == {bus, int(channel["to_bus"])}]
    row = parallel[int(channel["circuit"]) - 1]
    one, other, r, x, b, _, _, _, tap, shift = branches[row, :10]
    ratio = (tap or 1) * np.exp(1j * np.radians(shift))
    inner, far = voltages[:, int(one) - 1] / ratio, voltages[:, int(other) - 1]
    series = (inner - far) / complex(r, x)
    current = (series + 0.5j * b * inner) / np.conj(ratio) if bus == one else 0.5j * b * far - series
    if row in truth.get("opened", []):
        current[int(truth["at"] * RATE) + 1:] = 0
    return current


def largest_swing_mw(channels: list[Row], values: Any, voltages: Any, hz: float) -> float:
    """Peak to peak, at that frequency alone."""
    powers = [100 * (voltages[:, int(channel["bus"]) - 1] * np.conj(current))[-10 * RATE:]
              for channel, current in zip(channels, values.T) if channel["kind"] == "I"]
    times = np.arange(len(powers[0])) / RATE
    waves = np.array([np.cos(2 * np.pi * hz * times), np.sin(2 * np.pi * hz * times), times ** 0, times]).T
    fit = np.linalg.lstsq(waves, np.concatenate([np.real(powers), np.imag(powers)]).T, rcond=None)[0]
    return float(2 * np.hypot(fit[0], fit[1]).max())


def write_readings(path: Path, channels: list[Row], values: Any, options: argparse.Namespace) -> None:
    random = np.random.default_rng(options.seed)

    def error(*shape: int) -> Any:
        return (random.normal(size=shape) + 1j * random.normal(size=shape)) / 2 ** 0.5

    values = values * (1 + 0.002 * error(len(channels)) + 0.001 * error(*values.shape))
    values += 0.0005 * error(*values.shape)
    stations = sorted({channel["station"] for channel in channels})
    silent: set[str] = set()
    with path.open("w") as file:
        file.write("time,station,channel,magnitude,angle\n")
        for slot in range(0, len(values), RATE // options.rate):
            if slot % 12 == 0:
                silent = {station for station in stations if random.uniform() < options.gaps}
            time = f"2027-01-05T12:{slot // RATE // 60:02}:{slot / RATE % 60:09.6f}Z"
            file.writelines(f"{time},{channel['station']},{channel['channel']},{size:.6f},{angle:.4f}\n"
                            for channel, size, angle in zip(channels, np.abs(values[slot]).tolist(),
                                                            np.angle(values[slot], deg=True).tolist())
                            if channel["station"] not in silent)


def delay_of(event: Row, truth: Row) -> float:
    return 60 * int(event["raised"][14:16]) + float(event["raised"][17:-1]) - float(truth["at"])


def is_right(event: Row, truth: Row, branches: Any) -> bool:
    kind, delay = truth["kind"], delay_of(event, truth)
    if event["kind"] != ("oscillation" if kind == "ringdown" else kind):
        return False
    buses, is_there = set(map(int, event["buses"].split())), event["bus"] == str(truth.get("bus"))
    if kind == "ringdown":
        return abs(float(event["hz"]) - 0.647) < 0.01 and abs(float(event["damping"] or 0) - 0.034) < 0.01
    if kind == "oscillation":
        is_there = event["buses"].partition(" ")[0] in map(str, truth.get("ends", [truth["bus"]]))
        return bool(is_there and delay <= 30 and abs(float(event["hz"]) - truth["hz"]) <= 0.01)
    if kind == "island":
        return bool(delay <= 1 and len(buses & set(truth["buses"])) >= 0.8 * len(buses | set(truth["buses"])))
    if kind == "line trip":
        return buses >= set(branches[truth["opened"][0], :2])
    has_its_size = kind == "fault" or abs(float(event["mw"]) / truth["mw"] - 1) <= 0.15
    return bool(is_there and delay <= 2 and has_its_size)


def names_a_wrong_source(event: Row, truth: Row) -> bool:
    sources = truth.get("ends", [truth["bus"]]) if truth["kind"] == "oscillation" else []
    return event["kind"] == "oscillation" and event["bus"] not in ("", *map(str, sources))


def grade(options: argparse.Namespace, path: Path) -> tuple[str, Counter[str], str]:
    saved = np.load(path)
    truth, voltages = json.loads(str(saved["truth"])), saved["voltages"]
    case = path.with_name(truth["grid"] + ".m")
    if len(voltages) / RATE < truth["at"] + 2:
        return "not simulated", Counter(), f"{path.stem}: ANDES stopped early"
    with tempfile.TemporaryDirectory() as name:
        site = Path(name) / "site"
        count = [f"--station-count={round(options.density * voltages.shape[1])}"] if options.density else []
        subprocess.run([options.meridian, "init", site, "--grid", case, f"--seed={options.seed}", *count],
                       check=True, capture_output=True)
        channels, branches = thin_out(site / "channels.csv", options), read_branches(case)
        values = np.array([true_reading(channel, branches, voltages, truth) for channel in channels]).T
        if "hz" in truth and largest_swing_mw(channels, values, voltages, truth["hz"]) < LEAST_SWING_MW:
            return "too small", Counter(), f"{path.stem}: under the default threshold"
        write_readings(site / "readings.csv", channels, values, options)
        tables = [f"--{table}={site}/{table}.csv" for table in ("stations", "channels", "readings")]
        out = options.out or site
        subprocess.run([options.meridian, "estimate", "--grid", case, *tables, "--out", out, "--threads=1"],
                       check=True, capture_output=True)
        events = read_table(out / "events.csv")
        signed = {row["station"] for row in read_table(site / "stations.csv") if row["signed"] != "no"}
    beside = {row[end] for row in channels if row["station"] in signed for end in ("bus", "to_bus")}
    right = [event for event in events if is_right(event, truth, branches)]
    # A disturbance can really pass limits and set machines swinging, and an island's branches do open.
    others = [event for event in events if event not in right[:1]
              and (event["kind"] not in ("limit", "oscillation") or truth["kind"] == event["kind"])
              and (truth["kind"], event["kind"]) not in (("island", "line trip"), ("ringdown", "fault"))]
    unnamed = sum(event["kind"] == "disturbance" for event in others)
    is_good = (all(event["bus"] == event["damping"] == "" for event in events) if truth["kind"] == "wander"
               else bool(right))
    facts = {key: truth[key] for key in ("bus", "mw", "hz", "through", "square", "buses") if truth.get(key)}
    lines = [f"{path.stem}: {'right' if is_good else 'MISSED'} {facts}"
             + (", beside a signed station" if str(truth.get("bus")) in beside else "")]
    lines += [f"    after {delay_of(event, truth):.2f} s, {event['status']}: {event['text']}"
              for event in (right[:1] + others if right else events)]
    wrong = sum(names_a_wrong_source(event, truth) for event in events)
    counts = Counter(right=int(is_good), others=len(others) - unnamed, unnamed=unnamed, wrong=wrong)
    return truth["kind"], counts, "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", type=Path)
    parser.add_argument("--meridian", default="build/meridian")
    parser.add_argument("--density", type=float, help="stations for each bus")
    parser.add_argument("--currents", type=float, default=1, help="share of the currents that is read")
    parser.add_argument("--gaps", type=float, default=0, help="share of stations silent, drawn every 0.2 s")
    parser.add_argument("--rate", type=int, default=RATE, choices=(10, 15, 20, 30, 60))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, help="keep one case's results here")
    options = parser.parse_args()
    tally: dict[str, Counter[str]] = {}
    with ProcessPoolExecutor(3) as pool:
        for kind, counts, text in pool.map(partial(grade, options), options.cases):
            print(text)
            tally.setdefault(kind, Counter()).update(counts, cases=1)
    for kind, counts in tally.items():
        print(f"{kind}: {counts['right']:d} of {counts['cases']} right, {counts['others']} other events, "
              f"{counts['unnamed']} disturbances, and {counts['wrong']} wrong sources")


if __name__ == "__main__":
    main()
