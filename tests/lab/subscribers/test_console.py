"""The console and its incidents say what is so, and lose nothing of the operator's."""

import json
import math
import re
import time

import pytest
from browser import Browser
from circuit import chain, iso
from harness import read_rows, wait_for, write_rows
from http_client import Api, operator_token
from lab import next_second, promise, soon, time_of


def going_on(api):
    return [one for one in api.get("incidents") if one["open"]]


def open_console(lab, site, token=""):
    browser = lab.enter_context(Browser())
    browser.open(Api(site).address + (f"#token={token}" if token else ""))
    browser.wait_text("#freshness", "LIVE")
    return browser


def test_a_lost_cells_channels_are_not_called_used(lab):
    site = lab.wired(chain(40), "--cells", 2).begin()
    browser = open_console(lab, site)
    site.kill(*site.role("estimator", cell=2))
    record = site.feed.next(lambda one: not one.get("correction") and len(one["buses"]) < 40)
    browser.wait_text("#freshness", "CELL LOST")
    browser.type(".search input", f"station {40 if record['buses'][0]['bus'] == 1 else 1}\n")
    browser.wait_text("#details", "voltage at")
    promise("Used." not in browser.text("#details"), "nothing is known of the station, and it says Used")


def test_a_trend_from_an_incomplete_archive_says_so(lab):
    site = lab.wired().begin()
    browser = open_console(lab, site)
    site.kill(*site.role("store"))
    browser.type(".search input", "station 1\n")
    wait_for(lambda: "Frames saved" in browser.text("#details") or browser.text("#details .warning"),
             "the trend")
    promise(browser.text("#details .warning"), "with every store down, it gives the frames saved as fact")


def test_signing_out_works_after_the_pages_own_gateway_has_died(lab):
    site = lab.wired().begin()
    browser = open_console(lab, site, operator_token(site))
    site.kill("gateway-1")
    browser.wait_text("#gateway", "gateway-2")
    browser.click("Sign out")
    browser.wait_text("#gateway", "(viewer)")


def test_a_note_is_kept_when_its_gateway_dies_during_the_acknowledgement(lab):
    site = lab.wired(apart=[1]).begin()
    browser = open_console(lab, site, operator_token(site))
    wait_for(lambda: not going_on(Api(site)), "a quiet site")
    site.meters[1].silent = True
    browser.type("[data-kind=link] input", "crew is on its way")
    site.pause("gateway-1")
    browser.click("Acknowledge", "[data-kind=link]")
    time.sleep(0.2)
    site.kill("gateway-1")
    browser.wait_text("#gateway", "gateway-2")
    time.sleep(4)
    shown = browser.text("body") + browser.run(
        "return [...document.querySelectorAll('input')].map(x => x.value).join()")
    promise("crew is on its way" in shown, "the note is gone from the page, and isn't saved")


def test_the_console_counts_a_lost_cells_skips(lab):
    site = lab.wired(chain(40), "--cells", 2).begin()
    browser = open_console(lab, site)

    def skips():
        return int(wait_for(lambda: re.search(r"(\d+) of", browser.text("#skips")), "the count")[1])

    before = skips()
    site.kill(*site.role("estimator", cell=2))
    wait_for(lambda: skips() > before + 30, "the cell's skips to be counted")


def test_a_token_that_is_pasted_into_an_open_tab_signs_in_or_says_why_not(lab):
    site = lab.wired().begin()
    token, browser = operator_token(site), open_console(lab, site)
    browser.run(f"location.hash = 'token={token}.'")
    browser.wait_text(".sign-in", "no longer accepted")
    browser.run(f"location.hash = 'token={token}'")
    browser.wait_text("#gateway", "(operator)")
    assert browser.run("return location.hash") == ""


def test_the_nodes_health_is_not_called_stale_with_the_estimates(lab):
    site = lab.wired().begin()
    browser = open_console(lab, site)
    browser.click("health")
    site.kill(*site.role("estimator")[:3])
    browser.wait_text("#freshness", "STALE")
    browser.wait_text("[data-node=estimator-1]", "down")
    assert browser.text(".stale-notice") == ""


def test_history_names_the_timestamp_that_it_shows_and_looks_again_at_a_young_one(lab):
    site = lab.wired().begin()
    browser = open_console(lab, site)
    second = int(time.time()) + 3
    browser.run(f"location.hash = 'history={iso(second + 0.01)}'")
    browser.wait_text(".version", iso(second)[:19] + ".000Z")


