"""Named signals on running processes: every reader gives what NumPy makes of the exported estimates."""

import io
import json
import math
import re
import shutil
from datetime import UTC, datetime

import numpy as np
import pandas as pd
import pytest
from browser import Browser
from harness import Cluster, free_port, meridian, wait_for
from http_client import Api, operator_token
from meridian import Incomplete, Refused, Signals, Site
from sttp_client import Subscriber
from test_http import STATUSES
from test_new_exports import write_export
from test_sttp import start_stream
from test_summaries import whole

# From, to, resistance, reactance and charging. Buses 1 to 3 are area 1, and bus 5 has a shunt of 7 MW.
LINES = [(1, 2, 0.01, 0.06, 0.04), (1, 3, 0.02, 0.08, 0.03), (2, 3, 0.01, 0.05, 0.02),
         (2, 4, 0.02, 0.1, 0.06), (5, 3, 0.03, 0.12, 0.05), (4, 5, 0.01, 0.07, 0.02),
         (5, 6, 0.01, 0.04, 0.01), (4, 6, 0.02, 0.09, 0.03)]
LOADS_MW, SHUNT_MW = {2: 40, 3: 30, 4: 60, 5: 50, 6: 20}, 7
TABLE = """name,kind,bus,to_bus,area
West less East,angle,1,6,
North cut,interface,2,4,
North cut,interface,3,5,
North cut,interface,6,5,
Town,injection,5,,
East,interchange,,,2
"""
ENDS = {"North cut": [(2, 4), (3, 5), (6, 5)], "Town": [(5, 3), (5, 4), (5, 6)], "East": [(4, 2), (5, 3)]}
NAMES = ["West less East", *ENDS]


def write_case(file, lines=LINES, areas=(1, 2)):
    buses = [f"{bus} {3 if bus == 1 else 1} {LOADS_MW.get(bus, 0)} 5 {SHUNT_MW * (bus == 5)} 0 "
             f"{areas[bus > 3]} 1 0 230 1 1.1 0.9;" for bus in range(1, 7)]
    branches = [" ".join(map(str, line)) + " 0 0 0 0 0 1 -360 360;" for line in lines]
    tables = {"bus": buses, "gen": ["1 210 0 900 -900 1.04 100 1 900 0;"], "branch": branches}
    file.write_text("mpc.version = '2';\nmpc.baseMVA = 100;\n" + "".join(
        f"mpc.{name} = [\n" + "\n".join(rows) + "\n];\n" for name, rows in tables.items()))


def by_numpy(record):
    """NaN where a bus has no value."""
    v = {bus["bus"]: bus.get("vm", np.nan) * np.exp(1j * np.radians(bus.get("va", 0)))
         for bus in record["buses"]}

    def sent_mw(near, far):
        [(r, x, b)] = [line[2:] for line in LINES if {near, far} == set(line[:2])]
        return 100 * np.real(v[near] * np.conj((v[near] - v[far]) / (r + 1j * x) + v[near] * 0.5j * b))

    values = {name: sum(sent_mw(*end) for end in ends) for name, ends in ENDS.items()}
    values["Town"] += SHUNT_MW * abs(v[5]) ** 2
    return values | {"West less East": np.degrees(np.angle(v[1] / v[6]))}


def set_signals(cluster, text, check=True):
    (cluster.logs / "signals.csv").write_text(text)
    return cluster.run("signals", cluster.logs / "signals.csv", check=check)


def values_in(record):
    return {one["name"]: one.get("value", np.nan) for one in record["signals"]}


def has_values(record):
    return "signals" in record and np.isfinite(list(values_in(record).values())).all()


def time_of(slot):
    return datetime.fromtimestamp(slot / 60, UTC)


def slot_of(record):
    return round(60 * datetime.fromisoformat(record["time"]).timestamp())


def options_for(first, until):
    return f"--from={time_of(first - 0.01).isoformat()}", f"--to={time_of(until - 0.01).isoformat()}"


def exported(cluster, first, until, *options):
    """Every version of those timestamps, once they have passed."""
    wait_for(lambda: datetime.now(UTC) > time_of(until), "the span to pass", 60)
    lines = whole(cluster, "history", *options_for(first, until), *options).splitlines()
    return list(map(json.loads, lines))


