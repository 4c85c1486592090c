"""What an operator does at the console. The tests share one site, and each leaves it working."""

import json
import re
import shutil
from datetime import datetime, timedelta, timezone

import pytest
from browser import Browser
from harness import Cluster, end, read_rows, wait_for
from http_client import Api, operator_token
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

LINK, ATTACK = "[data-kind=link]", "[data-kind='likely attack']"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    options = "--buses", 300, "--rate", 10, "--set", "retention_s=86400"
    cluster = Cluster(tmp_path_factory.mktemp("console"), *options)
    try:
        cluster.up()
        cluster.simulate()
        cluster.wait_ready()
        cluster.token = operator_token(cluster)
        yield cluster
    finally:
        cluster.close()
        shutil.rmtree(cluster.folder, ignore_errors=True)


@pytest.fixture
def browser(site):
    with Browser() as opened:
        opened.open(f"{Api(site).address}#token={site.token}")
        wait_for(lambda: opened.text("#freshness.good") == "LIVE", "a healthy grid")
        yield opened
        assert opened.script_errors() == []


def disturb(site, scenario, seconds):
    (site.logs / "scenario.toml").write_text(scenario)
    site.run("disturb", site.logs / "scenario.toml", "--for", seconds)


def station_ids(site, signed):
    return [int(row["station"]) for row in read_rows(site.folder / "stations.csv") if row["signed"] == signed]


def go(browser, moment, expected, where=".message"):
    browser.type(".moment input", f"{moment}\n")
    browser.wait_text(where, expected)


def test_history_says_what_is_wrong_and_a_moment_has_an_address(site, browser):
    record = Api(site).whole_estimate()
    wait_for(lambda: Api(site).open("estimates", time=record["time"]).read(), "the estimate to be saved")
    browser.click("history")
    for wrong, cause in {"2026-02-30 12:00": "has no day 30", "5/1/2027 12:00": "year first",
                         "2026-02-03T24:61:00Z": "time of day", "2026-13-01 00:00": "no month 13"}.items():
        go(browser, record["time"], record["digest"][:12], ".version")
        go(browser, wrong, cause)
        assert browser.text(".version") == ""

    now = datetime.now(timezone.utc)
    go(browser, (now + timedelta(hours=1)).isoformat(), "in the future")
    go(browser, (now - timedelta(hours=1)).isoformat(), "wasn't making estimates")
    go(browser, (now - timedelta(days=2)).isoformat(), "keeps only the last")

    soon = datetime.now(timezone.utc) + timedelta(seconds=3)
    go(browser, soon.astimezone(timezone(timedelta(hours=2))).isoformat(), "has no estimate")
    wait_for(lambda: Api(site).open("estimates", time=soon.isoformat()).read(), "that moment to be saved")
    browser.click("Go")
    browser.wait_text(".version", "version 1")

    go(browser, record["time"], record["digest"][:12], ".version")
    shared = browser.driver.current_url
    browser.driver.switch_to.new_window("tab")
    browser.open(shared)
    browser.wait_text(".version", record["digest"][:12])
    browser.click("version 1", ".version:last-child")
    browser.wait_text("#difference", "Nothing was compared")


def test_a_token_is_checked_before_it_is_kept_and_can_be_given_up(site, browser):
    browser.wait_text("#gateway", "(operator)")
    browser.click("Sign out")
    browser.wait_text("#gateway", "(viewer)")
    browser.click("Sign in")
    browser.type("input[type=password]", f"{site.token[:4]}\u200b{site.token[4:]}\n")
    browser.wait_text(".sign-in", "character 5 (U+200B)")
    browser.type("input[type=password]", "guess\n")
    browser.wait_text(".sign-in", "certificate or token")
    browser.driver.refresh()
    browser.wait_text("#freshness", "LIVE")
    browser.click("Sign in")
    browser.type("input[type=password]", f" {site.token} \n")
    browser.wait_text("#gateway", "(operator)")


def test_two_tabs_share_their_angle_pairs(site, browser):
    first = browser.driver.current_window_handle
    browser.driver.switch_to.new_window("tab")
    browser.open(Api(site).address)
    browser.type("#angles input", "1 2\n")
    browser.driver.switch_to.window(first)
    browser.wait_text("#angles", "1 less 2")
    browser.type("#angles input", "3 4\n")
    browser.driver.refresh()
    browser.wait_text("#angles", "3 less 4")
    browser.click("Remove", "#angles")
    wait_for(lambda: re.findall(r"\d less \d", browser.text("#angles")) == ["3 less 4"], "one pair left")

    def none_is_left():
        """The operator's pair may be the site's by now, where the next test would see it."""
        browser.try_click("Remove", "#angles")
        return "less" not in browser.text("#angles table") and not Api(site).get("signals")["signals"]

    wait_for(none_is_left, "no pair to be left")


def test_a_bus_shows_its_loose_bound_and_what_that_assumes(site, browser):
    record = Api(site).whole_estimate()
    bus = max(record["buses"], key=lambda one: one.get("loose_bound", 0))
    wait_for(lambda: Api(site).open("estimates", time=record["time"]).read(), "the estimate to be saved")
    browser.open(f"{Api(site).address}#history={record['time']}")
    browser.click("version 1", ".version:last-child")
    browser.type(".search input", f"bus {bus['bus']}\n")
    browser.wait_text("#loose-bound", "every load and generator is within its limits")
    shown = re.search(r"Loose bound\s+([\d.]+) pu", browser.text("#details"))
    assert float(shown[1]) == pytest.approx(bus["loose_bound"], abs=0.00006)


