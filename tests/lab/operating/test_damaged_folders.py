"""A command answers from no folder of which it can read only a part."""

import json

from harness import read_rows, wait_for
from lab import promise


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
    done = site.run("audit", "--offline", check=False)
    assert done.returncode == 1 and "can't be read" in done.stderr
    site.start(*site.nodes)
    wait_for(lambda: site.run("model export", lab.folder / "later", check=False).returncode == 0, "a node")
    assert len(read_rows(lab.folder / "later/stations.csv")) == 2


def test_status_does_not_pass_over_a_change_that_it_cannot_read(lab):
    site = lab.wired().begin()
    earlier = set(site.folder.glob("changes/*"))
    site.run("roster add", "gateway")
    count = len(site.status()["nodes"])
    assert count > len(site.nodes)
    site.kill(*site.nodes)
    for file in set(site.folder.glob("changes/*")) - earlier:
        file.write_bytes(file.read_bytes()[:-9])
    done = site.run("status", "--json", check=False)
    promise(done.returncode or len(json.loads(done.stdout)["nodes"]) == count,
            "it leaves out the node that the change added, and exits with 0")
