"""Python's data frames hold just what the CSV export and the JSON records do."""

import io
import json
import random
import struct
import time
from datetime import UTC, datetime, timedelta

import numpy as np
import pandas as pd
import pytest
from harness import Cluster, read_rows, wait_for
from http_client import Api
from meridian import Archive, Incomplete, Refused, Site, in_pieces
from meridian.tables import read_tables

SCENARIO = """
event = [{what = "delay", stations = "20%", delay_ms = 130},
         {what = "delay", stations = [5], delay_ms = 400},
         {what = "silence", stations = [9]},
         {what = "bus-split", splits = 3},
         {what = "bad-signatures", stations = [SIGNED]}]
"""


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """Two cells, and a span with silent and late stations, splits, a trip and a change of the model."""
    cluster = Cluster(tmp_path_factory.mktemp("frames"), "--buses", 240, "--cells", 2, "--rate", 20,
                      "--substations")
    try:
        cluster.up()
        cluster.simulate()
        cluster.wait_ready()
        flows = Api(cluster).whole_estimate(flows="true")["flows"]
        start = datetime.now(UTC)
        line = flows[len(flows) // 2]
        cluster.change_model()
        cluster.run("switch", line["bus"], line["to_bus"], "open", "--circuit", line["circuit"])
        signed = [row for row in read_rows(cluster.folder / "stations.csv") if row["signed"] == "yes"]
        (cluster.logs / "scenario.toml").write_text(SCENARIO.replace("SIGNED", signed[-1]["station"]))
        cluster.run("disturb", cluster.logs / "scenario.toml", "--for", 3)
        cluster.run("disturb", "line-trip")
        cluster.span = start, start + timedelta(seconds=5)
        time.sleep(8)
        cluster.archive = Archive(Site.load(cluster.folder))
        yield cluster
    finally:
        cluster.close()


def export(site, *options):
    text = site.run("export", "--from", site.span[0].isoformat(), "--to", site.span[1].isoformat(), *options)
    return pd.read_csv(io.StringIO(text.stdout), parse_dates=["time"], keep_default_na=False)


def test_readings_are_those_of_the_csv_export(site):
    frame = site.archive.readings_frame(*site.span)
    table = export(site)
    assert {"", "late"} <= set(table.quality) and (frame["quality"] == "missing").any(axis=None)
    assert len(frame) == 100 and frame["magnitude"].count().sum() == len(table)
    for (station, channel), rows in table.groupby(["station", "channel"]):
        signal = f"{station}/{channel}"
        np.testing.assert_allclose(frame["magnitude", signal][rows.time], rows.magnitude, 1e-7, 1e-9)
        np.testing.assert_allclose(frame["angle", signal][rows.time], rows.angle, 1e-7, 1e-7)
        assert list(frame["quality", str(station)][rows.time]) == list(rows.quality)


def test_measured_power_and_frequency_are_those_of_the_signals(site):
    signals = export(site, "--format", "signals", "--stations", 1).set_index(["signal", "time"]).sort_index()
    channels = [row for row in read_rows(site.folder / "channels.csv") if row["station"] == "1"]
    for units in "pu", "si":
        frame = site.archive.readings_frame(*site.span, [1], quantities=["mw", "mvar", "hz"], units=units)
        np.testing.assert_allclose(frame["hz", "1"].dropna(), signals.loc["FREQ"].value, 1e-7)
        assert len(frame["mw"].columns) == sum(row["kind"] == "I" for row in channels) > 0
        for current in (row for row in channels if row["kind"] == "I"):
            voltage = next(row for row in channels if (row["kind"], row["bus"]) == ("V", current["bus"]))
            volts, amperes = (signals.loc[row["channel"]] for row in (voltage, current))
            between = np.radians(volts.angle.astype(float) - amperes.angle.astype(float))
            for quantity, part in ("mw", np.cos), ("mvar", np.sin):
                np.testing.assert_allclose(frame[quantity, f"1/{current['channel']}"][volts.index],
                                           3e-6 * volts.value * amperes.value * part(between), atol=1e-3)


@pytest.mark.parametrize("buses", [range(1, 241), [200, 3, 77]])
@pytest.mark.parametrize("corrections", [True, False])
def test_estimates_are_those_of_the_json_records(site, buses, corrections):
    quantities = "vm", "va", "sigma", "bound", "loose_bound", "mw", "mvar"
    query = {"from": site.span[0].isoformat(), "to": site.span[1].isoformat(), "flows": "true"}

    def read_json():
        """A flow's status goes by its own cell's findings. In a record of two, the other's count too."""
        return b"".join(Api(site).open("estimates", **query, cells=cell).read() for cell in (1, 2))

    def read_both():
        """A correction can come in between."""
        before = read_json()
        frame = site.archive.estimates_frame(*site.span, buses, quantities=quantities,
                                             corrections=corrections)
        return (before, frame) if read_json() == before else None

    lines, frame = wait_for(read_both, "the last correction")
    records = [json.loads(line) for line in lines.splitlines()]
    assert len({record["model"] for record in records}) == 2 and any(one["version"] > 1 for one in records)
    assert any(record.get("sections") for record in records)
    expected = {}
    for record in (one for one in records if corrections or one["version"] == 1):
        own = {bus["bus"] for bus in record["buses"]}
        for bus in (bus for bus in record["buses"] if bus["bus"] in buses):
            expected.setdefault(str(bus["bus"]), {})[record["time"]] = bus
        for flow in record["flows"]:
            if flow["bus"] in own and (flow["bus"] in buses or flow["to_bus"] in buses):
                expected.setdefault("{bus}-{to_bus}/{circuit}".format(**flow), {})[record["time"]] = flow

    assert set(frame["status"].columns) == set(expected)
    times = list(frame.index.strftime("%Y-%m-%dT%H:%M:%S.%fZ"))
    for (quantity, subject), column in frame.drop(columns="version", level=0).items():
        entries = [expected[subject].get(moment, {"status": "missing"}) for moment in times]
        if quantity == "status":
            assert list(column) == ["; ".join([one["status"], *{"open", "dead"} & set(one)])
                                    for one in entries]
        else:
            tolerance = 5e-3 if quantity in ("sigma", "bound", "loose_bound") else 1e-6  # JSON rounds.
            values = [one.get(quantity, np.nan) for one in entries]
            np.testing.assert_allclose(column, values, tolerance, 1e-5)


def test_pieces_add_up_to_the_whole_and_an_empty_span_has_its_columns(site):
    pieces = [site.archive.readings_frame(*piece, [1, 2])
              for piece in in_pieces(*site.span, timedelta(0, 0.77))]
    whole = site.archive.readings_frame(*site.span, [1, 2])
    assert len(pieces) == 7 and pd.concat(pieces).astype(object).equals(whole.astype(object))
    yesterday = [moment - timedelta(days=1) for moment in site.span]
    assert list(site.archive.readings_frame(*yesterday, [1, 2]).columns) == list(whole.columns)
    assert set(site.archive.estimates_frame(*yesterday, [7])["status", "7"]) == {"missing"}


def test_what_cannot_be_answered_whole_is_said_so(site):
    with pytest.raises(Refused, match="no bus 999"):
        site.archive.estimates_frame(*site.span, [7, 999])
    with pytest.raises(Refused, match="quantities takes"):
        site.archive.readings_frame(*site.span, quantities=["vm"])
    reads = site.archive.readings_frame, site.archive.estimates_frame
    for read in reads:
        assert read(*site.span, [1]).attrs["doubts"] == []
        with pytest.raises(Refused, match="in pieces"):
            read(site.span[0] - timedelta(days=30), site.span[1])
    site.kill("store-1", "store-2", "store-3")
    for read in reads:
        with pytest.raises(Incomplete, match="fewer than three stores"):
            read(*site.span, [1])
        assert "fewer than three stores" in str(read(*site.span, [1], allow_incomplete=True).attrs["doubts"])


@pytest.mark.parametrize("seed", range(20))
def test_conflicts_and_a_fast_devices_frames_each_get_a_row(seed):
    def text(words):
        return struct.pack("<I", len(words)) + words.encode()

    def part(content):
        return struct.pack("<I", len(content)) + content

    def listed(code, values):
        return struct.pack(f"<I{len(values)}{code}", len(values), *values)

    draw = random.Random(seed)
    stream = struct.pack("<8sIiqq", b"MRIDNTAB", 1, 10, 100, 160)
    sent = {station: [] for station in "123"}
    for first in range(199, 320, 11):
        for station, rows in sent.items():
            times = [half * 50_000 for half in range(first, first + 11)
                     for _ in range(draw.choice([0, 1, 1, 3]))]
            values = [float(len(rows) + row) for row in range(len(times))]
            remarks = [f"{station}: {value}" for value in values]
            heading = b"".join(struct.pack("<I", 1) + text(name) + text(station) + text("")
                               for name in ("hz", "quality"))
            heading += struct.pack("<I", len(remarks)) + b"".join(map(text, remarks))
            stream += part(struct.pack("<BqI", 1, first // 2, len(times)) + part(heading) + listed("q", times)
                           + listed("f", values) + listed("B", range(len(times))))
            rows += zip(times, values, remarks)
    with pytest.raises(OSError, match="cut short"):
        read_tables(io.BytesIO(stream))

    columns = read_tables(io.BytesIO(stream + part(struct.pack("<BI", 2, 0))))
    assert (np.diff(columns.time_us) >= 0).all()
    for station, rows in sent.items():
        got = zip(columns.time_us, columns.numbers["hz", station], columns.codes["quality", station])
        assert [(moment, value, columns.texts[code]) for moment, value, code in got if code] == rows