def test_a_bus_stays_in_the_middle_of_the_map_when_its_details_close(site, browser):
    browser.type(".search input", "bus 7\n")
    browser.wait_text("#details h2", "Bus 7")
    browser.click("Close")

    def hover_in_the_middle():
        canvas = browser.driver.find_element(By.TAG_NAME, "canvas")
        ActionChains(browser.driver).move_to_element(canvas).perform()
        return browser.text(".tooltip").startswith("Bus 7 ")

    wait_for(hover_in_the_middle, "the bus under the pointer")


def test_health_names_the_store_that_is_down_and_no_other(site, browser):
    browser.click("health")
    site.kill("store-2")
    browser.wait_text("#copies", "Down: store-2")
    assert re.findall(r"store-\d", browser.text("#copies")) == ["store-2"]
    site.start("store-2")
    site.wait_ready()


def test_no_angle_is_trusted_across_a_split_grid(site, browser):
    watch = site.watch()

    def opened(record):
        """The ends of open branches, where both have a value."""
        valued = {str(bus["bus"]) for bus in record["buses"] if "vm" in bus}
        names = [one.get("branch", "") for one in record["measurements"] if one["reason"] == "branch open"]
        return [ends for name in names if (ends := re.findall(r"\d+", name)[:2]) and set(ends) <= valued]

    disturb(site, '[[event]]\nwhat = "island"\nbuses = 20\nhz = 0.3\n', 10)
    ends = opened(watch.next(opened, "an open branch"))[0]
    end(watch.process)
    browser.type("#angles input", " ".join(ends) + "\n")
    # Contested if the split has a branch that no meter sees.
    wait_for(lambda: re.search("grid split|contested", browser.text("#angles")), "the split to show")
    with Api(site).open("live", angles=",".join(ends)) as stream:
        [angle] = next(record for record in map(json.loads, stream) if record["type"] == "estimate")["angles"]
    assert angle["status"] in ("contested", "unobservable")
    wait_for(lambda: re.search("checked|anchored", browser.text("#angles")), "the grid to be whole again")


def test_a_dark_grid_is_an_alarm_keeps_its_frequency_rows_and_is_compared_with_nothing(site, browser):
    areas = len(Api(site).whole_estimate()["frequencies"])
    disturb(site, '[[event]]\nwhat = "delay"\nstations = "all"\ndelay_ms = 400\n', 8)
    browser.wait_text("#freshness.alarm", "ALL DARK")
    dark = browser.text("#frequencies")
    assert f"{areas} dark" in dark and dark.count("unobservable") == min(areas, 6)
    with Api(site).open("live", buses="none", measurements="false") as stream:
        time = next(one["time"] for one in map(json.loads, stream)
                    if one.get("counts", {}).get("unobservable") == 300)
    wait_for(lambda: len(Api(site).open("estimates", time=time).readlines()) > 1, "its correction")
    browser.click("history")
    go(browser, time, "No magnitudes were compared", "#difference")


def test_an_acknowledgement_lands_once_and_outlasts_every_gateway(site, browser):
    def going(gateway="gateway-1"):
        return {one["kind"]: one for one in Api(site, gateway).get("incidents") if one["open"]}

    wait_for(lambda: not going(), "earlier incidents to end")
    ended = {one["id"] for one in Api(site).get("incidents")}
    silent, forged = station_ids(site, "no")[:2], station_ids(site, "yes")[:1]
    browser.click("health")
    disturb(site, f'[[event]]\nwhat = "silence"\nstations = {silent}\n'
                  f'[[event]]\nwhat = "bad-signatures"\nstations = {forged}\n', 600)
    browser.wait_text("#alert.alarm", "likely attack")
    browser.click("history")
    browser.wait_text("#alert.alarm", "likely attack")
    browser.click("Show live")
    browser.wait_text(LINK, "2 stations")

    browser.click_twice("Acknowledge", ATTACK, between=lambda: browser.wait_text(ATTACK, "Acknowledged by"))
    browser.click("2 stations", LINK)
    assert [int(line.split()[1]) for line in browser.text(f"{LINK} .members li").split("\n")] == silent
    assert "not acknowledged" not in browser.text("#incidents").lower()
    before = going()
    assert [kind for kind in before if "acknowledged" in before[kind]] == ["likely attack"]

    site.kill("gateway-1", "gateway-2")
    (site.data_folder("gateway-2") / "incidents").write_text("damaged")
    site.start("gateway-1", "gateway-2")

    def remembered(gateway):
        after = going(gateway)
        return all(
            kind in after and after[kind].get("acknowledged") == before[kind].get("acknowledged")
            and after[kind]["start"] == before[kind]["start"] for kind in ("link", "likely attack"))

    wait_for(lambda: remembered("gateway-1") and remembered("gateway-2"), "the starts and acknowledgements")
    assert ended <= {one["id"] for one in Api(site).get("incidents")}
    browser.wait_text("#freshness", "LIVE")
    browser.wait_text(ATTACK, "Acknowledged by")
