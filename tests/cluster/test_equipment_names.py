"""A site made from an EMS's model is asked, and answers, in that model's names."""

import csv
import io
import json
import re
import shutil
from datetime import datetime, timedelta

import pytest
from browser import Browser
from harness import Cluster, read_rows, wait_for
from http_client import Api, operator_token
from meridian import Archive, Equipment, Filter, Refused, Site, Subscription
from test_new_exports import write_export

MADE_UP = re.compile(r"(?<![\d.])\d{9}(?!\d)")


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("names")
    write_export(folder / "grid.zip", ["bypass-s", "bypass-e"])
    cluster = Cluster(folder, "--grid", folder / "grid.zip", "--rate", 10)
    try:
        cluster.up()
        cluster.simulate()
        cluster.wait_ready()
        cluster.south = Api(cluster).get("names", buses="south/bar-s")["buses"][0]["bus"]
        cluster.station = read_rows(cluster.folder / "stations.csv")[0]
        cluster.span = saved_span(cluster)
        yield cluster
    finally:
        cluster.close()
        shutil.rmtree(cluster.folder, ignore_errors=True)


def saved_span(cluster):
    start = datetime.fromisoformat(Api(cluster).whole_estimate()["time"])
    span = start, start + timedelta(seconds=0.2)
    options = f"--from={span[0].isoformat()}", f"--to={span[1].isoformat()}"
    wait_for(lambda: (said := cluster.run("history", *options, check=False)).returncode == 0
             and said.stdout.count('"version":1') >= 2, "two estimates to be saved")
    return span


def span_options(site):
    return f"--from={site.span[0].isoformat()}", f"--to={site.span[1].isoformat()}"


@pytest.mark.parametrize("word", ["south/bar-s", "BAR-S", "_bar-s", "south/bar-s (400 kV)"])
def test_a_bus_goes_by_its_name_or_mrid_in_every_reader(site, word):
    wanted = [(site.south, "south/bar-s")]

    def named(entries):
        return sorted({(int(entry["bus"]), entry["name"]) for entry in entries})

    assert named(site.watch("--buses", word).next()["buses"]) == wanted
    past = site.run("history", *span_options(site), "--buses", word).stdout
    assert named(json.loads(past.splitlines()[0])["buses"]) == wanted
    trend = site.run("trend", *span_options(site), "--buses", word, check=False).stdout
    assert named(csv.DictReader(io.StringIO(trend))) == wanted
    with Api(site).open("live", buses=word) as stream:
        records = (json.loads(line) for line in stream)
        assert named(next(record for record in records if record["type"] == "estimate")["buses"]) == wanted
    frame = Archive(Site.load(site.folder)).estimates_frame(*site.span, [word])
    assert frame.attrs["names"] == {str(site.south): "south/bar-s"} and list(frame["vm"]) == [str(site.south)]
    with Subscription(Site.load(site.folder), Filter(buses=[word])) as feed:
        assert next(list(record.bus) for record in feed if hasattr(record, "bus")) == [site.south]


def test_a_station_goes_by_its_name(site):
    by_id, by_name = (site.run("export", *span_options(site), "--stations", word, check=False).stdout
                      for word in (site.station["station"], site.station["name"]))
    assert by_name == by_id and by_id.count("\n") > 1
    [found] = Equipment(Site.load(site.folder)).stations([site.station["name"].upper()])
    assert (str(found.station), found.name) == (site.station["station"], site.station["name"])


def test_an_unknown_name_is_refused_and_stays_text(site):
    for command, *options in ("watch",), ("history", *span_options(site)), ("events",), ("output",):
        refused = site.run(command, *options, "--buses", "nowhere\x1b[2J", check=False)
        assert refused.returncode == 1 and "no bus" in refused.stderr and "\x1b" not in refused.stderr
    assert Api(site).open("live", buses="nowhere").status == 400
    with pytest.raises(Refused, match="nowhere"):
        Subscription(Site.load(site.folder), Filter(buses=["nowhere"]))
    for name in "", "bar-s,bar-e":
        with pytest.raises(ValueError, match="comma"):
            Archive(Site.load(site.folder)).estimates_frame(*site.span, [name])


def test_orders_and_their_refusals_are_in_names(site):
    refused = [site.run(*words, check=False).stderr
               for words in (("tap", "line-s", "--ratio", 0.98), ("switch", "bar-s", "bar-e", "open"))]
    assert "line-s" in refused[0] and "south/bar-s" in refused[1] and not MADE_UP.search("".join(refused))
    saved = site.run("switch", "bar-s", "s1", "release").stdout
    assert "cap-s" in saved and not MADE_UP.search(saved)


def test_no_text_shows_a_number_made_from_an_mrid(site):
    limits = site.logs / "alarms.csv"
    limits.write_text("name,kind,bus,equipment,high,delay_s\nvolts,voltage,south/bar-s,,0.5,0\n"
                      "power,flow,south/bar-s,cap-s,-900,0\n")
    site.run("alarms", limits)

    def raised():
        lines = site.run("events", "--json", "--buses", "bar-s", check=False).stdout.splitlines()
        events = {event.get("limit"): event for event in map(json.loads, lines)}
        return events if {"volts", "power"} <= set(events) else None

    events = wait_for(raised, "both alarms")
    assert events["volts"]["text"].startswith("The voltage at bus south/bar-s (400 kV) reached")
    assert (events["volts"]["bus_name"], events["power"]["branch_name"]) == ("south/bar-s", "cap-s")
    texts = [re.sub(r"\[\S+\]$", "", line) for line in site.run("events", check=False).stdout.splitlines()]
    watched = wait_for(
        lambda: re.findall(r"  bus .*", site.run("watch", "--buses", "all", "--seconds", 1).stdout), "buses")
    assert not [text for text in texts + watched if MADE_UP.search(text)]

    with Browser() as browser:
        browser.driver.set_window_size(1366, 768)
        browser.open(f"{Api(site).address}#token={operator_token(site)}")
        browser.type("#angles input", "bar-s, east/bar-e\n")
        browser.wait_text("#angles", "south/bar-s less east/bar-e")
        browser.wait_text("#events", "south/bar-s")
        bottom = browser.run('return document.querySelector("#angles").getBoundingClientRect().bottom')
        assert bottom <= browser.run("return innerHeight")
        for typed, title in ("bar-s", "Bus south/bar-s, 400 kV"), ("line-e", "Line line-e, 400 kV"):
            browser.type(".search input", typed + "\n")
            browser.wait_text("#details h2", title)
            shown = re.sub(r"\b[VI]\d{9}", "", browser.text("body"))  # The simulated devices' own labels.
            assert not MADE_UP.search(shown), shown
        assert browser.script_errors() == []


def test_a_renamed_bus_is_found_in_the_past_by_either_name(site):
    folder = site.logs / "renamed"
    site.run("model export", folder)
    for file in folder.iterdir():
        text = file.read_text().replace("east/bar-e", "east/new")
        file.write_text(text.replace("\t'bar-e'\t", "\t'new'\t"))
    staged = site.run("model stage", folder, "renamed").stdout
    assert "east/new" in staged and not MADE_UP.search(staged), staged
    site.run("model activate", "renamed")
    site.watch("--buses", "bar-e").next(lambda record: record["buses"][0].get("name") == "east/new")
    old, new = (site.run("history", *span_options(site), "--buses", name).stdout
                for name in ("east/bar-e", "east/new"))
    assert old == new and '"name":"east/bar-e"' in old
