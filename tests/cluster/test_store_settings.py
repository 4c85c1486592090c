"""Settings that the archive depends on are changed on a running site."""

import re

from harness import wait_for


def change_setting(cluster, name, value):
    file = cluster.folder / "meridian.toml"
    file.write_text(re.sub(rf"(?m)^{name} = \S+", f"{name} = {value}", file.read_text()))


def test_a_read_at_another_rate_than_the_stores_is_not_called_whole(make_cluster):
    cluster = make_cluster("--buses", 100, "--rate", 30)
    cluster.up()
    span = "--from=-5m", "--to=now"
    wait_for(lambda: cluster.run("export", *span, check=False).returncode == 0, "a whole read")
    change_setting(cluster, "rate", 60)
    read = cluster.run("export", *span, check=False)
    assert read.returncode == 3 and "its rate is 30" in read.stderr


def test_a_restart_raises_the_cap_of_full_stores(make_cluster):
    cluster = make_cluster("--buses", 100, "--rate", 30)
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    change_setting(cluster, "disk_cap_mb", 0.001)
    full = "store-4", "store-5"
    cluster.restart(*full)
    wait_for(lambda: all(cluster.report(name).get("problem") == "the disk is full" for name in full), "them")
    change_setting(cluster, "disk_cap_mb", 0)
    cluster.run("restart", "store-1", *full, "--pause", 0)
    assert all(cluster.report(name)["accepting"] for name in full)


def test_a_restart_gives_full_stores_a_retention_time(make_cluster):
    cluster = make_cluster("--buses", 100, "--rate", 30)
    cluster.up()
    cluster.simulate()
    change_setting(cluster, "disk_cap_mb", 0.001)
    full = "store-3", "store-4", "store-5"
    cluster.restart(*full)
    wait_for(lambda: all(cluster.report(name).get("problem") == "the disk is full" for name in full), "them")
    change_setting(cluster, "retention_s", 3600)
    cluster.run("restart", *full, "--pause", 0)
    wait_for(lambda: all(cluster.report(name)["may_delete"] for name in full), "their leave to delete")
