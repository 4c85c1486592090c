"""Backs a site up, loses it and restores it."""

import shutil

from harness import meridian, wait_for


def back_up(site):
    wait_for(lambda: site.run("backup", site.logs / "backup", check=False).returncode == 0, "a backup")


def lose_and_restore(site):
    site.kill(*site.nodes)
    shutil.rmtree(site.folder)
    meridian("restore", site.logs / "backup", site.folder)
    site.start(*site.nodes)
    site.wait_ready()


def add_operator(site):
    site.run("user add", "ana", "--role", "operator")
    return shutil.copytree(site.folder / "bundles/users/ana", site.logs / "laptop")
