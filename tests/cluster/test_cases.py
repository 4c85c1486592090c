"""`meridian case` on running sites: an outside power flow must give the estimate back."""

import zipfile
from xml.etree import ElementTree

import numpy as np
import pytest
from harness import meridian, read_rows, wait_for, write_rows
from http_client import Api
from power_flow import Case
from test_new_exports import write_export
from test_topology import post, scada_token


def write_case(cluster, record, file, *options):
    """Waits until the stores have the estimate."""

    def attempt():
        done = cluster.run("case", "--at", record["time"], "--out", file, *options, check=False)
        return done if record["time"] in done.stdout else None

    return wait_for(attempt, "the case of that time")


def as_matpower(file):
    if file.suffix != ".m":
        meridian("import", file, "--out", file := file.with_suffix(file.suffix + ".m"))
    return Case(file)


def assert_solves_to(case, buses):
    """RAW and CGMES may number and order the buses otherwise, so each looks for its own voltage."""
    solved = case.solve()[case.live]
    assert abs(solved - case.voltages[case.live]).max() < 1e-7
    estimated = np.array([bus["vm"] * np.exp(1j * np.radians(bus["va"])) for bus in buses if "vm" in bus])
    assert abs(solved[:, None] - estimated).min(axis=1).max() < 1e-5


@pytest.mark.parametrize("cells", [1, 2])
def test_each_format_solves_to_the_estimate_and_has_its_switching(make_cluster, tmp_path, cells):
    cluster = make_cluster("--buses", 200, "--rate", 10, "--cells", cells)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    record = cluster.watch().next(lambda one: one["counts"]["unobservable"] == 0)
    for name in "case.m", "case.RAW", "case.zip":
        done = write_case(cluster, record, tmp_path / name)
        assert done.returncode == 0, done.stderr
        case = as_matpower(tmp_path / name)
        assert case.live.sum() == 200
        assert_solves_to(case, record["buses"])
    model, case = Case(cluster.folder / "grid.m"), Case(tmp_path / "case.m")
    assert 1 < case.gen[:, 1].sum() / case.bus[:, 2].sum() < 1.1
    assert abs(case.bus[model.bus[:, 2] == 0, 2]).max() < 20, "MW of load where the model has none"

    def opened_in(one):
        return {finding["branch"] for finding in one["measurements"]
                if finding["reason"] == "branch open" and "branch" in finding}

    watch = cluster.watch()
    cluster.run("disturb", "line-trip")
    record = watch.next(opened_in, "a trip")
    write_case(cluster, record, tmp_path / "open.m")
    case = Case(tmp_path / "open.m")
    opened = {f"{near:.0f}-{far:.0f}/" for near, far in case.branch[case.branch[:, 10] == 0, :2]}
    assert all(any(ends in name for ends in opened) for name in opened_in(record))
    assert_solves_to(case, record["buses"])

    assert ".raw" in cluster.run("case", "--at", "now", "--out", tmp_path / "case.txt", check=False).stderr
    early = cluster.run("case", "--at", "2020-01-01T00:00:00Z", "--out", tmp_path / "early.m", check=False)
    assert early.returncode == 1 and "no estimate" in early.stderr and not (tmp_path / "early.m").exists()


def test_dark_buses_are_named_and_names_stay_text(make_cluster, tmp_path):
    name = "O'Hare\", <b>/&]; system('x') % é"
    meridian("init", tmp_path / "full", "--buses", 120)
    grid = (tmp_path / "full" / "grid.m").read_text()
    head, details = grid.split("mpc.bus_details = {")
    renamed = [row.split("\t") for row in details.split("\n")]
    for row in renamed[1:121]:
        row[2] = "'" + f"{name} {row[1]}".replace("'", "''") + "'"
    (tmp_path / "grid.m").write_text(head + "mpc.bus_details = {" + "\n".join(map("\t".join, renamed)))
    stations = [{"station": row["station"]} for row in read_rows(tmp_path / "full" / "stations.csv")[::3]]
    write_rows(tmp_path / "stations.csv", stations)
    channels = read_rows(tmp_path / "full" / "channels.csv")
    channels = [row for row in channels if {"station": row["station"]} in stations]
    write_rows(tmp_path / "channels.csv", channels)
    tables = [f"--{table}={tmp_path / table}.csv" for table in ("stations", "channels")]
    cluster = make_cluster("--grid", tmp_path / "grid.m", *tables, "--rate", 10)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    record = cluster.watch().next(lambda one: one["counts"]["unobservable"] < 100)
    dark = [bus["bus"] for bus in record["buses"] if "vm" not in bus]
    for file in tmp_path / "case.m", tmp_path / "case.raw", tmp_path / "case.zip":
        done = write_case(cluster, record, file)
        assert done.returncode == 3 and done.stderr.count("\n  bus ") == len(dark) > 0
        assert all(f"bus {bus} ({name} {bus}" in done.stderr for bus in dark)
    for file in tmp_path / "case.m", tmp_path / "case.raw":
        case = as_matpower(file)
        assert set(dark) <= set(case.numbers[~case.live])
        assert_solves_to(case, record["buses"])
    with zipfile.ZipFile(tmp_path / "case.zip") as archive:
        assert f"{name} {dark[0]}" in ElementTree.fromstring(archive.read("case_TP.xml")).itertext()


def test_a_case_has_the_buses_that_switches_join(make_cluster, tmp_path):
    write_export(tmp_path / "grid.zip", ["bypass-s", "bypass-e"])
    cluster = make_cluster("--grid", tmp_path / "grid.zip", "--rate", 10)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    watch = cluster.watch()
    counts = []
    for step in range(2):
        if step == 1:
            post(Api(cluster, token=scada_token(cluster)), {"id": "bypass-s", "closed": True})
        record = watch.next(lambda one: ("switching" in one) >= step and one["counts"]["unobservable"] == 0)
        assert write_case(cluster, record, tmp_path / "case.raw").returncode == 0
        case = as_matpower(tmp_path / "case.raw")
        assert case.numbers.max() < 1_000_000
        assert_solves_to(case, record["buses"])
        counts.append(case.live.sum())
    assert counts == [5, 4]
