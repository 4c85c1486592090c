"""Secrets and certificates are replaced while stations stream."""

import json
import shutil

from harness import Cluster, Json, meridian, read_rows


def is_whole(record: Json) -> bool:
    return bool(record["measurements"] == [] and record["counts"]["anchored"] > 0)


def start(cluster: Cluster) -> None:
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()


def test_a_new_mac_secret_makes_the_old_one_worthless(make_cluster, tmp_path):
    cluster = make_cluster("--mac")
    start(cluster)
    watch = cluster.watch("--buses", "none")
    began = watch.next(is_whole)["time"]
    credentials = cluster.folder / "credentials"
    station = next(row["station"] for row in read_rows(cluster.folder / "stations.csv") if row["signed"] != "no")
    old_key = (credentials / f"station-{station}.key").read_text()

    # The nodes don't run from this copy, so they lack the secret that it makes.
    elsewhere = shutil.copytree(cluster.folder, tmp_path / "elsewhere", ignore=shutil.ignore_patterns("data"))
    meridian("key", "renew-secret", elsewhere)
    assert "holds another MAC secret" in meridian("key", "rotate", elsewhere, check=False).stderr
    assert "holds another MAC secret" in meridian("doctor", elsewhere, check=False).stdout
    stale = (credentials / "estimators.key").read_text()
    for name in ("estimators.key", "stores.key", "concentrators.key"):
        (elsewhere / "credentials" / name).replace(credentials / name)

    cluster.run("key rotate")
    cluster.run("key retire", "--wait", 60)
    ended = watch.next(is_whole)["time"]
    assert "signature" not in json.dumps(watch.records())
    frames = cluster.run("export", "--from", began, "--to", ended, "--format", "frames").stdout
    assert "verified" in frames and "unverified" not in frames and "bad signature" not in frames

    # The old secret verifies none of the frames that are signed now.
    (elsewhere / "credentials" / "estimators.key").write_text(stale)
    span = "--from", ended, "--to", watch.next()["time"], "--format", "frames"
    assert ",verified," not in meridian("export", elsewhere, *span).stdout
    assert "older than the keys in use" in meridian("key", "renew-secret", elsewhere, check=False).stderr

    (credentials / f"station-{station}.key").write_text(old_key)
    watch.next(lambda record: any(entry["reason"] == "bad signature" for entry in record["measurements"]))
