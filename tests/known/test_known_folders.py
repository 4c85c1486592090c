"""Open bugs that take a site's folder which is damaged."""

import json

from lab import promise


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
