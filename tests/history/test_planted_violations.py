"""The history checker must pass a clean record, and name the right rule for each violation planted in it."""

from __future__ import annotations

import hashlib
import struct
import subprocess
from dataclasses import replace

import numpy as np
import pytest

from tools.history import feed, frames, phases
from tools.history.feed import Finding, Record, Subscriber
from tools.history.observability import Network
from tools.history.promises import Judge, shortfall
from tools.history.site import iso
from tools.history.verdict import Verdict

RATE = 60
SLOTS = range(6000, 6600)


def broken(verdict: Verdict) -> str:
    return "; ".join(sorted(verdict.broken))


def estimates() -> list[Record]:
    return [
        Record(
            slot,
            slot / RATE + 0.1,
            version=1,
            digest=f"{slot}",
            counts=(3, 0, 0, 0, 1),
            content=f"json:{slot}",
        )
        for slot in SLOTS
    ]


@pytest.mark.parametrize(
    "plant, rule",
    [
        (lambda r: r.append(replace(r[3], mark=feed.CORRECTION, version=2)), ""),
        (lambda r: r.pop(5), "P1 one first record a timestamp, in order"),
        (lambda r: r.insert(5, r[5]), "P1 one first record a timestamp, in order"),
        (lambda r: r.insert(5, r.pop(6)), "P1 one first record a timestamp, in order"),
        (lambda r: r.append(replace(r[3], mark=feed.LATE)), "P1 a correction follows, with a higher version"),
        (
            lambda r: r.extend([replace(r[3], mark=feed.CORRECTION, version=2, resumed=True)] * 2),
            "P1 a correction follows, with a higher version",
        ),
        (
            lambda r: r.extend([replace(r[3], mark=feed.CORRECTION, version=2)] * 2),
            "P1 a correction follows, with a higher version",
        ),
        (
            lambda r: r.extend(replace(r[3], mark=feed.CORRECTION, version=v, resumed=True) for v in (3, 2)),
            "P1 a correction follows, with a higher version",
        ),
        (lambda r: r.append(Record(SLOTS.stop)), "P5 a skip has a reason"),
    ],
)
def test_order(plant, rule):
    judge, records = Judge(RATE), estimates()
    plant(records)
    judge.order(Subscriber("one", records))
    assert broken(judge.verdict) == rule


@pytest.mark.parametrize(
    "change", [{}, {"digest": "other"}, {"content": "json:other"}, {"counts": (4, 0, 0, 0, 0)}]
)
def test_a_version_that_differs_between_subscribers(change):
    judge, other = Judge(RATE), estimates()
    other[9] = replace(other[9], **change)
    judge.agreement([Subscriber("one", estimates()), Subscriber("other", other)])
    assert judge.verdict.broken.total() == len(change)


def test_only_a_total_power_cut_excuses_a_gap_in_history():
    cut = [phases.Phase("cut", SLOTS.stop / RATE, SLOTS.stop / RATE + 1, ["power cut"])]
    judge = Judge(RATE)
    judge.stored(estimates(), estimates()[1:-1], lambda received: phases.may_be_unstored(cut, received))
    assert judge.verdict.broken == {"P1 a delivered estimate is in history": 1}


GENUINE, FORGED, UNSAVED = (b"\xaa\x01" + word for word in (b"genuine", b"forged", b"unsaved"))