def assert_trend_of(trend, values):
    """`values` has a row for each timestamp, and a column for each signal."""
    trend = pd.read_csv(io.StringIO(trend), parse_dates=["time"])
    assert set(trend["name"]) == set(values)
    for name, rows in trend.groupby("name"):
        starts = pd.DatetimeIndex(rows["time"])
        groups = values[name].groupby(starts.searchsorted(pd.to_datetime(values.index), side="right"))
        expected = groups.agg(["min", "mean", "max", "count"])
        assert expected["count"].sum() > 0
        np.testing.assert_allclose(rows[["minimum", "mean", "maximum", "count"]], expected, atol=0.005)


def start(cluster):
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    return cluster


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("signals")
    write_case(folder / "case.m")
    cluster = Cluster(folder, "--grid", folder / "case.m")
    try:
        set_signals(start(cluster), TABLE)
        wait_for(lambda: Api(cluster).get("signals")["signals"], "the gateway to have them")
        yield cluster
    finally:
        cluster.close()
        shutil.rmtree(cluster.folder, ignore_errors=True)


def test_watch_http_and_python_agree_with_numpy(site):
    watched = site.watch("--signals", "all", "--buses", "all").next(has_values)
    assert values_in(watched) == pytest.approx(by_numpy(watched), abs=0.005)
    alone = site.watch("--signals", "north CUT").next(has_values)
    assert alone["buses"] == [] and list(values_in(alone)) == ["North cut"]
    wait_for(lambda: re.search(r"\n  Town \w+ +-\d+\.\d\d MW\n",
                               site.run("watch", "--signals", "Town", "--seconds", 1).stdout), "a line")

    record = Api(site).whole_estimate(signals="all", flows="true", angles="6,1")
    assert values_in(record) == pytest.approx(by_numpy(record), abs=0.005)
    statuses = {one["name"]: one["status"] for one in record["signals"]}
    of_flows = {frozenset((flow["bus"], flow["to_bus"])): flow["status"] for flow in record["flows"]}
    assert statuses == {"West less East": record["angles"][0]["status"]} | {
        name: max((of_flows[frozenset(end)] for end in ends), key=STATUSES.index)
        for name, ends in ENDS.items()}

    first = slot_of(record) // 60 * 60
    last_versions = {one["time"]: by_numpy(one) for one in exported(site, first, first + 60)}
    expected = pd.DataFrame.from_dict(last_versions, orient="index")
    signals, span = Signals(Site.load(site.folder)), (time_of(first), time_of(first + 60))
    assert [one["name"] for one in signals.definitions()] == NAMES
    np.testing.assert_allclose(signals.frame(*span)["value"][NAMES], expected[NAMES], atol=0.005)
    means = signals.trend(*span, points=1)["mean"]
    np.testing.assert_allclose(means[NAMES], [expected[NAMES].mean()], atol=0.005)
    trend = whole(site, "trend", *options_for(first, first + 60), "--signals=all", "--points=1")
    assert_trend_of(trend, expected)

    def next_value():
        try:
            return signals.now(["Town"])["Town"]
        except Incomplete:  # That timestamp was skipped.
            return None

    assert wait_for(next_value, "a live value").unit == "MW"
    with pytest.raises(Refused, match="nowhere"):
        signals.frame(*span, ["nowhere"])