def test_tabs_work_until_the_gateways_are_full_and_then_say_why_not(lab):
    site = lab.wired().begin()
    browser = open_console(lab, site)
    browser.driver.set_page_load_timeout(30)
    first = browser.driver.current_window_handle
    for number in range(2, 10):
        browser.driver.switch_to.new_window("tab")
        browser.driver.get(Api(site).address)
        browser.wait_text(*(("#freshness", "LIVE") if number < 9 else (".stale-notice", "too many tabs")))
    last = browser.driver.current_window_handle
    browser.driver.switch_to.window(first)
    browser.driver.close()
    browser.driver.switch_to.window(last)
    browser.wait_text("#freshness", "LIVE")


def test_an_open_console_outlives_every_gateway_that_it_first_knew(lab):
    lab.needs("ip")  # Its ports are fixed.
    write_rows(lab.folder / "machines.csv", [{"name": f"m{n}", "host": f"127.0.8.{n}"} for n in range(1, 6)])
    site = lab.simulated("--machines", lab.folder / "machines.csv", "--gateways", 2).begin()
    origin = Api(site).address.rstrip("/")
    browser = lab.enter_context(Browser("--ignore-certificate-errors"))
    browser.open(f"{origin}/#token={site.run('user add', 'wall', '--token').stdout.split()[0]}")
    site.kill("gateway-1")
    browser.wait_text("#gateway", "gateway-2")
    site.run("roster add", "gateway", "--machine", "m6", "--host", "127.0.8.6")
    site.nodes["gateway-3"] = site.node("gateway-3") | {"id": 99}
    site.start("gateway-3")
    site.run("roster remove", "gateway-1")
    greetings = "return performance.getEntries().filter((one) => /session/.test(one.name)).length"
    browser.run("performance.clearResourceTimings()")
    wait_for(lambda: browser.run(greetings) > 1, "it to learn of the new gateway")
    site.kill("gateway-2")
    browser.wait_text("#gateway", "gateway-3")
    browser.wait_text("#freshness", "LIVE")
    # A page from that address can't act with the browser's certificate.
    api = Api(site, "gateway-3", holder="operator")
    assert [api.open("session", headers=headers).status for headers in ({}, {"Origin": origin})] == [200, 403]


def test_a_gateway_with_a_new_disk_lists_ended_incidents(lab):
    site = lab.wired(apart=[1]).begin()
    api = Api(site)
    site.meters[1].silent = True
    wait_for(lambda: going_on(api), "an incident")
    site.meters[1].silent = False
    wait_for(lambda: not going_on(api), "its end")
    site.wipe("gateway-1")
    site.start("gateway-1")
    promise(soon(lambda: api.get("incidents"), 6), "it lists none")


def test_a_slow_stations_trouble_is_an_incident_that_outlasts_the_gateways_disks(lab):
    site = lab.wired(apart=[1], rates={1: 2}, rate=20).begin()
    api = Api(site)
    site.meters[1].silent = True
    found = soon(lambda: [one for one in going_on(api) if 1 in one["stations"]], 20)
    promise(found, "there is no incident")
    time.sleep(3)
    site.wipe(*site.role("gateway"))
    restarted = time.time()
    site.start(*site.role("gateway"))
    wait_for(lambda: [one for one in going_on(api) if time_of({"time": one["start"]}) < restarted - 2],
             "its start to be found")


def test_history_keeps_a_frequency_contested_through_one_cells_correction(lab):
    site = lab.wired(chain(40), "--cells", 2, apart=[1])
    cells = {int(row["bus"]): row["cell"] for row in read_rows(next(site.folder.rglob("cells.csv")))}
    for meter in site.meters.values():
        meter.claimed_hz = {bus: 59.0 for bus in cells if cells[bus] == cells[1]}
    site.begin().meters[1].behind = 20
    time.sleep(3)
    moment = next_second()
    wait_for(lambda: any(one.get("version", 0) > 1 for one in site.history(moment, moment + 0.05)),
             "a correction")
    browser = open_console(lab, site)
    browser.run("location.hash = arguments[0]", "#history=" + iso(moment).replace("+00:00", "Z"))
    browser.wait_text("#difference", "o")
    promise("contested" in browser.text("#frequencies").lower(), browser.text("#frequencies"))


