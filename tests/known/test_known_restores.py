"""Open bugs of a site that has been restored from its backup."""

import json
import shutil
import time

from asking import line, open_points, report, running, scada_api, topology
from circuit import iso
from harness import meridian, wait_for
from lab import promise, soon
from substations import mesh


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


def test_a_user_who_was_added_after_the_backup_can_be_removed_from_the_restored_site(lab):
    site = running(lab)
    back_up(site)
    laptop = add_operator(site)
    lose_and_restore(site)
    site.run("user add", "ana", "--role", "operator")
    site.run("user remove", "ana")
    time.sleep(2)
    promise(not soon(lambda: meridian("switch", laptop, 1, 2, "open", check=False).returncode == 0, 10),
            "the removed user has opened a line")


def test_a_bundle_drops_the_changes_that_the_restored_site_lacks(lab):
    site = running(lab)
    laptop = add_operator(site)
    back_up(site)
    meridian("hold", laptop, "blizzard", "--from", iso(time.time() - 2), "--to", iso(time.time()))
    lose_and_restore(site)
    assert "blizzard" not in site.run("audit").stdout
    done = meridian("audit", laptop, check=False)
    promise(done.returncode or "blizzard" not in done.stdout, "it shows a hold that the site lacks")


def test_a_restored_site_does_not_take_old_switch_positions_for_fresh(lab):
    site = running(lab, mesh())
    api = scada_api(site)
    report(api, line(4, 5, False))
    wait_for(lambda: open_points(api), "the report to take effect")
    back_up(site)
    report(api, line(4, 5, True))
    lose_and_restore(site)

    def passes_for_fresh():
        report(api)
        with api.open("live") as stream:
            record = json.loads(stream.readline())
        return (record["type"] == "estimate" and "model unconfirmed" not in str(record)
                and not topology(api)["feed"]["stale"]
                and [one for one in open_points(api) if one["quality"] == "good"])

    promise(not (old := soon(passes_for_fresh, 20)), old)


def test_a_restore_of_a_machine_that_stopped_between_its_folders_runs_again(lab):
    site, data = lab.wired(), lab.folder / "data"
    machine, other = (site.nodes[name]["machine"] for name in ("store-1", "estimator-1"))
    site.config.write_text(site.config.read_text().replace(f'machine = "{other}"', f'machine = "{machine}"'))
    back_up(site.begin())
    words = "restore", site.logs / "backup", data, "--machine", machine
    meridian(*words)
    shutil.rmtree(data / "store-1")
    done = meridian(*words, check=False)
    promise(done.returncode == 0, done.stderr)
