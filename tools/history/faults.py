"""The faults of a drill. Each leaves the site whole again.

A "machine" here is one node of every role, which is the worst that a layout may put on one machine.
"""

from __future__ import annotations

import resource
import shutil
import signal
import time
from typing import Callable

from .drill import UNHARMED, Drill


def _machine(drill: Drill) -> list[str]:
    return [drill.pick(role)[0] for role in ("estimator", "store", "concentrator", "gateway")]


def _coverage(drill: Drill) -> str:
    one_path = any(station["paths"] == "1" for station in drill.site.table("stations.csv"))
    return "dark buses return" if one_path else "no dark buses"


def _recover(drill: Drill, what: str, names: list[str], *expect: str) -> None:
    with drill.phase(f"{what}: {' '.join(names) if len(names) < 6 else 'all'}", *expect, struck=names):
        drill.start(*names)
        drill.wait_until_whole()
        time.sleep(1)


def kill(drill: Drill) -> None:
    names = _machine(drill)
    with drill.phase(f"killed: {' '.join(names)}", *UNHARMED, _coverage(drill), struck=names):
        drill.kill(*names)
        drill.hold()
    _recover(drill, "restarted", names, *UNHARMED)


def freeze(drill: Drill) -> None:
    names = _machine(drill)
    with drill.phase(f"frozen and woken: {' '.join(names)}", *UNHARMED, _coverage(drill), struck=names):
        drill.send(signal.SIGSTOP, *names)
        drill.hold()
        drill.send(signal.SIGCONT, *names)
        drill.hold()
        drill.wait_until_whole()


def old_disk(drill: Drill) -> None:
    names = drill.pick("estimator") + drill.pick("store")
    with drill.phase("disks copied", *UNHARMED):
        drill.freeze(*names)
        for name in names:
            shutil.copytree(drill.data(name), drill.folder / f"old-{name}")
        drill.send(signal.SIGCONT, *names)
        drill.hold()
        drill.destroy(*names)
        for name in names:
            shutil.move(drill.folder / f"old-{name}", drill.data(name))
    _recover(drill, "restarted with old disks", names, *UNHARMED)


def destroy(drill: Drill) -> None:
    """Two machines go with their disks and are replaced, and then two others."""
    stores, estimators = drill.pick("store", 4), drill.pick("estimator", 4)
    for names in stores[:2] + estimators[:2], stores[2:] + estimators[2:]:
        with drill.phase(f"destroyed, until three copies: {' '.join(names)}", *UNHARMED):
            drill.destroy(*names)
            drill.hold()
            drill.wait_until_whole()
        _recover(drill, "restarted with empty disks", names, *UNHARMED)


def damage(drill: Drill) -> None:
    """Bits flip in a running store's sealed files, and in a stopped one's logs and an estimator's ledger."""
    running, stopped = drill.pick("store", 2)
    names = [stopped, *drill.pick("estimator")]
    with drill.phase(f"bytes damaged: {running} {' '.join(names)}", *UNHARMED):
        drill.kill(*names)
        for file in [
            *drill.data(running).glob("*.segment"),
            *(f for n in names for f in drill.data(n).rglob("*") if f.is_file()),
        ]:
            try:
                with file.open("r+b") as stream:
                    if size := file.stat().st_size:
                        stream.seek(at := drill.random.randrange(size))
                        flipped = stream.read(1)[0] ^ 1 << drill.random.randrange(8)
                        stream.seek(at)
                        stream.write(bytes([flipped]))
            except FileNotFoundError:  # The running store has just merged it.
                pass
    _recover(drill, "restarted with damaged disks", names, *UNHARMED)


def no_majority(drill: Drill) -> None:
    """Frozen, since three estimators that restart have only two others to read their horizons from."""
    stores = [name for group in range(len(drill.site.group_stores)) for name in drill.pick("store", 3, group)]
    estimators = drill.pick("estimator", 3)
    drill.kill(*stores)
    drill.send(signal.SIGSTOP, *estimators)
    time.sleep(0.2)
    expect = "no acks", "stores crash"
    with drill.phase("two stores and two estimators left", *expect, first_cell=["no majority"]):
        drill.hold()
        time.sleep(2)
    drill.let_phase_end()
    drill.send(signal.SIGCONT, *estimators)
    _recover(drill, "majorities back", stores, "resumes")