def test_an_incident_outlasts_a_time_with_no_estimates(lab):
    site = lab.wired(apart=[1]).begin()
    api, most = Api(site, token=operator_token(site)), site.role("estimator")[:3]

    def ones():
        return [one for one in going_on(api) if one["stations"] == [1] and one["kind"] == "link"]

    site.meters[1].silent = True
    incident = wait_for(ones, "an incident")[0]["id"]
    assert api.change(action="acknowledge", incident=incident, note="a crew is on its way").status == 200
    wait_for(lambda: any("acknowledged" in one for one in ones()), "the acknowledgement")
    for name in most:
        site.pause(name)
    time.sleep(9)
    for name in most:
        site.resume(name)
    resumed = time.time()
    wait_for(lambda: any(time_of({"time": one["last_seen"]}) > resumed for one in ones()), "it to go on")
    promise(soon(lambda: any("acknowledged" in one for one in ones()), 40), "it is new, and unacknowledged")


def test_an_acknowledgement_from_before_an_incident_spread_does_not_cover_it(lab):
    site = lab.wired(chain(8), apart=range(1, 5)).begin()
    api = Api(site, token=operator_token(site))

    def links(count):
        return [one for one in going_on(api) if one["kind"] == "link" and len(one["stations"]) == count]

    site.meters[1].silent = True
    incident = wait_for(lambda: links(1), "an incident")[0]["id"]
    time.sleep(3)
    for station in 2, 3, 4:
        site.meters[station].silent = True
    wait_for(lambda: links(4), "it to spread")
    time.sleep(3)
    api.change(action="acknowledge", incident=incident)
    promise(not soon(lambda: "acknowledged" in links(4)[0], 2), "it covers stations that nobody has seen")

    def is_acknowledged_as_it_is():
        api.change(action="acknowledge", incident=links(4)[0]["id"])
        return soon(lambda: "acknowledged" in links(4)[0], 5)

    wait_for(is_acknowledged_as_it_is, "its present id to acknowledge it")


@pytest.mark.parametrize("spoilt", ["V", "VI"], ids=["sensors", "forgers"])
def test_two_forgers_and_two_bad_sensors_get_one_kind_that_names_both(lab, spoilt):
    site = lab.wired(chain(16)).begin()
    site.meters[1].forge = lambda station, readings: {
        label: value * (1.1 if station in (4, 12) and label[0] in spoilt else 1)
        for label, value in readings.items()}
    wait_for(lambda: [one["kind"] for one in going_on(Api(site))] == ["sensor or forgery"], "the incident")


def test_a_note_outlasts_a_colleagues_acknowledgement_and_enter_sends_one(lab):
    site = lab.wired(apart=[1]).begin()
    token = operator_token(site)
    mine, theirs = (open_console(lab, site, token) for _ in range(2))
    wait_for(lambda: not going_on(Api(site)), "a quiet site")
    site.meters[1].silent = True
    mine.type(".urgency-6 input", "crew is on its way")
    theirs.type(".urgency-6 input", "seen\n")
    mine.wait_text("#incidents .acknowledged", "seen")
    promise("crew is on its way" in mine.text("#incidents"), "the note is gone from the page")


def test_the_console_says_what_is_wrong_with_a_pair_or_a_token(lab):
    browser = open_console(lab, lab.wired().begin())
    for typed, said in ("1.2", "two bus numbers"), ("3 3", "two different"), ("1, 3", "1 less 3"):
        browser.type("#angles input", typed + "\n")
        browser.wait_text("#angles", said)
    browser.click("Sign in")
    browser.type(".sign-in input", "guess\n")
    browser.wait_text(".sign-in", "token is wrong")


def test_a_chart_shows_a_fast_swing_as_its_range(lab):
    site = lab.wired().begin()
    # At one sample a second it would look like no swing at all.
    site.meters[1].turn = lambda seconds: 1 + 0.02 * math.sin(2 * math.pi * seconds)
    browser = open_console(lab, site)
    browser.run("""window.said = "";
        new MutationObserver(() => said += document.body.innerText)
            .observe(document.body, {childList: true, subtree: true})""")
    time.sleep(3)
    browser.type(".search input", "bus 2\n")
    height = """const path = document.querySelector(".chart path"), box = path?.getBBox();
        return path && [...Array(100).keys()]
            .filter((y) => path.isPointInFill(new DOMPoint(box.x + box.width - 8, y))).length"""
    wait_for(lambda: (browser.run(height) or 0) > 30, "a wide band")
    promise("no values" not in browser.run("return said"), "it said so while the archive was being read")

    now = time_of(site.feed.next())
    span = {"from": iso(now - 5), "to": iso(now)}
    with Api(site).open("estimates", **span, every=2, scatter="true") as answer:
        slots = sorted({round(10 * time_of(json.loads(line))) for line in answer})
    assert {slot % 2 for slot in slots} == {0, 1} and len({slot // 2 for slot in slots}) == len(slots)