def test_sttp_and_prometheus_agree_with_numpy(site):
    watch = site.watch("--buses", "all")
    watch.next()
    _, port = start_stream(site, "--protocol=sttp", "--port", free_port(), "--signals=all",
                           "--status=contested")
    subscriber = Subscriber(port)
    tags = {"West less East": "SIGNAL_WEST_LESS_EAST:DEG", "North cut": "SIGNAL_NORTH_CUT:MW",
            "Town": "SIGNAL_TOWN:MW", "East": "SIGNAL_EAST:MW"}
    assert set(subscriber.tags.values()) == set(tags.values())
    subscriber.subscribe("FILTER ActiveMeasurements WHERE True")

    def watched():
        return {slot_of(one): by_numpy(one) for one in watch.records() if one["type"] == "estimate"}

    sent = {}

    def sent_and_watched():
        sent.update(subscriber.read(10))
        return [(slot, expected) for slot, expected in watched().items()
                if all(math.isfinite(sent.get((slot, tag), [math.nan])[0]) for tag in tags.values())]

    for slot, expected in wait_for(sent_and_watched, "values by STTP"):
        assert {name: sent[slot, tag][0] for name, tag in tags.items()} == pytest.approx(expected, abs=0.005)

    def scraped_as_watched():
        text = Api(site).open("/metrics").read().decode()
        assert re.search(r'^meridian_signal_status\{name="Town"\} [0-4]$', text, re.MULTILINE)
        found = re.findall(r'meridian_signal\{name="(.*?)",.*\} (\S+)', text)
        scraped = {name: float(value) for name, value in found}
        return any(scraped == pytest.approx(values, abs=0.005)
                   for slot, values in watched().items() if slot % 60 == 0)

    wait_for(scraped_as_watched, "the metrics to have a whole second's values")


def test_limits_are_set_on_signals_and_keep_them(site):
    limits = site.logs / "alarms.csv"
    limits.write_text("name,kind,signal,high,delay_s\n" + "".join(
        f"{name},signal,{name},{-900 if name in ENDS else -170},0\n" for name in NAMES
    ) + "calm,signal,Town,0,0\n")
    site.run("alarms", limits)

    def raised():
        events = map(json.loads, site.run("events", "--json", check=False).stdout.splitlines())
        found = {event.get("limit"): event for event in events if "reached" in event["text"]}
        return found if set(NAMES) <= set(found) else None

    events = wait_for(raised, "an alarm for each signal")
    assert "calm" not in events
    for name in NAMES:
        event = events[name]
        about = exported(site, slot_of(event) - 12, slot_of({"time": event["updated"]}) + 12)
        values = [by_numpy(record)[name] for record in about]
        reached = float(re.search(r"reached (\S+)", event["text"])[1])
        assert np.nanmin(values) - 0.5 < reached < np.nanmax(values) + 0.5
    refused = set_signals(site, TABLE.replace("East,interchange,,,2\n", ""), check=False)
    assert refused.returncode == 1 and 'the alarm limit "East"' in refused.stderr
    limits.write_text("kind,signal,high\nsignal,nowhere,1\n")
    assert "alarms.csv:2: " in site.run("alarms", limits, check=False).stderr


@pytest.mark.parametrize("row, cause", [
    ("X,angle,1,1,", "two different buses"), ("X,angle,1,,", "needs a to_bus"),
    ("X,interface,1,6,", "branch"), ("X,injection,9,,", "9"), ("X,interchange,,,3", "area 3"),
    ("X,flow,1,2,", "angle, interface"), ("town,injection,4,,", "named twice"),
    ("North cut,interface,2,4,", "already"), ("all,injection,4,,", "name")])
def test_a_wrong_row_is_refused_by_its_line(site, row, cause):
    refused = set_signals(site, TABLE + row, check=False)
    assert refused.returncode == 1 and cause in refused.stderr.partition("signals.csv:8: ")[2]


def test_the_table_reads_back_and_no_model_orphans_it(site):
    assert "4 signals, of which 0 are new" in set_signals(site, site.run("signals").stdout).stdout
    site.run("model export", folder := site.logs / "without")
    write_case(folder / "grid.m", [line for line in LINES if line[:2] != (5, 6)])
    channels = pd.read_csv(folder / "channels.csv", dtype=str)
    on_that_line = (channels["bus"] + channels["to_bus"]).isin(["56", "65"])
    channels[~on_that_line].to_csv(folder / "channels.csv", index=False)
    (folder / "breakers.csv").unlink(missing_ok=True)
    refused = site.run("model stage", folder, "without", check=False)
    assert refused.returncode == 1 and 'the signal "North cut"' in refused.stderr, refused.stderr


def test_no_model_gives_an_interchanges_number_to_another_area(site):
    site.run("model export", folder := site.logs / "renumbered")
    write_case(folder / "grid.m", areas=(2, 1))
    refused = site.run("model stage", folder, "renumbered", check=False)
    assert refused.returncode == 1 and 'area 2 in area 1, and the signal "East"' in refused.stderr