def kill_all_twice(drill: Drill) -> None:
    for pause_s in (drill.random.uniform(0.5, 4), 0):
        with drill.phase("everything killed", "power cut", struck=drill.everyone):
            drill.kill(*drill.everyone)
            time.sleep(1)
            if pause_s:
                drill.start(*drill.everyone)
                time.sleep(pause_s)
    _recover(drill, "restarted", drill.everyone, "resumes")


def full_disk(drill: Drill) -> None:
    """One store can write nothing, and then none can."""
    with drill.phase(f"disk full: {(one := drill.pick('store')[0])}", *UNHARMED, "no dark buses"):
        drill.limit_files(0, one)
        drill.hold()
    drill.let_phase_end()
    drill.limit_files(0, *(stores := [name for name in drill.everyone if name.startswith("store")]))
    with drill.phase("every store's disk full", "no skips", "no dark buses", "no acks"):
        drill.hold()
    drill.let_phase_end()
    with drill.phase("room again", *UNHARMED, "no dark buses"):
        drill.limit_files(resource.RLIM_INFINITY, *stores)
        drill.hold()
        drill.wait_until_whole()


def export(drill: Drill) -> None:
    with drill.phase("everything exported, four times at once", *UNHARMED):
        names = [f"export-{number}" for number in range(4)]
        for name in names:
            drill.spawn(name, "export", "--from=-1h", "--to=now", "--threads", 2)
        drill.hold()
        drill.kill(*names)


def change(drill: Drill) -> None:
    """What an operator does to a running site."""
    with drill.phase("a model activated and rolled back", *UNHARMED, "no dark buses"):
        drill.operate("model export", model := drill.folder / "model")
        channels = model / "channels.csv"
        channels.write_text(channels.read_text().replace(",0.001,", ",0.0011,"))
        drill.operate("model stage", model, "wider")
        for command in ("model activate", "wider"), ("model rollback",):
            drill.operate(*command)
            time.sleep(4)
    with drill.phase("every signing key rotated", *UNHARMED, "no dark buses"):
        drill.operate("key rotate")
        time.sleep(10)  # Stations look for new keys every 5 s. Silent ones are never seen to use theirs.
        drill.operate("key retire", "--from", "now")
        time.sleep(4)
    names = _machine(drill)
    with drill.phase(f"restarted in turn: {' '.join(names)}", *UNHARMED, "no dark buses", struck=names):
        drill.operate("restart", *names)
        drill.wait_until_whole()


def _settle(drill: Drill) -> None:
    with drill.phase("all run again", "resumes"):
        drill.hold()
        drill.wait_until_whole()
        time.sleep(1)


def starved_losses(drill: Drill) -> None:
    """Two machines lose their disks and come back, while no node gets the time that it needs."""
    lost = drill.pick("store", 2) + drill.pick("estimator", 2) + drill.pick("concentrator")
    names = lost + drill.pick("gateway")
    with drill.phase(f"starved, and destroyed meanwhile: {' '.join(names)}", struck=names):
        drill.starve()
        drill.destroy(*names)
        drill.starve()
        drill.start(*names)
        drill.starve()
    _settle(drill)


def paused_losses(drill: Drill) -> None:
    """All of one role stand still, and so miss the loss of a store's disk and an estimator's restart."""
    for role in "store", "concentrator", "gateway":
        store, estimator = drill.pick("store") + drill.pick("estimator")
        paused = [name for name in drill.everyone if name.startswith(role) and name != store]
        with drill.phase(f"{role}s paused, {store} emptied, {estimator} restarted", struck=paused):
            drill.send(signal.SIGSTOP, *paused)
            time.sleep(1)
            drill.destroy(store)
            drill.kill(estimator)
            drill.start(store, estimator)
            drill.hold()
            drill.send(signal.SIGCONT, *paused)
        _settle(drill)


FAULTS: dict[str, Callable[[Drill], None]] = {
    fault.__name__.replace("_", "-"): fault
    for fault in (kill, freeze, old_disk, no_majority, kill_all_twice, destroy)
    + (full_disk, export, damage, change, starved_losses, paused_losses)
}
