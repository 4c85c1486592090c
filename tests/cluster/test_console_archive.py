"""The console's plots and switches, in a real browser."""

import csv
import json
import shutil
from datetime import UTC, datetime, timedelta

import pytest
from browser import Browser
from harness import Cluster, end, read_rows, wait_for
from http_client import Api
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

RATE = 10


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("console"), "--substations", "--rate", RATE)
    try:
        cluster.up()
        cluster.simulate()
        cluster.wait_ready()
        Api(cluster).whole_estimate()
        yield cluster
    finally:
        cluster.close()
        shutil.rmtree(cluster.folder, ignore_errors=True)


@pytest.fixture
def browser(site):
    with Browser() as opened:
        opened.open(Api(site).address)
        yield opened
        assert opened.script_errors() == []


def count(browser, selector):
    return browser.run("return document.querySelectorAll(arguments[0]).length", selector)


def span_shown(browser):
    texts = browser.run('return [...document.querySelectorAll("#plots input")].map((one) => one.value)')
    return [datetime.fromisoformat(text) for text in texts]


def download(browser, folder):
    browser.driver.execute_cdp_cmd("Page.setDownloadBehavior",
                                   {"behavior": "allow", "downloadPath": str(folder)})
    wait_for(lambda: count(browser, "#plots[aria-busy=false]"), "the plots")
    browser.click("Download CSV")
    [file] = wait_for(lambda: list(folder.glob("*.csv")), "the download")
    with file.open(newline="") as table:
        rows = list(csv.DictReader(table))
    file.unlink()
    return rows


def test_signals_and_buses_are_overlaid_zoomed_to_one_frame_and_downloaded(site, browser, tmp_path):
    channel = read_rows(site.folder / "channels.csv")[0]
    station, bus = channel["station"], channel["bus"]
    start = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=1)
    (tmp_path / "gap.toml").write_text(
        f'[[event]]\nwhat = "silence"\nstations = [{station}]\nat_s = 1\nfor_s = 1\n'
        f'[[event]]\nwhat = "swing"\nfor_s = 6\n')
    site.run("disturb", tmp_path / "gap.toml")
    browser.click("plots")
    for name in f"station {station}", f"bus {bus}":
        browser.type(".search input", f"{name}\n")
        browser.wait_text("#signals", name)
    browser.click(f"{station}/FREQ")
    browser.click("Angles")
    wait_for(lambda: datetime.now(UTC) > start + timedelta(seconds=7), "the span to pass")

    browser.click("30 d")
    browser.wait_text("#resolution", "covers 32,")
    assert any(row["mean"] for row in download(browser, tmp_path))
    browser.type("[name=from]", "yesterday\n")
    browser.wait_text("#plots .strip", "year first")
    browser.type("[name=from]", start.isoformat())
    browser.type("[name=to]", f"{(start + timedelta(seconds=6)).isoformat()}\n")
    browser.wait_text("#resolution", "one frame")
    assert count(browser, ".plot") == 3 and count(browser, ".plot:first-of-type [data-signal]") == 2
    assert count(browser, f'[data-signal="{station}/FREQ"] .troubles[d^=M]') == 1
    plot = browser.driver.find_element(By.CSS_SELECTOR, ".plot svg")
    ActionChains(browser.driver).click_and_hold(plot).move_by_offset(300, 0).perform()
    ActionChains(browser.driver).release().perform()
    first, last = wait_for(lambda: (span := span_shown(browser))[0] > start and span, "the zoom")
    assert 1 < (last - first).total_seconds() < 2
    while last - first > timedelta(seconds=1 / RATE):
        browser.click("Zoom in")
        first, last = wait_for(lambda: (span := span_shown(browser)) != [first, last] and span, "the zoom")

    browser.driver.refresh()
    rows = {(row["bus"], row["channel"], row["quantity"]): row for row in download(browser, tmp_path)}
    assert len(rows) == 5 and {datetime.fromisoformat(row["time"]) for row in rows.values()} == {first}
    span = "--from", first.isoformat(), "--to", last.isoformat()
    reading = next(csv.DictReader(site.run("export", *span, "--stations", station).stdout.splitlines()))
    [estimated] = json.loads(site.run("history", *span, "--buses", bus).stdout.splitlines()[-1])["buses"]
    for quantity, short in ("magnitude", "vm"), ("angle", "va"):
        measured = rows["", channel["channel"], quantity]
        assert float(measured["mean"]) == pytest.approx(float(reading[quantity]))
        assert float(rows[bus, "", quantity]["mean"]) == pytest.approx(estimated[short])


