"""`meridian estimate` and `meridian commission`, run as a user runs them."""

from __future__ import annotations

import cmath
import csv
import math
import os
import random
import subprocess
from pathlib import Path

import numpy as np
import pytest
from reference_wls import Case, Row, Solution, analyse

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("MERIDIAN_BINARY", ROOT / "build" / "meridian")
DATA = Path(os.environ.get("MERIDIAN_DATA", ROOT.parent / "shared" / "data"))
needs_data = pytest.mark.skipif(not DATA.exists(), reason="no outside data folder")
HEADER = "time,station,channel,magnitude,angle"


def run(command, grid, folder, *options, readings=None, channels=None, **how):
    arguments = [BINARY, command, "--grid", grid, "--stations", folder / "stations.csv",
                 "--channels", channels or folder / "channels.csv",
                 "--readings", readings or folder / "readings.csv", *options]
    return subprocess.run(list(map(str, arguments)), capture_output=True, text=True, **how)


def rows_of(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def phasor(row):
    return cmath.rect(float(row["vm"]), math.radians(float(row["va"])))


def reading(time, station, channel, value):
    return f"{time},{station},{channel},{abs(value)!r},{math.degrees(cmath.phase(value))!r}"


def write(path, header, lines):
    path.write_text("\n".join([header, *lines, ""]))
    return path


@needs_data
def test_the_worked_example(tmp_path):
    done = run("estimate", DATA / "grids/case118.m", DATA / "example", "--out", tmp_path, "--model-error", 0)
    assert done.returncode == 0, done.stderr
    states = rows_of(tmp_path / "states.csv")
    for state, expected in zip(states, rows_of(DATA / "example/expected.csv"), strict=True):
        assert (state["time"], state["bus"]) == (expected["time"], expected["bus"])
        assert (state["status"] != "unobservable") == (expected["observable"] == "yes") == bool(state["vm"])
        assert (state["status"] == "anchored") == (expected["signed_alone"] == "yes") == bool(state["bound"])
        assert not state["vm"] or abs(phasor(state) - phasor(expected)) < 1e-7
    measurements = rows_of(tmp_path / "measurements.csv")
    named = [(m["channel"], m["verdict"]) for m in measurements if m["verdict"] != "missing"]
    assert named == [("V49", "excluded")]


@needs_data
@pytest.mark.parametrize("name", ["case_ACTIVSg10k", "case9241pegase"])
def test_large_grids_match_an_independent_solver(name, tmp_path):
    grid = DATA / "grids" / f"{name}.m"
    case = Case(grid)
    truth = case.true_voltages()
    dice = random.Random(int(os.environ.get("MERIDIAN_SEED", 1)))
    # A station is one bus. Each bus in turn that no station sees yet gives one to its busiest neighbour.
    homes, seen = [], set()
    for bus in dice.sample(range(len(truth)), len(truth)):
        if bus not in seen:
            near = {bus}.union(*(row.floats for _, row in case.currents[bus]))
            homes.append(max(near, key=lambda b: len(case.currents[b])))
            seen.update([bus], *(row.floats for _, row in case.currents[homes[-1]]))
    channels = [(station, bus, branch, row) for station, bus in enumerate(homes, 1)
                for branch, row in [("", Row({bus: 1}, {bus: 1})), *case.currents[bus]]]
    write(tmp_path / "stations.csv", "station,signed",
          (f"{s},{'no' if s % 10 else 'yes'}" for s in range(1, len(homes) + 1)))
    write(tmp_path / "channels.csv", "station,channel,kind,bus,branch,sigma,sigma_rel",
          (f"{s},C{b},{'I' if b else 'V'},{case.numbers[bus]},{b},0.001,0.002" for s, bus, b, _ in channels))

    lines, timestamps = [], []
    exact_values = case.matrix([channel[3] for channel in channels]) @ truth
    for second, absent_share in enumerate([0, 0.05, 0.25, 0.5]):
        absent = set(dice.sample(range(1, len(homes) + 1), int(absent_share * len(homes))))
        present = []
        for (station, _, branch, row), value in zip(channels, exact_values):
            if station not in absent:
                sigma = math.hypot(0.001, 0.002 * abs(value)) / math.sqrt(2)
                value = complex(value) + complex(dice.gauss(0, sigma), dice.gauss(0, sigma))
                present.append((station, row, value))
                lines.append(reading(f"2027-01-05T12:00:0{second}Z", station, f"C{branch}", value))
        timestamps.append(present)
    write(tmp_path / "readings.csv", HEADER, lines)
    done = run("estimate", grid, tmp_path, "--out", tmp_path, "--model-error", 0)
    assert done.returncode == 0, done.stderr
    assert [m for m in rows_of(tmp_path / "measurements.csv") if m["verdict"] != "missing"] == []

    all_states = rows_of(tmp_path / "states.csv")
    for i, present in enumerate(timestamps):
        states = all_states[i * len(truth):(i + 1) * len(truth)]
        _, rows, values = map(list, zip(*present))
        reference = Solution(case, rows, values, [0.001**2 + (0.002 * abs(z)) ** 2 for z in values])
        valued = {bus for bus, state in enumerate(states) if state["vm"]}
        assert valued <= reference.observable
        assert all(reference.sigma(bus) > 0.05 for bus in reference.observable - valued)
        gap = max(abs(phasor(states[b]) - reference.voltage(b)) / float(states[b]["sigma"]) for b in valued)
        assert gap < 0.01
        for bus in dice.sample(sorted(valued), 25):
            assert float(states[bus]["sigma"]) == pytest.approx(reference.sigma(bus), rel=0.01)
        errors = np.array([abs(phasor(states[b]) - truth[b]) / float(states[b]["sigma"]) for b in valued])
        # Errors are strongly correlated across a grid, so one timestamp's mean square is itself noisy.
        assert 0.6 < math.sqrt(np.mean(errors**2)) < 1.5 and errors.max() < 5

        signed_rows = [row for station, row, _ in present if station % 10 == 0]
        signed_observable, _ = analyse(signed_rows + list(case.balances.values()), len(truth))
        anchored = {bus for bus in valued if states[bus]["status"] == "anchored"}
        assert anchored and anchored <= signed_observable
        assert all(abs(phasor(states[b]) - truth[b]) <= float(states[b]["bound"]) for b in anchored)
        print(f"{name} {i}: {len(valued)} of {len(reference.observable)} observable buses valued, "
              f"within {gap:.1e} sigma; errors {math.sqrt(np.mean(errors**2)):.2f} sigma rms; "
              f"{len(anchored)} of {len(signed_observable)} anchored")


class Ring:
    """Four buses at 230 kV in a ring, each with a station, and three timestamps of exact readings."""

    def __init__(self, folder):
        self.folder = folder
        self.grid = folder / "ring.m"
        buses = "".join(f"{b} {3 if b == 1 else 1} 10 2 0 0 1 1 0 230 1 1.1 0.9;\n" for b in range(1, 5))
        branches = "".join(f"{b} {b % 4 + 1} 0.005 0.05 0.02 0 0 0 0 0 1 -360 360;\n" for b in range(1, 5))
        self.grid.write_text("function mpc = ring\nmpc.version = '2';\nmpc.baseMVA = 100;\n"
                             f"mpc.bus = [\n{buses}];\n"
                             f"mpc.gen = [\n1 40 0 99 -99 1 100 1 99 0;\n];\nmpc.branch = [\n{branches}];\n")
        case = Case(self.grid)
        channels = [(bus + 1, f"I{branch}" if branch else "V", branch, row) for bus in range(4)
                    for branch, row in [("", Row({bus: 1}, {})), *case.currents[bus]]]
        write(folder / "stations.csv", "station", "1234")
        write(folder / "channels.csv", "station,channel,kind,bus,branch",
              (f"{s},{name},{name[0]},{s},{branch}" for s, name, branch, _ in channels))
        self.readings = []
        for step in range(3):
            voltages = np.exp(1j * (np.array([0, -0.04, -0.11, -0.02]) + 0.001 * step))
            values = case.matrix([channel[3] for channel in channels]) @ voltages
            for (station, name, _, _), value in zip(channels, values):
                self.readings.append((f"2027-01-05T12:00:00.{2 * step:02}Z", station, name, complex(value)))
        self.lines = [reading(*entry) for entry in self.readings]

    def estimate(self, lines, *options, header=HEADER, **how):
        write(self.folder / "readings.csv", header, lines)
        return run("estimate", self.grid, self.folder, "--out", self.folder / "out", *options, **how)

    def states(self, lines, *options, **how):
        done = self.estimate(lines, *options, **how)
        assert done.returncode == 0, done.stderr
        return rows_of(self.folder / "out/states.csv")

    def named(self):
        return [(m["station"], m["channel"], m["verdict"], m["reason"])
                for m in rows_of(self.folder / "out/measurements.csv")]


@pytest.fixture
def ring(tmp_path):
    return Ring(tmp_path)


def test_order_and_repeats_of_rows_change_nothing(ring):
    clean = ring.states(ring.lines)
    assert len(clean) == 12 and {state["status"] for state in clean} == {"checked"}
    assert ring.states(random.Random(1).sample(ring.lines * 2, 2 * len(ring.lines))) == clean
    assert ring.named() == []


def test_a_signed_station_that_comes_in_frozen_is_left_out_at_once(ring):
    write(ring.folder / "stations.csv", "station,signed", ["1,yes", "2,no", "3,no", "4,no"])
    (_, second, third), lines = sorted({entry[0] for entry in ring.readings}), []
    for time, station, *rest in ring.readings:
        times = [time] if station != 1 else [second, third] if time < second else []
        lines += [reading(at, station, *rest) for at in times]
    ring.states(lines)
    assert {(m["station"], m["verdict"], m["reason"]) for m in rows_of(ring.folder / "out/measurements.csv")
            if m["time"].startswith(second[:-1])} == {("1", "excluded", "frozen value")}


def test_an_unsorted_pipe_is_refused_by_line(ring):
    done = ring.estimate([], readings="/dev/stdin", input="\n".join([HEADER, *ring.lines[::-1]]))
    assert done.returncode != 0 and "stdin:14: the rows are not in order" in done.stderr


def test_volts_and_amperes_give_the_same_state(ring):
    volts = 230e3 / math.sqrt(3)
    lines = [reading(t, s, c, z * (volts if c == "V" else 100e6 / 3 / volts)) for t, s, c, z in ring.readings]
    clean = ring.states(ring.lines)
    for options in ([], ["--units", "si"]):
        assert [phasor(s) for s in ring.states(lines, *options)] == pytest.approx([phasor(s) for s in clean])
    ring.grid.write_text(ring.grid.read_text().replace(" 230 ", " 0 ", 1))
    assert "bus 1's baseKV is 0" in ring.estimate(lines).stderr


def test_unfit_readings_are_named_and_the_rest_used(ring):
    time = ring.readings[0][0]
    lines = [f"{time},1,V,NaN,0,", f"{time},1,I1,1e30,0,", ring.lines[2] + ",test mode",
             *(line + "," for line in ring.lines[3:9]), f"{time},2,V,1.01,0,"]
    assert all(state["vm"] for state in ring.states(lines, header=HEADER + ",quality"))
    assert ring.named() == [
        ("1", "V", "missing", "no value"), ("1", "I1", "excluded", "implausible value"),
        ("1", "I4", "excluded", "marked in the file"), ("2", "V", "excluded", "copies differ"),
        *(("4", name, "missing", "no frame") for name in ("V", "I3", "I4"))]


@pytest.mark.parametrize("line, cause", [("2027-01-05T12:00:01Z,9,V,1,0", "station 9"),
                                         ("2027-01-05T12:00:01Z,1,I7,1,0", "I7"),
                                         ("2027-01-05T12:00:01Z,1,V,one,0", "magnitude"),
                                         ("noon,1,V,1,0", "time")])
def test_a_bad_row_is_refused_by_line_and_earlier_results_stay(ring, line, cause):
    clean = ring.states(ring.lines)
    done = ring.estimate([*ring.lines, line])
    assert done.returncode != 0 and "readings.csv:38" in done.stderr and cause in done.stderr
    assert rows_of(ring.folder / "out/states.csv") == clean
    names = sorted(path.name for path in (ring.folder / "out").iterdir())
    assert names == ["blind_spots.csv", "events.csv", "measurements.csv", "states.csv"]


def test_commissioning_proposes_a_table_that_mends_the_readings(ring):
    clean = ring.states(ring.lines)
    lines = [reading(t, s, c, -z if (s, c) == (2, "I2") else z) for t, s, c, z in ring.readings]
    write(ring.folder / "readings.csv", HEADER, lines)
    mended = ring.folder / "mended.csv"
    done = run("commission", ring.grid, ring.folder, "--out", mended)
    assert done.returncode == 3 and "station 2, I2: reversed polarity" in done.stdout
    assert run("commission", ring.grid, ring.folder, channels=mended).returncode == 0
    for rows, header in ((lines, HEADER), ([line + ",yes" for line in ring.lines], HEADER + ",corrected")):
        states = ring.states(rows, channels=mended, header=header)
        assert ring.named() == [] and [phasor(s) for s in states] == pytest.approx([phasor(s) for s in clean])


def test_breaker_bits_open_a_branch_or_are_overruled(ring):
    write(ring.folder / "breakers.csv", "station,bit,bus,branch,closed_when", ["1,B1,1,1,1", "3,B3,3,3,0"])
    time = ring.readings[0][0]
    lines = [line for line in ring.lines if line.startswith(time) and ",I1," not in line]
    breakers = "--breakers", ring.folder / "breakers.csv"
    ring.states([*lines, f"{time},1,B1,1,", f"{time},3,B3,0,"], *breakers)
    assert {reason for *_, reason in ring.named()} == {"no value"}

    ring.states([*lines, f"{time},1,b1,0,", f"{time},3,B3,1,0"], *breakers)
    assert [entry for entry in ring.named() if entry[3] != "no value"] == [
        ("", "1-2/1", "flagged", "branch open"), ("1", "B1", "flagged", "branch open"),
        ("3", "B3", "excluded", "open, but current flows")]

    ring.states([*lines, f"{time},1,B1,0,", f"{time},1,B1,1,"], *breakers)
    assert [entry for entry in ring.named() if entry[3] != "no value"] == [
        ("1", "B1", "excluded", "copies differ")]

    done = ring.estimate([f"{time},1,B1,2,"], *breakers)
    assert done.returncode != 0 and "readings.csv:2" in done.stderr and "must be 0 or 1" in done.stderr
