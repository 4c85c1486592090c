"""Whatever a lost site made after its backup is foreign to the restored one."""

import shutil
import time

import pytest
from asking import running
from circuit import iso
from harness import meridian, wait_for
from lab import promise, soon
from restoring import add_operator, back_up, lose_and_restore


def gets_in(bundle):
    return meridian("audit", bundle, check=False).returncode == 0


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


def test_only_the_backups_certificates_and_new_ones_get_in_through_two_restores(lab):
    site = running(lab)

    def add(name):
        site.run("user add", name, "--role", "operator")
        return shutil.copytree(site.folder / "bundles/users" / name, site.logs / name)

    kept = add("kept")
    back_up(site)
    lost = add("lost")
    lose_and_restore(site)
    between = add("between")
    meridian("hold", kept, "blizzard", "--from", iso(time.time() - 2), "--to", iso(time.time()))
    assert [gets_in(one) for one in (kept, lost, between)] == [True, False, True]
    lose_and_restore(site)
    assert "blizzard" not in meridian("audit", kept).stdout and not gets_in(between)
    later = add("later")
    shutil.rmtree(site.logs / "backup")
    back_up(site)
    lose_and_restore(site)
    assert [gets_in(one) for one in (kept, lost, between, later)] == [True, False, False, True]


@pytest.mark.parametrize("place", ["a machine", "an administrator"])
def test_a_lost_revocation_that_turns_up_is_honoured_and_stops_no_node(lab, place):
    site = running(lab)
    laptop = add_operator(site)
    site.run("user add", "board", "--role", "viewer", "--token")
    site.run("user add", "deputy", "--role", "administrator")
    deputy = shutil.copytree(site.folder / "bundles/users/deputy", site.logs / "deputy")
    back_up(site)
    site.run("user remove", "ana", "board")
    site.run("credential renew", "store-1", "admin")
    wait_for(lambda: site.run("credential retire", check=False).returncode == 0, "the old ones to end")
    assert gets_in(deputy)
    lose_and_restore(site)
    assert gets_in(laptop) and "board" in site.run("user list").stdout
    if place == "a machine":
        site.kill(*site.nodes)
        own = set((site.folder / "changes").iterdir())
        shutil.copytree(deputy / "changes", site.folder / "changes", dirs_exist_ok=True)
        site.start(*site.nodes)
        wait_for(lambda: all(len(list(site.folder.glob(f"data/{name}/change-*"))) > len(own)
                             for name in site.nodes), "the nodes to read them")
        for file in set((site.folder / "changes").iterdir()) - own:
            file.unlink()
        site.wait_ready()
    else:
        assert "in force again" in meridian("audit", deputy).stderr
        assert "Note" not in meridian("audit", deputy).stderr
    wait_for(lambda: not gets_in(laptop), "the removal to hold again")
    assert "board" not in site.run("user list").stdout


def test_a_restored_folder_voids_nothing_of_a_site_that_runs_on(lab):
    site = running(lab)
    back_up(site)
    laptop = add_operator(site)
    meridian("restore", site.logs / "backup", site.logs / "copy")
    for command in ("audit",), ("export", "--from=-2s", "--to=-1s"):
        done = meridian(command[0], site.logs / "copy", *command[1:], check=False)
        assert done.returncode == 1 and "another copy" in done.stderr
    assert gets_in(laptop)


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
    shutil.rmtree(data / "store-1")
    (data / "estimator-1/changes-fetched").touch()
    assert "replaces nothing" in meridian(*words, check=False).stderr