@pytest.mark.parametrize(
    "rows, rule",
    [
        ([(GENUINE, "verified")], ""),
        ([(GENUINE, "verified"), (UNSAVED, "unsigned"), (FORGED, "bad signature")], ""),
        ([], "P2 an acknowledged frame is in the archive"),
        ([(GENUINE, "verified")] * 2, "P2 no frame is in the archive twice"),
        (
            [(GENUINE, "verified"), (b"\xaa\x01fenuine", "unsigned")],
            "P2 the archive serves only bytes that were sent",
        ),
        ([(GENUINE, "verified"), (FORGED, "verified")], "P3 only genuine frames export as verified"),
    ],
)
def test_archive(tmp_path, rows, rule):
    events = [
        (frames.HONEST, GENUINE),
        (frames.ACKNOWLEDGED, GENUINE),
        (frames.FORGED, FORGED),
        (frames.HONEST, UNSAVED),
    ]
    (tmp_path / "a.sent").write_bytes(
        frames.HEADER.pack(b"MRDNSENT", 1, RATE, 5000)
        + b"".join(
            struct.pack("<BxHH2xii8s", what, 7, 0, 1001, 0, hashlib.sha256(frame).digest())
            for what, frame in events
        )
    )
    lines = ["time,station,judgement,frame,proof"]
    lines += [
        f"{iso(6001 / RATE)},7,{judgement},{frame[:4].hex()},{frame[4:].hex()}" for frame, judgement in rows
    ]
    judge = Judge(RATE)
    sent = frames.StationRecord(tmp_path / "a.sent").within(SLOTS)
    judge.saved(sent, frames.read_export(map(str.encode, lines), SLOTS, RATE), SLOTS)
    assert broken(judge.verdict) == rule


@pytest.mark.parametrize(
    "verdicts, rule",
    [
        ({1: feed.MISSING, 2: feed.EXCLUDED}, ""),
        ({2: feed.EXCLUDED}, "P3 a station that sent nothing is named"),
        ({1: feed.MISSING, 2: feed.FLAGGED}, "P3 a frame with a bad signature is not used"),
    ],
)
def test_naming(verdicts, rule):
    judge = Judge(RATE)
    findings = [Finding(feed.STATION, verdict, station, "") for station, verdict in verdicts.items()]
    judge.named(estimates()[0], findings, absent=frozenset({1}), forged=frozenset({2}))
    assert broken(judge.verdict) == rule


@pytest.mark.parametrize("missing, lost", [({1, 2}, 0), ({2}, 0), ({2, 3}, 1)])
def test_a_correction_that_loses_a_frame(missing, lost):
    judge = Judge(RATE)
    now, before = ([Finding(feed.STATION, feed.MISSING, s, "") for s in each] for each in (missing, {1, 2}))
    judge.grows(estimates()[0], now, before)
    assert judge.verdict.broken.total() == lost


@pytest.mark.parametrize(
    "version, told, gaps", [(2, [], 0), (3, [], 0), (0, [105.4], 0), (0, [101], 1), (0, [111.2], 1)]
)
def test_a_correction_that_one_subscriber_lacks(version, told, gaps):
    verdict, one = Verdict(), Subscriber("one", estimates(), told_of_misses=[(105.2, 1)])
    other = Subscriber("other", estimates(), told_of_misses=[(time, 1) for time in told])
    correction = replace(one.records[300], mark=feed.CORRECTION, version=2)
    one.records.append(correction)
    other.records += [replace(correction, version=version)] if version else []
    phases.corrections(verdict, [one, other], [phases.Phase("calm", 100, 110, ["no skips"])], RATE)
    assert verdict.broken.total() == gaps


@pytest.mark.parametrize("told, gaps", [([(105.4, 1)], 2), ([(105.4, 1), (110, 2)], 0), ([(101, 3)], 3)])
def test_notices_that_count_too_few_corrections(told, gaps):
    verdict, one = Verdict(), Subscriber("one", estimates())
    one.records += [replace(record, mark=feed.CORRECTION, version=2) for record in one.records[300:303]]
    other = Subscriber("other", estimates(), told_of_misses=told)
    phases.corrections(verdict, [one, other], [phases.Phase("calm", 100, 110, ["no skips"])], RATE)
    assert verdict.broken.total() == gaps


TRUTH = np.exp(1j * np.array([0.1, 0.2, 0.3, 0.4]))


