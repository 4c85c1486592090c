"""Open bugs in the operator's procedures."""

from harness import read_rows, wait_for
from lab import promise, soon


def test_two_machines_can_be_lost_while_a_sixth_store_is_still_to_start(lab):
    site = lab.wired().begin()
    site.run("roster add", "store")
    site.kill("store-2", "store-3")
    wait_for(lambda: site.run("drain", "concentrator-3", check=False).returncode == 0, "a plain change")
    promise(soon(lambda: site.run("roster add", "gateway", check=False).returncode == 0, 3),
            "changes of the roster are refused")


def test_a_change_that_a_program_cannot_read_is_not_passed_over(lab):
    site = lab.wired().begin()
    earlier = set(site.folder.glob("changes/*"))
    site.change_model("station remove", 3)
    site.kill(*site.nodes)
    for file in set(site.folder.glob("changes/*")) - earlier:
        file.write_bytes(file.read_bytes()[:-9])
    done = site.run("model export", lab.folder / "now", check=False)
    promise(done.returncode or len(read_rows(lab.folder / "now/stations.csv")) == 2,
            "it gives the model before that change, and exits with 0")
