"""`meridian calibrate` on files and on a running site, as a user runs it."""

import cmath
import math
import random

import pytest
from circuit import LINE, Circuit, iso
from harness import meridian, read_rows, wait_for, write_rows
from lab import let_pass


def mesh(level=1.0):
    """Five buses, each joined to all the others."""
    lines = {(near, far): LINE for near in range(1, 6) for far in range(near + 1, 6)}
    return Circuit(lines, {bus: level * (60 * bus + 10j) for bus in range(2, 6)}, {1: 1.03})


def high_at_station_3(station, readings):
    return readings | {"V": readings["V"] * 1.03} if station == 3 else readings


def named(folder):
    return [(row["kind"], row["station"], row["channel"], row["branch"])
            for row in read_rows(folder / "findings.csv")]


def ratio_at_station_3(folder):
    return next(float(row["correction_ratio"]) for row in read_rows(folder / "channels.csv")
                if (row["station"], row["channel"]) == ("3", "V"))


def write_day(folder, count):
    dice, rows = random.Random(1), []
    for index in range(count):
        sound = mesh(1 + 0.5 * math.sin(index / 5))
        truth = Circuit(sound.lines | {(1, 5): 1.2 * LINE}, sound.loads, sound.plants)
        for station in truth.meters:
            for name, value in high_at_station_3(station, truth.readings(station)).items():
                value *= 1 + complex(dice.gauss(0, 1e-4), dice.gauss(0, 1e-4))
                rows.append({"time": iso(1.8e9 + 1800 * index), "station": station, "channel": name,
                             "magnitude": abs(value), "angle": math.degrees(cmath.phase(value))})
    write_rows(folder / "readings.csv", rows)
    return "--readings", folder / "readings.csv"


def test_a_file_shows_a_wrong_voltage_and_a_wrong_line_and_the_table_mends_the_voltage(tmp_path):
    tables, readings = mesh().write(tmp_path), write_day(tmp_path, 48)
    first, second = tmp_path / "first", tmp_path / "second"
    done = meridian("calibrate", *tables, *readings, "--out", first)
    assert sorted(named(first)) == [("V", "3", "V", ""), ("line", "", "", "4")], done.stdout
    assert ratio_at_station_3(first) == pytest.approx(1 / 1.03, abs=0.002)
    line = next(row for row in read_rows(first / "lines.csv") if row["branch"] == "4")
    assert abs(float(line["x"]) - 1.2 * LINE.imag) < 3 * float(line["x_sigma"]) < 0.002

    meridian("calibrate", *tables[:4], "--channels", first / "channels.csv", *readings, "--out", second)
    assert named(second) == [("line", "", "", "4")]
    assert ratio_at_station_3(second) == pytest.approx(1 / 1.03, abs=0.002)


def test_too_few_readings_and_its_own_input_are_refused(tmp_path):
    options = *mesh().write(tmp_path), *write_day(tmp_path, 3)
    for out, reason in (tmp_path / "out", "nothing can be fitted"), (tmp_path, "--out must not hold"):
        done = meridian("calibrate", *options, "--out", out, check=False)
        assert done.returncode == 1 and reason in done.stderr
    assert not (tmp_path / "out").exists()


def test_a_site_takes_the_folder_that_was_fitted_to_its_archive(lab):
    site = lab.wired(mesh())
    for meter in site.meters.values():
        meter.forge, meter.hz = high_at_station_3, 60.02
    site.begin()
    start, end = let_pass(3)
    wait_for(lambda: not any(site.lacking(one, start, end) for one in site.meters), "the span to be saved")
    out = lab.folder / "calibrated"
    done = site.query("calibrate", start, end, "--out", out)
    assert named(out) == [("V", "3", "V", "")], done.stdout + done.stderr
    assert "varied too little" in done.stdout and "read 30 of 30 intervals" in done.stderr
    assert ratio_at_station_3(out) == pytest.approx(1 / 1.03, abs=0.003)

    site.run("model stage", out, "calibrated")
    site.change_model("model activate", "calibrated")
    site.feed.next(lambda one: one["type"] == "estimate" and not one["measurements"])
    # Those means lack the new corrections, so a second fit to them would apply each twice.
    again = site.query("calibrate", start, end, "--out", lab.folder / "again")
    assert again.returncode == 1 and "other channels or corrections" in again.stderr
