"""What reads claim after the whole site has stopped, on real processes and files."""

import shutil
from datetime import datetime, timezone

from harness import end, wait_for


def test_a_read_is_whole_after_an_orderly_stop_and_never_after_all_disks_have_gone(make_cluster, tmp_path):
    cluster = make_cluster()
    up = cluster.up()
    stores, estimators = cluster.names("store"), cluster.names("estimator")
    everyone = [node["name"] for node in cluster.status()["nodes"]]
    start = datetime.now(timezone.utc).isoformat()

    def export():
        wait_for(lambda: all(cluster.report(name)["caught_up"] for name in stores), "the catch-up")
        return cluster.run("export", "--from", start, "--to", "now", "--stations", 1, check=False)

    simulator = cluster.simulate()
    wait_for(lambda: list(cluster.data_folder(stores[0]).glob("receipts/*/*")), "a receipt")
    wait_for(lambda: export().stdout.count("\n") > 100, "frames")
    end(simulator)
    end(up)
    cluster.start(*everyone)
    whole = export()
    assert whole.returncode == 0, whole.stderr

    cluster.kill(*everyone)
    for name in stores:
        shutil.copytree(cluster.data_folder(name), tmp_path / name)
    cluster.start(*everyone)
    again = export()
    assert (again.returncode, again.stdout) == (3, whole.stdout), again.stderr
    assert "stopped together" in again.stderr and "lost_with_disks_until" not in cluster.report(stores[0])

    cluster.kill(*everyone)
    for name in stores:
        shutil.rmtree(cluster.data_folder(name))
    cluster.start(*stores)
    empty = export()
    assert empty.returncode == 3 and "too few stores and estimators" in empty.stderr

    cluster.kill(*stores)
    for name in stores:
        shutil.rmtree(cluster.data_folder(name))
        (tmp_path / name).rename(cluster.data_folder(name))
    cluster.start(*stores, *estimators)
    restored = export()
    assert restored.returncode == 3 and "unknown whether more frames were saved" in restored.stderr
