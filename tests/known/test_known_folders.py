"""Open bugs that take a site's folder which is old or damaged."""

import json
import subprocess
from dataclasses import replace

from estimates.test_equipment import add_feeder, findings, spur
from lab import built, promise
from substations import Substations


def test_a_generators_feeder_leaves_an_idle_load_in_an_earlier_releases_model(lab):
    old = built("released/0.4.0/build/meridian")
    case = replace(spur(Substations), loads=spur().loads | {1: 0j})
    grid = replace(spur(), loads={1: 9 + 0j, 2: 5 + 0j, 3: 5 + 0j})
    tables = grid.write(lab.folder)
    (lab.folder / "grid.raw").write_text(case.raw(with_substations=False))
    subprocess.run([old, "import", lab.folder / "grid.raw", "--out", lab.folder / "grid.m"], check=True)
    subprocess.run([old, "init", lab.folder / "own", *tables], check=True)
    (lab.folder / "grid.m").write_text((lab.folder / "own/grid.m").read_text())
    assert not findings(lab, tables, grid.snapshot())
    add_feeder(lab, 1, "generator")
    into_unit = -grid.current(1, 2) - 0.09 * grid.voltage[1]
    promise(not (named := findings(lab, tables, grid.snapshot() | {(1, "F"): into_unit})), named)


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
