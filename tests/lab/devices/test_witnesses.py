"""A station with one path takes no concentrator's bare word that a frame is saved."""

import csv
import re
import struct
import time

from circuit import iso
from harness import end, wait_for
from http_client import Api
from lab import edit_rows, lacks_a_station, let_pass, promise, rows_of, soon
from link import Link
from shelves import saved_span

HELLO, RECEIPT = 0x20, 0x23


def absent(site, span):
    rows = wait_for(lambda: rows_of(site.query("completeness", *span)), "the stores")
    return sum(int(row["due"]) - int(row["present"]) for row in rows)


def test_a_false_acknowledgement_loses_no_frame_of_a_station_with_one_path(lab):
    site, owned = lab.simulated("--paths", 1, "--concentrators", 3), "concentrator-1"
    (lab.folder / "attack.toml").write_text(
        f'[[event]]\nwhat = "own-concentrator"\nregion = "{owned}"\ndoes = "acknowledge-unsaved"\n')
    attack = "--scenario", lab.folder / "attack.toml", "--start", iso(int(time.time()))
    attacker = site.spawn("simulate", "--as-concentrator", owned, *attack)
    site.start(*site.nodes.keys() - {owned})
    site.simulate(*attack)
    site.watch().next(lambda one: not one["counts"]["unobservable"])
    span = let_pass(2)
    time.sleep(2)
    attacker.kill()

    promise(soon(lambda: not absent(site, span), 6),
            f"{absent(site, span)} frames are neither saved nor sent again")


def test_a_false_acknowledgement_loses_no_frame_of_a_station_that_lists_one_concentrator(lab):
    site, owned = lab.simulated("--paths", 1, "--concentrators", 3), "concentrator-1"
    edit_rows(site.folder / "stations.csv", lambda row: {"concentrators": row["concentrators"].split()[0]})
    (lab.folder / "attack.toml").write_text(
        f'[[event]]\nwhat = "own-concentrator"\nregion = "{owned}"\ndoes = "acknowledge-unsaved"\n')
    attack = "--scenario", lab.folder / "attack.toml", "--start", iso(int(time.time()))
    attacker = site.spawn("simulate", "--as-concentrator", owned, *attack)
    site.start(*site.nodes.keys() - {owned})
    site.simulate()  # With the scenario it would start a second attacker, which would outlast this one.
    (feed := site.watch()).next(lambda one: not lacks_a_station(one))
    span = let_pass(2)
    time.sleep(2)
    end(attacker)
    site.start(owned)
    feed.next(lambda one: not lacks_a_station(one))
    promise(soon(lambda: not absent(site, span), 4), f"{absent(site, span)} frames are never sent again")


def test_an_agent_with_one_path_lets_go_on_the_stores_signatures(lab):
    site = lab.wired(paths=1, by_agent=[1]).begin()
    saved_span(site)

    def frames(arrival):
        pages = (Api(site, name).open("/metrics").read().decode() for name in site.role("concentrator"))
        counter = re.compile(f'meridian_concentrator_frames_total{{arrival="{arrival}"}} (.+)')
        return sum(float(count) for page in pages for count in counter.findall(page))

    resent = frames("resent")
    let_pass(7)  # An audit that fails, or gets no answer, would have them sent again by then.
    assert frames("on_time") > 0 and frames("resent") - resent < site.rate
    assert re.search(r"ok +agents", site.run("doctor", check=False).stdout)


def test_doctor_names_a_station_with_one_path_that_does_not_audit(lab):
    site = lab.simulated("--paths", 1)
    site.start(*site.nodes)
    concentrator = next(csv.DictReader((site.folder / "stations.csv").open()))["concentrators"].split()[0]
    with Link(site, concentrator, "station-1", host=site.nodes[concentrator]["host"]) as link:
        link.send(HELLO, struct.pack("<H", 1))
        assert link.receive(RECEIPT)
        assert "such as 1: upgrade their agents" in site.run("doctor", check=False).stdout
