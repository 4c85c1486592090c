"""Open bugs of the console and its incidents."""

import re
import time
from contextlib import suppress
from dataclasses import replace

from browser import Browser
from circuit import chain, iso
from harness import wait_for
from http_client import Api, operator_api, operator_token
from lab import promise, soon, time_of
from selenium.common.exceptions import TimeoutException


def going_on(api):
    return [one for one in api.get("incidents") if one["open"]]


def open_console(lab, site, token=""):
    browser = lab.enter_context(Browser())
    browser.open(Api(site).address + (f"#token={token}" if token else ""))
    browser.wait_text("#freshness", "LIVE")
    return browser


def test_acknowledging_one_incident_acknowledges_no_other(lab):
    site = lab.wired(chain(8), apart=[2, 7]).begin()
    api = operator_api(site)
    site.meters[2].silent = site.meters[7].silent = True
    [older] = wait_for(lambda: going_on(api), "an incident")
    time.sleep(2)
    site.meters[2].silent = False
    time.sleep(11)
    site.meters[2].silent = True
    [newer] = wait_for(lambda: [one for one in going_on(api) if one["start"] != older["start"]], "a second",
                       10)
    assert api.change(action="acknowledge", incident=newer["id"]).status == 200
    acknowledged = wait_for(lambda: [one for one in going_on(api) if "acknowledged" in one], "the note")
    promise(len(acknowledged) == 1, "both incidents say that they are acknowledged")


def test_no_incident_stands_for_a_line_that_the_model_has_open(lab):
    grid = chain(4, breakers=((2, 3),))
    site = lab.wired(grid).begin()
    api = Api(site)
    site.become(replace(grid, opened={(2, 3)}))
    wait_for(lambda: going_on(api), "the trip to show")
    site.change_model("switch", 2, 3, "open")
    promise(soon(lambda: not going_on(api), 9), f"the model has the line open, and still: {going_on(api)}")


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


def test_a_lost_cells_channels_are_not_called_used(lab):
    site = lab.wired(chain(40), "--cells", 2).begin()
    browser = open_console(lab, site)
    site.kill(*site.role("estimator", cell=2))
    record = site.feed.next(lambda one: not one.get("correction") and len(one["buses"]) < 40)
    time.sleep(1)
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
    time.sleep(2)
    promise(soon(lambda: browser.text("#freshness"), 3), "the browser shows its error page")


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
    promise(soon(lambda: skips() > before + 30, 9),
            f"a cell is skipped for 9 s, and it counts {skips() - before}")


def test_a_token_that_is_pasted_into_an_open_tab_signs_in(lab):
    site = lab.wired().begin()
    browser = open_console(lab, site)
    browser.run("location.hash = arguments[0]", f"token={operator_token(site)}")
    promise(soon(lambda: "(operator)" in browser.text("#gateway"), 3), "it stays a viewer, with no message")


def test_a_seventh_tab_loads(lab):
    site = lab.wired().begin()
    browser = open_console(lab, site)
    browser.driver.set_page_load_timeout(5)
    for number in range(2, 8):
        browser.driver.switch_to.new_window("tab")
        with suppress(TimeoutException):
            browser.driver.get(Api(site).address)
        promise(soon(lambda: "gateway-" in browser.text("#gateway"), 5), f"tab {number} has no gateway")


def open_history(site, browser, moment):
    wait_for(lambda: Api(site).open("estimates", time=moment).read(), "the estimate to be saved")
    browser.click("history")
    browser.type(".moment input", f"{moment}\n")
    browser.wait_text(".version", "version 1")


def test_history_shows_no_state_under_another_time(lab):
    site = lab.wired().begin()
    browser = open_console(lab, site)
    typed = iso(time_of(site.feed.next()) + 0.04)
    open_history(site, browser, typed)
    shown = Api(site).get("estimates", time=typed)["time"]
    page = browser.text(".archive") + browser.run("return document.querySelector('.moment input').value")
    promise(shown[11:22] in page, f"it shows the state of {shown} under {typed}")


def test_history_shows_a_correction_that_comes_later(lab):
    site = lab.wired(apart=[1]).begin()
    browser = open_console(lab, site)
    site.meters[1].behind = 6 * site.rate
    time.sleep(1)
    site.meters[1].silent = True
    moment = site.feed.next()["time"]
    open_history(site, browser, moment)
    site.meters[1].silent = False
    wait_for(lambda: len(Api(site).open("estimates", time=moment).readlines()) > 1, "its correction", 15)
    promise(soon(lambda: "only one version" not in browser.text(".archive, aside, #difference"), 5),
            "it goes on saying that the moment has only one version")