@pytest.mark.parametrize(
    "voltage, free, rule",
    [
        (TRUTH * [1, 1, 1.009, np.nan], 3, ""),
        (TRUTH * [1, 1, 1.011, np.nan], 3, "P6 a bus is within its bound"),
        (TRUTH * [1, 1, 1, np.nan], 2, "P4 an undetermined bus has no value"),
        (TRUTH, -1, "P4 statuses, values, bounds and counts agree"),
        (TRUTH * np.exp(-0.005j) * [1, 1, 1, np.nan], 3, "P1 an estimate shows its own timestamp's state"),
    ],
)
def test_values(voltage, free, rule):
    judge, record = Judge(RATE), estimates()[0]
    columns = feed.Columns(
        np.array([0, 0, 0, 4], np.uint8), voltage, np.array([0.01, 0.01, 0.01, np.nan], np.float32)
    )
    judge.no_guess(record, columns, np.arange(4) == free)
    judge.bound(record, columns, TRUTH)
    judge.fresh(record, columns, TRUTH, TRUTH * np.exp(-0.005j))
    assert broken(judge.verdict) == rule


# Buses 2 and 3 have no load, and each is tied to 1, 4 and 5. Only together do they determine 4 and 5.
CASE = (
    "mpc.baseMVA = 100;\nmpc.gen = [1];\n"
    "mpc.bus = [1 3 0 0 0 0; 2 1 0 0 0 0; 3 1 0 0 0 0; 4 1 9 1 0 0; 5 1 9 1 0 0];\n"
    "mpc.branch = [%s];"
    % ";".join(
        f"{a} {b} 0 {x} 0 0 0 0 0 0 1"
        for a, b, x in [(1, 2, 1), (1, 3, 1), (2, 4, 1), (2, 5, 2), (3, 4, 3), (3, 5, 1)]
    )
)
CHANNELS = [
    {"station": "1", "channel": name, "kind": name[0], "bus": "1", "to_bus": name[1:], "circuit": "1"}
    for name in ("V", "I2", "I3")
]


@pytest.mark.parametrize(
    "findings, free",
    [
        ([], set()),
        ([Finding(feed.CHANNEL, feed.FLAGGED, 1, "I3")], set()),
        ([Finding(feed.ZERO_INJECTION, feed.EXCLUDED, 0, "ZI3")], {4, 5}),
        ([Finding(feed.CHANNEL, feed.EXCLUDED, 1, "I3")], {3, 4, 5}),
        ([Finding(feed.STATION, feed.MISSING, 1, "")], {1, 2, 3, 4, 5}),
    ],
)
def test_observability(findings, free):
    assert set(np.flatnonzero(Network(CASE, CHANNELS).undetermined(findings)) + 1) == free


def test_a_station_is_unheard_unless_its_readings_were_tested():
    reasons = ["no frame", "bad signature", "contradicts neighbours"]
    verdicts = (feed.MISSING, 0), (feed.EXCLUDED, 1), (feed.FLAGGED, 1), (feed.EXCLUDED, 2)
    findings = [Finding(feed.STATION, verdict, n, "", code) for n, (verdict, code) in enumerate(verdicts)]
    assert feed.unheard_stations(findings, reasons) == {0, 1}


def test_a_group_that_is_too_large_to_judge_is_neither_owed_nor_forbidden(monkeypatch):
    monkeypatch.setattr("tools.history.observability.GROUP_MAX", 2)
    network = Network(CASE, CHANNELS)
    assert not network.reach(frozenset())[1].any()
    assert not network.undetermined([Finding(feed.STATION, feed.MISSING, 1, "")]).any()


@pytest.mark.parametrize("with_columns", [False, True])
@pytest.mark.parametrize(
    "on_time, findings, dark, expected",
    [
        ({1}, [Finding(feed.CHANNEL, feed.FLAGGED, 1, "I3")], 0, ""),
        ({1}, [], 1, "lacks 0 of 3 readings and 1 of 5 buses"),
        ({1}, [Finding(feed.CHANNEL, feed.EXCLUDED, 1, "V")], 0, "lacks 1 of 3 readings and 0 of 5 buses"),
        ({1}, [Finding(feed.STATION, feed.MISSING, 1, "")], 5, "lacks 3 of 3 readings and 5 of 5 buses"),
        ((), [Finding(feed.STATION, feed.MISSING, 1, "")], 5, ""),
    ],
)
def test_usable(on_time, findings, dark, expected, with_columns):
    record = Record(0, version=1, counts=(5 - dark, 0, 0, 0, dark))
    status = np.where(np.arange(5) < dark, feed.UNOBSERVABLE, feed.ANCHORED)
    columns = feed.Columns(status, np.ones(5), np.ones(5)) if with_columns else None
    assert shortfall(record, findings, columns, Network(CASE, CHANNELS), frozenset(on_time)) == expected


