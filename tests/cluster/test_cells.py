"""A site of several cells, as real processes."""

import csv
import json
import tomllib
from collections import Counter
from datetime import datetime

from harness import meridian, read_rows, wait_for, write_rows
from http_client import Api


def cells_of(record):
    return {entry["cell"]: "skipped" not in entry for entry in record.get("cells", [])}


def live(*cells):
    """For a record with values from the cells that are True, and a skip of the others."""
    return lambda record: cells_of(record) == dict(enumerate(cells, 1)) and record["counts"]["anchored"] > 0


def first_branch(cluster):
    return (cluster.folder / "grid.m").read_text().split("mpc.branch")[1].splitlines()[1].split()[:2]


def check_estimate_command(cluster, span, tmp_path):
    (tmp_path / "readings.csv").write_text(cluster.run("export", *span).stdout)
    site = cluster.folder
    files = "--stations", site / "stations.csv", "--channels", site / "channels.csv"
    for cells in 1, 3:
        meridian("estimate", "--grid", site / "grid.m", *files, "--readings", tmp_path / "readings.csv",
                 "--cells", cells, "--out", tmp_path / str(cells))
    whole, cut = (read_rows(tmp_path / str(cells) / "states.csv") for cells in (1, 3))
    assert [row["bus"] for row in cut] == [row["bus"] for row in whole]
    pairs = [(a, b) for a, b in zip(whole, cut) if a["vm"]]
    assert pairs and all(abs(float(a["vm"]) - float(b["vm"])) < float(a["sigma"]) for a, b in pairs)
    assert (tmp_path / "3" / "measurements.csv").read_text().splitlines()[0].endswith(",cell")


def test_cells_publish_keep_and_replay_the_grid_and_one_is_lost_by_itself(make_cluster, tmp_path):
    cluster = make_cluster("--buses", 400, "--cells", 2, "--rate", 10)
    owners = {int(row["bus"]): int(row["cell"]) for row in read_rows(cluster.folder / "cells.csv")}
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    estimators = [node for node in cluster.status()["nodes"] if node["role"] == "estimator"]
    assert [node["cell"] for node in estimators] == [1] * 5 + [2] * 5
    assert "estimator-6" not in estimators[0]["detail"]["links"]
    checks = ("all linked", "the same settings and model")
    wait_for(lambda: all(map(cluster.run("doctor", check=False).stdout.count, checks)), "doctor")

    watch = cluster.watch()
    first = watch.next(live(True, True))
    assert [bus["bus"] for bus in first["buses"]] == sorted(owners)
    assert sum(first["counts"].values()) == len(owners)

    # A model that is staged without its cut keeps the site's.
    cluster.run("model export", tmp_path / "model")
    (tmp_path / "model" / "cells.csv").unlink()
    channels = read_rows(tmp_path / "model" / "channels.csv")
    write_rows(tmp_path / "model" / "channels.csv", [row | {"sigma": "0.002"} for row in channels])
    cluster.run("model stage", tmp_path / "model", "wider")
    cluster.run("model activate", "wider")
    changed = watch.next(lambda record: record["model"] != first["model"] and live(True, True)(record))
    last = watch.next(lambda record: record["time"] > changed["time"])

    span = ("--from", first["time"], "--to", last["time"])
    wait_for(lambda: cluster.run("replay", *span, check=False).returncode == 0, "a clean replay")
    replayed = list(csv.DictReader(cluster.run("replay", *span, "--cells", 2).stdout.splitlines()))
    assert {(row["cell"], row["outcome"], row["release"]) for row in replayed} == {("2", "confirmed", "this")}
    told = json.loads(cluster.run("history", *span).stdout.splitlines()[0])
    assert told["cells"] == first["cells"] and told["buses"] == first["buses"]
    check_estimate_command(cluster, span, tmp_path)

    cluster.kill("estimator-6", "estimator-7", "estimator-8")
    alone = watch.next(live(True, False))
    assert {owners[bus["bus"]] for bus in alone["buses"]} == {1}
    wait_for(lambda: [cell["ready"] for cell in cluster.status()["cells"]] == [True, False], "the loss")
    assert "cell 2 has no majority" in cluster.run("doctor", check=False).stdout
    assert "one cell" in cluster.run("resume", "--dead", "estimator-1,estimator-6", check=False).stderr
    cluster.run("switch", *first_branch(cluster), "closed", "--circuit", 1)
    cluster.start("estimator-6", "estimator-7", "estimator-8")
    watch.next(lambda record: cells_of(record) == {1: True, 2: True})