def test_an_operators_pair_is_in_every_console_and_signals_are_plotted(site):
    with Browser() as operator, Browser() as viewer:
        operator.open(f"{Api(site).address}#token={operator_token(site)}")
        viewer.open(Api(site).address)
        operator.wait_text("#gateway", "(operator)")
        operator.type("#angles input", "2 5\n")
        viewer.wait_text("#angles", "2 less 5")
        assert "Remove" not in viewer.text("#angles") and "2 less 5,angle,2,5" in site.run("signals").stdout
        viewer.click("2 less 5", "#angles")
        viewer.wait_text("#plots", "Angle, degrees")
        viewer.click("North cut", "#signals")
        viewer.wait_text("#plots", "Power, MW")
        operator.wait_text("#angles tr:last-child", "2 less 5")
        with Api(site).open("live", signals="2 less 5", buses="none", every=60) as stream:
            operator.click("Remove", "#angles tr:last-child")
            wait_for(lambda: not stream.readline(), "the stream of a removed signal to end")
        assert "2 less 5" not in site.run("signals").stdout
        assert operator.script_errors() == viewer.script_errors() == []
    assert Api(site).change(action="add_angle", name="X", bus=1, to_bus=2).status == 403


def test_summaries_outlast_estimates_disks_and_the_site_and_say_what_they_lack(make_cluster, tmp_path):
    write_case(tmp_path / "case.m")
    cluster = start(make_cluster("--grid", tmp_path / "case.m"))
    set_signals(cluster, TABLE)
    first = slot_of(Api(cluster).whole_estimate()) // 512 * 512 + 512
    span = *options_for(first, first + 1024), "--points=2"
    exported(cluster, first, first + 1024, "--buses=none")

    # A signal that is defined after the summaries were made is read from the estimates.
    cluster.run("hold", "kept", *span[:2])
    cluster.run("retention", 1, "--summaries", 0)
    wait_for(lambda: not cluster.run("history", *options_for(first + 1024, first + 1030), check=False).stdout
             and datetime.now(UTC) > time_of(first + 1100), "the next window to be deleted", 90)
    records = {one["time"]: by_numpy(one) for one in exported(cluster, first, first + 1024)}
    values = pd.DataFrame.from_dict(records, orient="index")
    set_signals(cluster, TABLE.replace("Town", "City") + "Back,angle,6,1,\n")
    values = values.rename(columns={"Town": "City"})
    with_late = values.assign(Back=-values["West less East"])
    assert_trend_of(whole(cluster, "trend", *span, "--signals=all"), with_late)

    cluster.run("hold", "kept", "--release")
    wait_for(lambda: not cluster.run("history", *span[:2], check=False).stdout, "the deletion", 90)
    stores = cluster.names("store")
    for names in ("store-1", "store-2"), ("store-3", "store-4"):
        wait_for(lambda: all(cluster.report(name)["caught_up"] for name in stores), "the stores")
        cluster.kill(*names)
        for name in names:
            shutil.rmtree(cluster.data_folder(name))
        cluster.start(*names)
    assert_trend_of(whole(cluster, "trend", *span, "--signals", ",".join(values)), values)
    late = cluster.run("trend", *span, "--signals=Back", check=False)
    assert late.returncode == 3 and "the signal Back lacks values" in late.stderr
    assert list(pd.read_csv(io.StringIO(late.stdout))["missing"]) == [512, 512]

    table = cluster.run("signals").stdout
    wait_for(lambda: cluster.run("backup", tmp_path / "backup", check=False).returncode == 0, "a backup")
    cluster.close()
    shutil.rmtree(cluster.folder)
    meridian("restore", tmp_path / "backup", cluster.folder)
    cluster.up()
    cluster.run("readmit")
    cluster.simulate()
    cluster.wait_ready()
    assert cluster.run("signals").stdout == table
    assert_trend_of(whole(cluster, "trend", *span, "--signals", ",".join(values)), values)
    watched = cluster.watch("--signals", "City", "--buses", "all").next(has_values)
    assert values_in(watched)["City"] == pytest.approx(by_numpy(watched)["Town"], abs=0.005)