@pytest.mark.parametrize("with_columns", [False, True])
@pytest.mark.parametrize("forged, expected", [((), "contests 1 of 5 buses needlessly"), ({2}, "")])
def test_contested_buses_are_excused_only_near_forgers(forged, expected, with_columns):
    network = Network(CASE, [*CHANNELS, {"station": "2", "channel": "V", "kind": "V", "bus": "4"}])
    record = Record(0, version=1, counts=(4, 0, 0, 1, 0))
    status = np.where(np.arange(5) == 0, feed.CONTESTED, feed.ANCHORED)
    columns = feed.Columns(status, np.ones(5), np.ones(5)) if with_columns else None
    assert shortfall(record, [], columns, network, frozenset({1}), frozenset(forged)) == expected


@pytest.mark.parametrize("unshown, expected", [([2], "contests 1 of 5 buses needlessly"), ([1], "")])
def test_a_bus_that_no_reading_shows_connected_may_be_contested(unshown, expected):
    record = Record(0, version=1, counts=(4, 0, 0, 1, 0))
    status = np.where(np.arange(5) == 0, feed.CONTESTED, feed.ANCHORED)
    columns = feed.Columns(status, np.ones(5), np.ones(5))
    network = Network(CASE, CHANNELS)
    assert shortfall(record, [], columns, network, frozenset({1}), unshown=unshown) == expected


@pytest.mark.parametrize(
    "expect, change, ack_s, rule",
    [
        (["no skips", "no dark buses", "acks", "resumes"], {}, 0.05, ""),
        (["no acks"], {}, 20, ""),
        (
            [],
            {"received": 6400 / RATE + 0.251},
            0.05,
            "timing: P5 a first record by t + 250 ms, by the client",
        ),
        ([], {"mark": feed.LATE}, 0.05, "P5 the client accounts for every timestamp"),
        (["no skips"], {"version": 0, "reason": "late"}, 0.05, "timing: no timestamp is skipped"),
        (["no dark buses"], {"counts": (2, 0, 0, 0, 2)}, 0.05, "timing: no bus goes dark"),
        (["no dark buses"], {"unseen": 2}, 0.05, "timing: no bus goes dark"),
        (["no dark buses"], {"counts": (2, 0, 0, 0, 2), "unseen": 1}, 0.05, ""),
        (["dark buses return"], {}, 0.05, ""),
        (["no skips"], {"shortfall": "lacks"}, 0.05, "timing: an estimate is usable"),
        (["resumes"], {"shortfall": "lacks"}, 0.05, "timing: an estimate is usable during a recovery"),
        (["no skips"], {"counts": (0, 0, 0, 0, 4)}, 0.05, "timing: no estimate is blank"),
        (
            ["dark buses return"],
            {"counts": (2, 0, 0, 0, 2)},
            0.05,
            "timing: corrections fill the gap; timing: dark buses are back within a second",
        ),
        (["acks"], {}, np.inf, "timing: acknowledgements go on"),
        (["no acks"], {}, 0.05, "P2 nothing is acknowledged without three stores"),
        (["no majority"], {}, 0.05, "P1 nothing is decided without a majority"),
    ],
)
def test_phases(expect, change, ack_s, rule):
    verdict, client = Verdict(), Subscriber("client", estimates())
    client.records[400] = replace(client.records[400], **change)
    calm, fault = phases.Phase("calm", 100, 105), phases.Phase("fault", 105, 110, expect)
    waits = np.full(len(SLOTS), ack_s)
    acks = phases.Acknowledgements(SLOTS.start, np.ones(len(SLOTS), np.int64), waits, waits)
    phases.deadline(verdict, client, [calm, fault], RATE)
    phases.judge(verdict, fault, calm, [client], acks, RATE)
    assert broken(verdict) == rule