def test_a_running_site_is_cut_anew_into_more_cells(make_cluster):
    cluster = make_cluster("--buses", 300, "--rate", 10)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    watch = cluster.watch()
    before = watch.next()
    cluster.run("roster add-cell")
    wait_for(lambda: all(node["up"] for node in cluster.status()["nodes"]), "the new cell")
    assert len(watch.next()["buses"]) == 300 and cluster.status()["ready"]
    cut_at = cluster.run("model recut").stdout.split()[-1].rstrip(".")
    after = watch.next(live(True, True))
    assert [bus["bus"] for bus in after["buses"]] == [bus["bus"] for bus in before["buses"]]
    assert all(len(record["buses"]) == 300 for record in watch.records() if record["type"] == "estimate")
    assert "not lose them" in cluster.run("model rollback", check=False).stderr
    span = ("--from", before["time"], "--to", watch.next()["time"])
    told = [json.loads(line) for line in cluster.run("history", *span, "--buses", "none").stdout.splitlines()]
    assert len(told) >= 100
    firsts = [record for record in told if record["version"] == 1]
    assert len({record["time"] for record in firsts}) == len(firsts)
    early = cluster.run("replay", "--from", before["time"], "--to", cut_at, "--cells", 2, check=False)
    assert list(csv.DictReader(early.stdout.splitlines())) == []


def test_a_switch_reaches_a_cell_that_is_far_from_it(make_cluster, tmp_path):
    buses = range(1, 61)  # In a chain, so that no halo reaches the far end.
    (tmp_path / "chain.m").write_text(
        "mpc.version = '2';\nmpc.baseMVA = 100;\nmpc.bus = [\n"
        + "".join(f"{bus} {3 if bus == 1 else 1} 1 0 0 0 1 1 0 230 1 1.1 0.9;\n" for bus in buses)
        + "];\nmpc.gen = [\n1 0 0 99 -99 1 100 1 99 0;\n];\nmpc.branch = [\n"
        + "".join(f"{bus - 1} {bus} 0.0001 0.001 0 0 0 0 0 0 1 -360 360;\n" for bus in buses[1:]) + "];\n")
    cluster = make_cluster("--grid", tmp_path / "chain.m", "--cells", 2, "--rate", 10)
    cluster.up()
    cluster.simulate()
    near, far = (cluster.watch("--buses", bus) for bus in (1, 60))
    first = near.next()["model"]
    far.next()
    cluster.change_model()
    opened = near.next(lambda record: record["model"] != first)["model"]
    far.next(lambda record: record["model"] == opened, "the far cell to name the new model")


def test_http_follows_a_bus_into_another_cell(make_cluster, tmp_path):
    cluster = make_cluster("--buses", 200, "--cells", 2, "--rate", 10)
    cluster.up()
    cluster.simulate()
    cluster.run("model export", tmp_path / "model")
    rows = read_rows(tmp_path / "model" / "cells.csv")
    write_rows(tmp_path / "model" / "cells.csv", [row | {"cell": 3 - int(row["cell"])} for row in rows])
    cluster.run("model stage", tmp_path / "model", "exchanged")
    cluster.watch("--buses", "none").next(lambda record: cells_of(record) == {1: True, 2: True})
    api, records = Api(cluster), []
    with api.open("live", buses=1) as stream:

        def read_until(wanted):
            wait_for(lambda: any(map(wanted, read_some())), "an estimate")

        def read_some():
            records.extend(json.loads(stream.readline()) for _ in range(5))
            return [record for record in records[-5:] if record["type"] == "estimate"]

        read_until(bool)
        model = cluster.run("model activate", "exchanged").stdout.split()[-3]
        read_until(lambda record: record["model"].startswith(model))
        read_until(bool)
    times = [datetime.fromisoformat(record["time"]).timestamp() for record in records]
    assert {round(10 * (later - earlier)) for earlier, later in zip(times, times[1:])} == {1}
    estimates = [record for record in records if record["type"] == "estimate"]
    assert all([bus["bus"] for bus in record["buses"]] == [1] for record in estimates)

    def archived():
        span = {"from": estimates[0]["time"], "to": estimates[-1]["time"]}
        with api.open("estimates", buses=1, **span) as answer:
            told = [json.loads(line) for line in answer] if answer.status == 200 else []
        return {record["digest"] for record in told if len(record["buses"]) == 1}

    wait_for(lambda: archived() >= {record["digest"] for record in estimates[:-1]}, "the same in the archive")


def test_machines_hold_replicas_of_several_cells_and_no_cell_rests_on_one_machine_or_zone(tmp_path):
    machines = [{"name": f"m{n}", "host": f"127.0.1.{n + 1}", "zone": "abc"[n % 3]} for n in range(9)]
    write_rows(tmp_path / "machines.csv", machines)
    site = tmp_path / "site"
    made = meridian("init", site, "--buses", 300, "--cells", 4, "--machines", tmp_path / "machines.csv")
    assert "would stop estimates" not in made.stderr
    nodes = tomllib.loads((site / "meridian.toml").read_text())["node"]
    for cell in range(1, 5):
        replicas = [node for node in nodes if node.get("cell") == cell]
        assert len({node["machine"] for node in replicas}) == 5
        assert sorted(Counter(node["zone"] for node in replicas).values()) == [1, 2, 2]
    for table in "cells.csv", "station_cells.csv", "station_shards.csv":
        assert (site / "bundles" / "machines" / "m0" / table).exists()