def test_a_signal_that_spans_cells_is_read_from_the_estimates(make_cluster):
    cluster = start(make_cluster("--cells", 2))
    one, other = (cluster.watch("--cells", cell).next()["buses"][0]["bus"] for cell in (1, 2))
    assert "spans cells" in set_signals(cluster, f"name,kind,bus,to_bus\nWide,angle,{one},{other}\n").stderr

    def degrees_of(buses):
        return math.remainder(buses[one].get("va", np.nan) - buses[other].get("va", np.nan), 360)

    wait_for(lambda: Api(cluster).get("signals")["signals"], "the gateway to have it")
    watched = cluster.watch("--signals=Wide", "--buses", f"{one},{other}").next(has_values)
    expected = degrees_of({bus["bus"]: bus for bus in watched["buses"]})
    assert values_in(watched)["Wide"] == pytest.approx(expected, abs=1e-3)
    with Api(cluster).open("live", signals="Wide", buses="none") as stream:
        wait_for(lambda: has_values(json.loads(stream.readline())), "a value over HTTP")

    slot, buses = slot_of(watched), {}
    for record in exported(cluster, slot, slot + 1):
        buses |= {bus["bus"]: bus for bus in record["buses"]}
    trend = whole(cluster, "trend", *options_for(slot, slot + 1), "--signals=Wide")
    assert_trend_of(trend, pd.DataFrame({"Wide": [degrees_of(buses)]}, [watched["time"]]))

    # One that lies within a cell needs only that cell's estimates.
    record = Api(cluster).whole_estimate(cells=2, flows="true")
    inside = {bus["bus"] for bus in record["buses"]}
    flow = next(one for one in record["flows"] if "mw" in one and {one["bus"], one["to_bus"]} <= inside)
    ends = ",".join(str(flow[key]) for key in ("bus", "to_bus", "circuit"))
    said = set_signals(cluster, f"name,kind,bus,to_bus,circuit\nLine,interface,{ends}\n")
    assert "spans cells" not in said.stderr
    slot = slot_of(record)
    trend = whole(cluster, "trend", *options_for(slot, slot + 1), "--signals=Line")
    with Api(cluster).open("estimates", time=record["time"], cells=2, flows="true") as answer:
        last = json.loads(answer.readlines()[-1])
    values = [one["mw"] for one in last["flows"] if ends == "{bus},{to_bus},{circuit}".format(**one)]
    assert_trend_of(trend, pd.DataFrame({"Line": values}, [record["time"]]))


def test_a_signal_follows_its_mrid_into_a_new_export(make_cluster, tmp_path):
    write_export(tmp_path / "first.zip", ["bypass-s", "bypass-e"])
    cluster = start(make_cluster("--grid", tmp_path / "first.zip", "--rate", 10))
    set_signals(cluster, "name,kind,bus,equipment,end\nSouth,interface,,line-s,1\nTown,injection,bar-s,,\n")
    watch = cluster.watch("--signals=all")
    before = watch.next(has_values)

    def export_with(name, old, new):
        cluster.run("model export", folder := tmp_path / name)
        for file in folder.iterdir():
            file.write_text(re.sub(old, new, file.read_text()))
        return cluster.run("model stage", folder, name, check=False)

    refused = export_with("replaced", "line-s", "line-t")
    assert refused.returncode == 1 and 'the signal "South"' in refused.stderr, refused.stderr
    assert export_with("renamed", "south/bar-s", "south/new").returncode == 0
    cluster.run("model activate", "renamed")
    after = watch.next(lambda record: record["model"] != before["model"] and has_values(record))

    def flows_of(record):
        with Api(cluster).open("estimates", time=record["time"], flows="true") as answer:
            first = json.loads(answer.readline() or "{}")
        return first.get("time") == record["time"] and {one["name"]: one.get("mw") for one in first["flows"]}

    for record in before, after:  # The simulator's loads drift with the time of day, so no size is certain.
        values, flows = values_in(record), wait_for(lambda: flows_of(record), "its estimate to be saved")
        assert values == pytest.approx({"South": flows["line-s"], "Town": flows["cap-s"]}, abs=0.05)
        # The line feeds that town alone, and loses little.
        assert values["South"] == pytest.approx(-values["Town"], rel=0.05, abs=0.5)