@pytest.mark.parametrize("missed, lost", [(15, 0), (16, 1)])
def test_the_loss_of_a_site_costs_few_timestamps(missed, lost):
    verdict, client = Verdict(), Subscriber("client", estimates())
    for record in client.records[400:400 + missed]:
        record.version, record.shortfall = (0, "") if record.slot % 2 else (1, "lacks")
    acks = phases.Acknowledgements(SLOTS.start, np.zeros(0, np.int64), np.zeros(0), np.zeros(0))
    calm, loss = phases.Phase("calm", 100, 105), phases.Phase("loss", 105, 110, ["few skips"])
    phases.judge(verdict, loss, calm, [client], acks, RATE)
    assert verdict.broken.total() == lost


@pytest.mark.parametrize("age, overdue, short", [(0.249, 0, 0), (0.251, 0, 1), (0.2, 1, 1)])
def test_a_second_version_that_is_late_or_lacks_a_frame(age, overdue, short):
    verdict, client = Verdict(), Subscriber("client", estimates())
    (first := client.records[9]).overdue = 3
    received = first.slot / RATE + age
    client.records.append(replace(first, mark=feed.CORRECTION, version=2, received=received, overdue=overdue))
    phases.second_versions(verdict, [client], [phases.Phase("calm", 100, 110, ["no skips"])], RATE)
    assert verdict.broken.total() == short


@pytest.mark.parametrize(
    "loose, rule",
    [
        (0.03, ""),
        (0.01, "P6 a bus is within its loose bound"),
        (np.nan, "P4 statuses, values, bounds and counts agree"),
    ],
)
def test_a_loose_bound(loose, rule):
    judge, record = Judge(RATE), Record(0, version=1, counts=(0, 4, 0, 0, 0))
    columns = feed.Columns(np.ones(4, np.uint8), TRUTH * 1.02, np.full(4, np.nan), np.full(4, loose))
    judge.no_guess(record, columns, np.zeros(4, bool))
    judge.bound(record, columns, TRUTH)
    assert broken(judge.verdict) == rule


@pytest.mark.parametrize("scale, findings, differs", [(1, 1, 0), (1.00001, 1, 1), (1, 0, 1)])
def test_protocols_that_disagree(scale, findings, differs):
    judge, named = Judge(RATE), [Finding(feed.STATION, feed.MISSING, 1, "")]
    one, other = (feed.Columns(np.zeros(4), TRUTH * each, np.ones(4)) for each in (1, scale))
    judge.same(estimates()[0], (named, one), (named[:findings], other))
    assert judge.verdict.broken.total() == differs


@pytest.mark.parametrize("flipped", [None, 5, 60, -1])
def test_a_piece_that_is_not_what_its_digest_says(flipped):
    sections = [bytes(8), b"buses"]
    listed = b"".join(struct.pack("<I8s", len(each), hashlib.sha256(each).digest()) for each in sections)
    record = struct.pack("<BqIHI64x5III", 2, 6001, 1, 3, 0, 4, 0, 0, 0, 0, 0, 2) + listed + b"".join(sections)
    digest = hashlib.sha256(record).digest()
    piece = bytearray(struct.pack("<BB32sI", feed.PIECE, 0, digest, len(record)) + record)
    if flipped:
        piece[flipped] ^= 1
    records = feed.decode(bytes(piece), 1)
    assert [(each.slot, each.cell) for each in records] == [(6001, 3)]
    _, _, content = feed.ENTRY.unpack_from(feed.entry(bytes(piece), records, 0))
    assert (content == feed.DAMAGED) == bool(flipped)


