"""The console's events, plots and details are true."""

import time
from datetime import datetime

from asking import await_watching, events, running, set_limits, topology
from browser import Browser
from circuit import chain, iso
from harness import ROOT, wait_for
from http_client import Api, operator_token
from lab import promise, soon, time_of
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from .test_alarms import LOW, site_in_alarm
from .test_console import open_console


def test_the_banner_tells_of_an_alarm_that_ended_unacknowledged(lab):
    site, alarm = site_in_alarm(lab)
    site.become(chain(3))
    wait_for(lambda: all("ended" in one for one in events(site) or [{}]), "the alarm to end")
    browser = open_console(lab, site)
    promise(not soon(lambda: browser.text("#condition").lower() == "no alarms", 20), "it says NO ALARMS")


def test_a_click_acknowledges_the_card_that_it_was_aimed_at(lab):
    site, alarm = site_in_alarm(lab)
    browser = open_console(lab, site, operator_token(site))
    browser.wait_text("#events", "Acknowledge")
    button = browser.driver.find_element(By.XPATH, "//article[h3/text()='Low']//button[.='Acknowledge']")
    ActionChains(browser.driver).move_to_element(button).perform()
    set_limits(site, LOW, {"name": "Newer", "kind": "frequency", "high": 59, "delay_s": 0})
    browser.wait_text("#events", "Newer")
    ActionChains(browser.driver).click().perform()
    done = wait_for(lambda: [one["id"] for one in events(site) if "acknowledged" in one], "the click")
    assert done == [alarm]


def test_the_list_of_events_shows_a_span_that_nobody_watched(lab):
    site = running(lab)
    await_watching(site)
    browser, api = open_console(lab, site), Api(site)
    paused = time.time()
    for name in site.role("estimator"):
        site.pause(name)
    time.sleep(3)
    for name in site.role("estimator"):
        site.resume(name)
    wait_for(lambda: any(gap["from"][11:19] in browser.text("#unwatched")
                         for gap in api.get("events")["unwatched"]
                         if time_of({"time": gap["to"]}) > paused + 2), "the gap")


def open_plots(lab, site, since, until):
    browser = lab.enter_context(Browser())
    browser.driver.get(f"{Api(site).address}#plots&signal=1&signal=1/I2&from={iso(since)}&to={iso(until)}")
    return browser


def test_a_plot_of_a_span_that_has_not_passed_says_so_and_is_read_again(lab):
    site = running(lab, chain(3))
    browser = open_console(lab, site)
    now = int(time.time())
    browser.run(f"location.hash = 'plots&signal=1&from={iso(now + 6)}&to={iso(now + 12)}'")
    browser.wait_text("#plots", "no values in this span")
    assert "yet to be saved" in browser.text("#plots")
    wait_for(lambda: browser.text("#plots figcaption") == "Voltage, pu"
             and "yet to be saved" not in browser.text("#plots"), "the values")


def test_a_current_is_plotted_as_one_while_there_are_no_estimates(lab):
    site = running(lab, chain(3))
    since = int(time.time())
    time.sleep(3)
    site.kill(*site.role("estimator")[:3])
    open_plots(lab, site, since, since + 2).wait_text("#plots", "Current, pu")


def test_a_bus_gives_its_branches_flows_from_its_own_side(lab):
    site = running(lab, chain(3))
    browser = open_console(lab, site)
    for bus, way in (2, "MW in"), (3, "MW out"):
        browser.type(".search input", f"bus {bus}\n")
        browser.wait_text("#details table", way)


def test_the_plot_of_a_moment_in_history_has_that_moment(lab):
    site = running(lab, chain(3))
    browser = open_console(lab, site)
    moment = int(time.time())
    time.sleep(4)
    browser.run(f"location.hash = 'history={iso(moment)}'")
    browser.type(".search input", "bus 2\n")
    browser.click("Zoom, compare and download")
    until = wait_for(lambda: browser.run("return new URLSearchParams(location.hash).get('to')"), "the plot")
    assert datetime.fromisoformat(until).timestamp() > moment + 1


def test_an_unreported_split_is_put_in_its_own_substation(lab):
    site = lab.simulated("--buses", 300, "--substations").begin()
    api = Api(site)
    # A bus that is drawn by the time of day may have no station to contradict the switches.
    scenario = (ROOT / "scenarios/wrong-scada.toml").read_text()
    (lab.folder / "split.toml").write_text(scenario.replace('"bus-split"', '"bus-split"\nbus = 104'))
    site.run("disturb", lab.folder / "split.toml", "--for", 300)
    site.feed.next(lambda one: any(named["reason"] == "switches disagree" and named.get("station")
                                   for named in one["measurements"]))
    time.sleep(3)
    splits = wait_for(lambda: [one for one in topology(api)["disagreements"] if one["kind"] == "bus"],
                      "the disagreement")
    for split in splits:
        nodes = topology(api, substation=split["substation"])["nodes"]
        assert split["name"] in [f"bus {node['number']}" for node in nodes]


def test_a_silent_stations_plot_has_its_gap_marked_beside_another_signal(lab):
    site = running(lab, chain(3), apart=[1])
    site.meters[1].silent = True
    since = int(time.time()) + 2
    time.sleep(6)
    browser = open_plots(lab, site, since, since + 2)
    browser.wait_text("#plots", "Current, pu: no values in this span")
    marks = '[data-signal="1/I2"] .troubles'
    assert browser.run("return document.querySelector(arguments[0]).getAttribute('d')", marks)


def test_an_unknown_bus_hides_no_other_and_the_plots_outlast_a_visit_to_another_view(lab):
    site = running(lab, chain(3))
    browser = open_console(lab, site)
    browser.run("location.hash = 'plots&signal=99&signal=2'")
    browser.wait_text("#plots figcaption", "Voltage, pu")
    browser.wait_text("#plots .strip", "99")
    browser.click("health")
    wait_for(lambda: not browser.text("#plots"), "the other view")
    browser.click("plots")
    browser.wait_text("#signals", "Bus 2")


def test_an_events_acknowledgement_takes_a_note(lab):
    site, alarm = site_in_alarm(lab)
    browser = open_console(lab, site, operator_token(site))
    browser.type("[data-event=limit] input", "Crew sent\n")
    browser.wait_text("[data-event=limit] .acknowledged", "Crew sent")


def test_a_step_in_history_keeps_the_keyboards_focus(lab):
    browser = open_console(lab, running(lab))
    browser.click("history")
    step = wait_for(lambda: browser.driver.find_elements(By.XPATH, "//button[.='+1 s']"), "the button")[0]
    moment = "return document.querySelector('.moment input').value"
    before = browser.run(moment)
    step.send_keys("\n")
    wait_for(lambda: browser.run(moment) != before, "the step")
    assert browser.run("return document.activeElement.textContent") == "+1 s"
