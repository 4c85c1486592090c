"""Models, switches and stations change while estimates flow."""

import json
import shutil
from datetime import datetime, timedelta, timezone

from harness import Cluster, Watch, basis_of, read_rows, write_rows


def some_branch(cluster: Cluster) -> list[str]:
    row = next(row for row in read_rows(cluster.folder / "channels.csv") if row["kind"] == "I")
    return [row["bus"], row["to_bus"], "--circuit", row["circuit"]]


def wait_for_model(watch: Watch, command_output: str) -> dict:
    model = command_output.split("use the model ")[1].split()[0]
    return watch.next(lambda record: record["model"].startswith(model), f"the model {model}")


def test_a_switch_holds_from_its_timestamp_and_outlives_every_disk_but_the_stores(cluster):
    watch = cluster.watch("--buses", "none")
    first = basis_of(watch.next())
    at = (datetime.now(timezone.utc) + timedelta(seconds=5)).strftime("%Y-%m-%dT%H:%M:%S.000000Z")
    cluster.run("switch", *some_branch(cluster), "open", "--at", at, "--note", "line work", user="operator")
    opened = basis_of(watch.next(lambda record: record["time"] >= at))
    assert opened != first and opened[0] == first[0]
    for record in watch.records():
        assert record["type"] == "skipped" or basis_of(record) == (opened if record["time"] >= at else first)

    shutil.rmtree(cluster.folder / "changes")
    cluster.kill("estimator-1")
    shutil.rmtree(cluster.data_folder("estimator-1"))
    cluster.start("estimator-1")
    assert basis_of(watch.next(lambda record: record["estimator"] == "estimator-1")) == opened

    [entry] = map(json.loads, cluster.run("audit", "--json", user="viewer").stdout.splitlines())
    assert (entry["user"], entry["note"]) == ("operator", "line work")
    assert entry["actions"][0].startswith("open ")
    cluster.run("switch", *some_branch(cluster), "release")
    watch.next(lambda record: basis_of(record) == first, "the release")


def test_changes_that_make_no_sense_are_refused_with_the_reason(idle_cluster):
    for command, arguments, reason in [
        ("switch", [1, 999999, "open"], "no bus 999999"),
        ("switch", [*some_branch(idle_cluster), "open", "--at", "2020-01-01T00:00:00Z"], "has passed"),
        ("ban", ["store-1"], "no concentrator is named store-1"),
        ("roster remove", ["store-1"], "four machines"),
        ("roster remove", ["estimator-1"], "replaced, but not removed"),
        ("roster remove", ["gateway-1"], "at least two machines"),
        ("roster replace", ["store-1"], "still answers"),
        ("model rollback", [], "only one model"),
        ("user remove", ["admin"], "can't revoke itself"),
    ]:
        done = idle_cluster.run(command, *arguments, check=False)
        assert done.returncode == 1 and reason in done.stderr, (command, done.stderr)
    assert idle_cluster.run("audit").stdout == ""


def test_a_model_is_compared_tried_activated_and_rolled_back(cluster, tmp_path):
    watch = cluster.watch("--buses", "none")
    first = watch.next()["model"]
    files = tmp_path / "model"
    cluster.run("model export", files)
    assert "has 0 differences" in cluster.run("model diff", files).stdout
    assert "at least as well" in cluster.run("model shadow", files, "--seconds", 1).stdout

    channels = read_rows(files / "channels.csv")
    one, other = next(
        (a, b)
        for a, b in zip(channels, channels[1:])
        if a["kind"] == b["kind"] == "I" and a["bus"] == b["bus"] and a["to_bus"] != b["to_bus"]
    )
    station = one["station"]
    one["channel"], other["channel"] = other["channel"], one["channel"]
    write_rows(files / "channels.csv", channels)
    assert (
        f"~ channel {one['channel']} of station {station}"
        in cluster.run("model stage", files, "swapped").stdout
    )
    shadow = cluster.run("model shadow", "swapped", "--seconds", 1, check=False)
    assert shadow.returncode == 1 and f"station {station}" in shadow.stdout and "worse" in shadow.stderr
    assert watch.next()["model"] == first

    assert wait_for_model(watch, cluster.run("model activate", "swapped").stdout)["model"] != first
    assert wait_for_model(watch, cluster.run("model rollback", user="operator").stdout)["model"] == first


def test_a_limit_takes_effect_with_its_model(cluster, tmp_path):
    watch = cluster.watch()
    record = watch.next(lambda record: record["type"] == "estimate" and record["counts"]["checked"] > 0)
    assert all(("bound" in bus) != ("loose_bound" in bus) for bus in record["buses"] if "vm" in bus)
    files = tmp_path / "model"
    cluster.run("model export", files)
    case = (files / "grid.m").read_text().split("mpc.bus = [")[1].split("]")[0]
    rows = map(str.split, case.strip().splitlines())
    loads = {row[0] for row in rows if row[1] == "1" and float(row[2]) > 20}
    bus = next(row["bus"] for row in read_rows(files / "channels.csv") if row["bus"] in loads)
    write_rows(files / "limits.csv", [{"bus": bus, "p_min": "500"}])

    assert f"+ limits of bus {bus}" in cluster.run("model stage", files, "limited").stdout
    record = wait_for_model(watch, cluster.run("model activate", "limited").stdout)
    assert "impossible injection" in {entry["reason"] for entry in record["measurements"]}


def test_a_station_leaves_and_joins_again(cluster, tmp_path):
    watch = cluster.watch("--buses", "none")
    stations = read_rows(cluster.folder / "stations.csv")
    chosen = next(row["station"] for row in stations if row["signed"] != "no")
    for table in ("stations.csv", "channels.csv"):
        write_rows(
            tmp_path / table, [row for row in read_rows(cluster.folder / table) if row["station"] == chosen]
        )

    def names_it(record: dict) -> bool:
        return any(entry.get("station") == int(chosen) for entry in record["measurements"])

    assert not names_it(wait_for_model(watch, cluster.run("station remove", chosen).stdout))
    assert f"station-{chosen} " not in cluster.run("credential list").stdout
    added = cluster.run(
        "station add", "--stations", tmp_path / "stations.csv", "--channels", tmp_path / "channels.csv"
    )
    model = wait_for_model(watch, added.stdout)["model"]
    watch.next(
        lambda record: record["model"] == model and not names_it(record), "its frames to be used again"
    )