@pytest.mark.parametrize("order, rule", [("aabb", ""), ("bbaa", "P1 an estimate matches its digest")])
def test_a_record_of_several_cells(order, rule):
    cells = [
        {"cell": 1, "version": 1, "digest": "aa", "estimator": "e"},
        {"cell": 2, "skipped": "lost", "by": "g"},
        {"cell": 3, "version": 1, "digest": "bb", "estimator": "f"},
    ]
    digest = hashlib.sha256(bytes.fromhex(order)).hexdigest()
    fields = {"type": "estimate", "time": iso(100), "digest": digest, "model": "", "hash": "", "cells": cells}
    records = feed.from_json(fields | {"counts": dict.fromkeys(feed.STATUSES, 1)}, RATE, (1, 2, 3))
    assert [(r.cell, r.version, r.reason) for r in records] == [(1, 1, ""), (2, 0, "lost"), (3, 1, "")]
    (judge := Judge(RATE)).agreement([Subscriber("one", records).of_cell(3)])
    assert broken(judge.verdict) == rule


def test_a_cell_answers_only_for_its_own_buses():
    findings = [Finding(feed.ZERO_INJECTION, feed.EXCLUDED, 0, "ZI3")]
    assert Network(CASE, CHANNELS, own=[3, 5]).undetermined(findings).tolist() == [False, True]


@pytest.mark.parametrize("marks, fault, is_right", [
    ([(186, 195), (195, 204)], {"expect": ["power cut"]}, True),
    ([(186, 211)], {"expect": ["power cut"]}, False),
    ([(185, 190)], {"expect": ["power cut"]}, False),
    ([(185, 185.1)], {"expect": ["power cut"]}, False),
    ([(195, 195.1)], {"expect": ["few skips"]}, True),
    ([(206, 206.1)], {"expect": ["few skips"]}, False),
    ([(201, 202), (202, 203)], {"expect": ["few skips"]}, False),
    ([(201, 201.1)], {"expect": ["no skips"]}, False),
    ([(201, 201.1)], {"expect": ["no skips"], "cells": {"1": ["no skips", "acks"]}}, False),
    ([(201, 201.1)], {"expect": ["no skips"], "cells": {"1": ["few skips"]}}, True),
])
def test_history_is_marked_only_where_a_fault_explains_it(marks, fault, is_right):
    plan = [phases.Phase("calm", 100, 200, ["no skips"]), phases.Phase("fault", 200, 205, **fault)]
    spans = [range(round(start * RATE), round(end * RATE)) for start, end in marks]
    phases.unknown_spans(verdict := Verdict(), spans, plan, RATE)
    assert broken(verdict) == ("" if is_right else "history is unknown only around a fault")


def doubt_of_a_break(start: float, end: float) -> str:
    return f"three stores stopped together or had new or old disks, from {iso(start)} to {iso(end)}"


@pytest.mark.parametrize("expect, exit_code, doubts, is_right", [
    (["no skips"], 0, [], True),
    (["power cut"], 3, [doubt_of_a_break(185, 215)], True),
    (["no acks", "stores crash"], 3, [doubt_of_a_break(185, 215)], True),
    (["no acks"], 3, [doubt_of_a_break(200, 205)], False),
    (["power cut"], 3, [doubt_of_a_break(175, 205)], False),
    (["power cut"], 3, [doubt_of_a_break(200, 220)], False),
    (["power cut"], 3, [doubt_of_a_break(200, 205), "saved data is missing from the stores"], False),
    (["power cut"], 3, [], False),
    (["power cut"], 1, [doubt_of_a_break(200, 205)], False),
])
def test_an_export_is_in_doubt_only_around_a_crash_of_three_stores(expect, exit_code, doubts, is_right):
    errors = "\n  ".join(["meridian: this may be incomplete:", *doubts])
    script = f'echo "$0" >&2; exit {exit_code}'
    export = subprocess.Popen(["sh", "-c", script, errors], stderr=subprocess.PIPE)
    judge = Judge(RATE)
    judge.complete(export, SLOTS, phases.around_breaks([phases.Phase("fault", 200, 205, expect)], RATE))
    assert broken(judge.verdict) == ("" if is_right else "P2 reads are complete once all is well")
