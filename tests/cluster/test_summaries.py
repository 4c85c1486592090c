"""Summaries on running processes: they equal what pandas makes of the export, and outlast it."""

import io
import json
import shutil
import time

import numpy as np
import pandas as pd
from harness import wait_for
from http_client import Api


def table(cluster, command, *arguments):
    return pd.read_csv(io.StringIO(cluster.run(command, *arguments).stdout), dtype={"channel": str})


def whole(cluster, command, *arguments):
    """Its output, once it is complete."""
    def complete():
        done = cluster.run(command, *arguments, check=False)
        return done.stdout if done.returncode == 0 else None

    return wait_for(complete, f"a complete {command}")


def assert_summarises(trend, values, by):
    starts = pd.DatetimeIndex(pd.to_datetime(trend["time"].unique()))
    values["time"] = starts[starts.searchsorted(pd.to_datetime(values["time"]), side="right") - 1]
    values["unit"] = np.exp(1j * np.radians(values["angle"]))
    groups = values.groupby([*by, "time"])
    trend = trend.assign(time=pd.to_datetime(trend["time"])).query("count > 0")
    for quantity in "magnitude", "angle":
        expected = groups[quantity].agg(minimum="min", mean="mean", maximum="max", count="count")
        if quantity == "angle":
            expected["mean"] = np.degrees(np.angle(groups["unit"].sum()))
        given = trend[trend["quantity"] == quantity].set_index([*by, "time"]).sort_index()[expected.columns]
        np.testing.assert_allclose(given, expected, rtol=1e-6, atol=1e-6 if quantity == "magnitude" else 1e-3)


def test_summaries_follow_backfill_and_outlast_their_frames_and_disks(cluster):
    began = pd.Timestamp.utcnow()
    time.sleep(3)
    cluster.kill("store-1", "store-2", "store-3")  # The stations keep their frames, and send them later.
    time.sleep(6)
    shutil.rmtree(cluster.data_folder("store-1"))
    cluster.start("store-1", "store-2", "store-3")
    time.sleep(max(0, 27 - (pd.Timestamp.utcnow() - began).total_seconds()))
    first = -(-began.value * 60 // 10**9 // 512)
    slots = 512 * first, 512 * (first + 2)
    times = [pd.Timestamp(slot * 10**6 // 60, unit="us").isoformat() + "Z" for slot in slots]
    span = "--from", times[0], "--to", times[1]
    buses = [bus["bus"] for bus in Api(cluster).whole_estimate()["buses"][:3]]
    named = "--stations=1,2,3,4,5", "--buses=" + ",".join(map(str, buses))

    def complete_report():
        report = whole(cluster, "completeness", *span)
        return report if pd.read_csv(io.StringIO(report))["percent"].min() == 100 else None

    report = wait_for(complete_report, "the backfill")
    readings = table(cluster, "export", *span, named[0])
    history = whole(cluster, "history", *span, named[1]).splitlines()
    records = {record["time"]: record for record in map(json.loads, history)}  # The last versions.
    estimates = pd.DataFrame({"time": at, "bus": bus["bus"], "magnitude": bus["vm"], "angle": bus["va"]}
                             for at, record in records.items() for bus in record["buses"] if "vm" in bus)

    assert "summaries for ever" in cluster.run("retention", 1, "--summaries", 0).stdout
    wait_for(lambda: len(cluster.run("export", *span, check=False).stdout.splitlines()) == 1
             and not cluster.run("history", *span, check=False).stdout, "the deletion", 90)
    stores = cluster.names("store")
    for names in ("store-2", "store-3"), ("store-4", "store-5"):
        wait_for(lambda: all(cluster.report(name)["caught_up"] for name in stores), "the stores")
        cluster.kill(*names)
        for name in names:
            shutil.rmtree(cluster.data_folder(name))
        cluster.start(*names)

    assert whole(cluster, "completeness", *span) == report
    trend = pd.read_csv(io.StringIO(whole(cluster, "trend", *span, *named, "--points", 2)))
    assert_summarises(trend.dropna(subset="channel"), readings, ["station", "channel"])
    assert_summarises(trend.dropna(subset="bus"), estimates, ["bus"])
    over_http = Api(cluster).get("trend", buses=buses[0], points=2, to=times[1], **{"from": times[0]})
    rows = trend[(trend["bus"] == buses[0]) & (trend["quantity"] == "magnitude")]
    assert over_http["doubts"] == []
    for column in "minimum", "mean", "maximum", "count", "missing", "unobservable", "contested":
        np.testing.assert_allclose(over_http["series"][0][column], rows[column], atol=1e-6)