def test_any_span_has_several_times_on_its_axis_and_a_scroll_is_one_step_back(site, browser):
    start = datetime.fromisoformat(Api(site).whole_estimate()["time"]).replace(microsecond=0)
    wait_for(lambda: datetime.now(UTC) > start + timedelta(seconds=18), "the spans to pass")
    signal = "{station}/{channel}".format(**read_rows(site.folder / "channels.csv")[0])
    for seconds in range(9, 16):
        span = [start, start + timedelta(seconds=seconds)]
        browser.run("location.hash = arguments[0]",
                    "plots&signal={}&from={:%FT%TZ}&to={:%FT%TZ}".format(signal, *span))
        wait_for(lambda: span_shown(browser) == span and count(browser, ".plot"), "the span")
        assert count(browser, ".plot:first-of-type text[text-anchor=middle]") > 1, seconds
    steps = browser.run("return history.length")
    browser.run("""for (const deltaY of [-1, 1, -1, 1]) {
        const notch = new WheelEvent("wheel", {deltaY, clientX: 400, bubbles: true});
        document.querySelector(".plot svg").dispatchEvent(notch);
    }""")
    wait_for(lambda: span_shown(browser) != span, "the zoom")
    assert browser.run("return history.length") == steps + 1


def test_a_substation_shows_its_switches_a_wrong_report_and_a_stale_feed(site, browser):
    api = Api(site, token=site.run("user add", "ems", "--role", "scada").stdout.split()[-1])

    def report(*points, **fields):
        body = json.dumps({"points": points, **fields}).encode()
        assert api.open("topology", body, {"Content-Type": "application/json"}).status == 200

    browser.click("switches")
    browser.wait_text("#feed", "is live")
    # Readings contradict a report only if it matters, so this one cuts off a loaded line that has meters.
    model, points = api.get("model"), api.get("topology", all="true")["points"]
    flows = api.whole_estimate(flows="true")["flows"]
    metered = [row for row in range(len(flows)) if model["channels"]["branch"].count(row) == 2]
    branches = [point for point in points if point["kind"] == "branch"]
    wrong = branches[max(metered, key=lambda row: abs(flows[row].get("mw", 0)))]
    report(*({"id": point["name"], "closed": False} for point in points
             if point["kind"] == "switch" and wrong["from"] in (point["from"], point["to"])))
    browser.wait_text("#disagreements", f"branch {wrong['name']} ")
    assert "Reported: open" in browser.text("#disagreements")
    browser.wait_text("#points", "SCADA")

    browser.click(wrong["substation"], "#disagreements")
    own = api.get("topology", substation=wrong["substation"])["points"]
    wait_for(lambda: count(browser, "#diagram .symbol"), "the diagram")
    for state in "open", "closed":
        switches = [one for one in own if one["kind"] == "switch" and one["closed"] == (state == "closed")]
        assert count(browser, f"#diagram .{state}:not([data-kind=branch])") == len(switches) > 0

    assert browser.text("#stale-feed") == ""
    end(site.simulator)
    report(stale_after_s=1)
    browser.wait_text("#stale-feed", "SCADA was last heard")
    browser.click("live")
    browser.wait_text("#stale-feed", "SCADA was last heard")
    report()
    wait_for(lambda: browser.text("#stale-feed") == "", "the feed to be live again")
