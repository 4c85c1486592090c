"""A site that was laid out before release 0.4 moves to groups under load."""

import json
import sys
import tomllib

import numpy as np
from harness import ROOT, read_rows, wait_for, write_rows

sys.path.insert(0, str(ROOT))
from tools.history import frames, site  # noqa: E402

RATE = 30
LAYOUT = "--buses", 120, "--cells", 2, "--concentrators", 10, "--stores", 14, "--rate", RATE


def lay_out_as_before(folder):
    config = folder / "meridian.toml"
    config.write_text(config.read_text().partition("[[group]]")[0])
    stations = read_rows(folder / "stations.csv")
    for first, row in enumerate(stations):
        row["concentrators"] = " ".join(f"concentrator-{(first + step) % 10 + 1}" for step in range(4))
    write_rows(folder / "stations.csv", stations)


def regroup_and_check(cluster, watch, first, record, scratch):
    assert "without --drop-old-paths" in cluster.run("roster regroup", "--drop-old-paths", check=False).stderr
    cluster.kill("store-3")
    assert "don't answer: store-3" in cluster.run("roster regroup", check=False).stderr
    cluster.start("store-3")
    cluster.run("roster regroup", "--groups", 2)
    wait_for(lambda: "keep theirs" not in cluster.run("roster regroup", "--drop-old-paths").stdout, "moves")
    audit = cluster.run("audit").stdout
    cluster.run("roster regroup")
    assert cluster.run("audit").stdout == audit
    cluster.run("model export", scratch / "after")
    pools = []
    for row in read_rows(scratch / "after" / "stations.csv"):
        names = set(row["concentrators"].split())
        pools = [pool for pool in pools if not pool & names] + [names.union(*(p for p in pools if p & names))]
    assert sorted(map(len, pools)) == [5, 5]
    for name in "estimator-1", "estimator-10":
        assert 5 <= sum(link.startswith("store") for link in cluster.report(name)["links"]) < 14
    cluster.restart("store-1", "store-9", "estimator-2", "concentrator-3")
    cluster.wait_ready()
    last = watch.next()["time"]
    slots = range(site.slot_of(first, RATE), site.slot_of(last, RATE))

    def all_acknowledged():
        sent = frames.StationRecord(record).within(slots)
        places, what = frames.places(sent), sent["what"]
        return np.isin(places[what == frames.HONEST], places[what == frames.ACKNOWLEDGED]).all()

    def read_whole(command, *options):
        done = cluster.run(command, "--from", first, "--to", last, *options, check=False)
        return done.stdout if done.returncode == 0 else None

    wait_for(all_acknowledged, "every frame to be acknowledged")
    sent = frames.StationRecord(record).within(slots)
    made = sent[sent["what"] == frames.HONEST]
    exported = wait_for(lambda: read_whole("export", "--format", "frames"), "a whole export")
    archived = frames.read_export(exported.encode().splitlines(), slots, RATE)
    assert len(made) > 30 * len(slots)
    assert np.array_equal(np.sort(frames.identities(made)), np.sort(frames.identities(archived)))
    told = wait_for(lambda: read_whole("history", "--buses", "none"), "a whole history").splitlines()

    def first_versions(records):
        return {(one["time"], cell["cell"], cell["digest"]) for one in records if first <= one["time"] < last
                for cell in one.get("cells", []) if cell.get("version") == 1}

    delivered = first_versions(watch.records())
    print(f"{len(made)} frames, and {len(delivered)} estimates of {2 * len(slots)}")
    assert len(delivered) > 0.9 * 2 * len(slots) and delivered <= first_versions(map(json.loads, told))
    wait_for(lambda: "all linked" in cluster.run("doctor", check=False).stdout, "doctor")


def test_a_running_site_moves_to_groups_and_loses_nothing(make_cluster, tmp_path):
    cluster = make_cluster(*LAYOUT)
    lay_out_as_before(cluster.folder)
    cluster.up()
    cluster.simulate("--record", tmp_path / "sent")
    cluster.wait_ready()
    watch = cluster.watch("--buses", "none")
    first = watch.next(lambda record: record["counts"]["unobservable"] == 0)["time"]
    regroup_and_check(cluster, watch, first, tmp_path / "sent", tmp_path)


def test_stores_and_gateways_join_and_leave_one_group(make_cluster):
    cluster = make_cluster("--buses", 120, "--cells", 2, "--groups", 2, "--gateways", 2, "--rate", 10)
    config = tomllib.loads((cluster.folder / "meridian.toml").read_text())
    stores = set(config["shard"][config["group"][1]["shards"][0]]["stores"])
    estimator = f"estimator-{5 * config['group'][1]['cells'][0]}"
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    leaver = min(stores)
    assert "add a store with --group 2" in cluster.run("roster remove", leaver, check=False).stderr
    assert "no group 3" in cluster.run("roster add", "store", "--group", 3, check=False).stderr
    for role in "store", "gateway":
        cluster.run("roster add", role, "--group", 2)
    cluster.run("roster remove", leaver)
    cluster.wait_ready()
    links = set(cluster.report(estimator)["links"])
    assert {link for link in links if link.startswith("store")} == stores - {leaver} | {"store-11"}
    assert sum(link.startswith("estimator") for link in cluster.report("gateway-3")["links"]) == 5
    assert "gateway-3" in links
