"""A station with one path takes no concentrator's bare word that a frame is saved."""

import time

from circuit import iso
from harness import wait_for
from lab import let_pass, promise, rows_of, soon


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

    def lacking():
        rows = rows_of(site.query("completeness", *span))
        return sum(int(row["due"]) - int(row["present"]) for row in rows)

    wait_for(lambda: rows_of(site.query("completeness", *span)), "the stores")
    promise(soon(lambda: not lacking(), 6), f"{lacking()} frames are neither saved nor sent again")
