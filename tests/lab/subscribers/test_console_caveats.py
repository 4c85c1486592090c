"""The console says no more and no less than the gateway's answers do."""

import time

from asking import await_watching, events, running
from circuit import chain, iso
from harness import wait_for
from http_client import Api, operator_token

from .test_console import open_console

AMEND_ANSWERS = """
const [path, fields] = arguments;
window.plainFetch ??= window.fetch;
window.fetch = async (address, options) => {
  const response = await window.plainFetch(address, options);
  if (!response.ok || !new URL(address, location.href).pathname.endsWith(path)) return response;
  return new Response(JSON.stringify({ ...(await response.json()), ...fields }));
};"""
SWING = {"id": "swing", "kind": "oscillation", "time": "2025-01-05T12:00:00Z", "severity": "alarm",
         "status": "confirmed", "input": "good", "text": "It swings.", "buses": [1]}


def amend_answers(browser, path, **fields):
    """For what a site brings about only by chance."""
    browser.run(AMEND_ANSWERS, path, fields)


def test_the_banner_names_an_attack_that_has_ended_until_it_is_acknowledged(lab):
    site = lab.simulated().begin()
    browser, api = open_console(lab, site, operator_token(site)), Api(site)
    site.run("disturb", "bad-signatures", "--for", 3, "--seed", 1)

    def attacks():
        return [one for one in api.get("incidents") if one["kind"] == "likely attack"]

    wait_for(lambda: (seen := attacks()) and not any(one["open"] for one in seen), "the attack to end")
    browser.wait_text("#condition:not(.good)", "likely attack ended")
    browser.click("Acknowledge", "#incidents")
    wait_for(lambda: "attack" not in browser.text("#condition").lower(), "the banner to clear")


def test_history_gives_a_moments_own_reason_whatever_is_in_doubt_beside_it(lab):
    site = running(lab)
    browser = open_console(lab, site)
    before_start = iso(int(time.time()) - 30)
    browser.run("""const plain = window.fetch;
        window.fetch = (address, options) => /every=/.test(address) && !/allow_incomplete/.test(address)
          ? Promise.resolve(new Response('{"error": "some may be lost"}', { status: 503 }))
          : plain(address, options);""")
    browser.run(f"location.hash = 'history={before_start}'")
    browser.wait_text(".message", "The site published none")
    assert "lost" not in browser.text(".message")


def test_a_plot_names_every_doubt_of_its_span(lab):
    site = running(lab, chain(3))
    browser, now = open_console(lab, site), int(time.time())
    amend_answers(browser, "/trend", doubts=["one span is unknown", "so is another"])
    browser.run(f"location.hash = 'plots&signal=1&from={iso(now - 9)}&to={iso(now - 2)}'")
    browser.wait_text("#plots", "one span is unknown; so is another")


def test_an_island_that_has_rejoined_is_not_shown_as_one(lab):
    site = lab.simulated("--buses", 300).begin()
    await_watching(site)
    browser = open_console(lab, site)
    site.run("disturb", "island", "--for", 4, "--seed", 1)
    browser.wait_text("#condition.alarm", "island")
    browser.wait_text("[data-event=island]", "rejoined at")
    wait_for(lambda: not browser.text("[data-event=island].open-alarm"), "every island to rejoin")
    assert browser.text("#condition").lower().split(",")[0] != "island"
    assert not any("ended" in one for one in events(site, kind="island"))


def test_an_events_caveats_and_the_blind_spots_are_shown(lab):
    site = running(lab)
    await_watching(site)
    browser = open_console(lab, site)

    def show(**fields):
        amend_answers(browser, "/events", events=[SWING | fields])

    show(ended="2025-01-05T12:01:47Z", ended_earliest="2025-01-05T12:00:30Z")
    browser.wait_text("#events", "to between 2025-01-05 12:00:30 and 2025-01-05 12:01:47")
    assert "uncertain" in browser.text("#events")
    show(kind="disturbance", severity="warning", provisional=True)
    browser.wait_text("[data-event=disturbance].open-warning", "Provisional")
    show(ended="2025-01-05T12:00:09Z", provisional=True, withdrawn=True)
    browser.wait_text("#events", "Withdrawn")
    assert "confirms" not in browser.text("#events") and "ended" not in browser.text("#condition").lower()
    spot = {"from": SWING["time"], "buses": [1], "text": "No islands."}
    amend_answers(browser, "/events", blind_spots=[spot])
    browser.wait_text("#condition", "no alarms, with blind spots")
    assert "No islands." in browser.text("#events")


def test_a_typed_note_outlasts_a_visit_to_another_view(lab):
    site = running(lab)
    await_watching(site)
    browser = open_console(lab, site, operator_token(site))
    browser.wait_text("#gateway", "(operator)")
    amend_answers(browser, "/events", events=[SWING])
    wait_for(lambda: browser.run('return document.querySelector("#events input") !== null'), "the card")
    browser.type("#events input", "Called the plant")
    browser.click("health")
    wait_for(lambda: not browser.text("#events"), "the other view")
    browser.click("live")
    note = wait_for(lambda: browser.run('return document.querySelector("#events input")?.value'), "the note")
    assert note == "Called the plant"


def test_a_long_banner_fits_a_narrow_screen(lab):
    site = running(lab)
    browser = open_console(lab, site)
    amend_answers(browser, "/events", events=[SWING], complete=False, doubts=["some are lost"])
    browser.wait_text("#condition", "oscillation, other alarms unknown")
    for width in 1024, 390:
        screen = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False}
        browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
        edges = browser.run("return [...document.querySelectorAll('.banner > *')]"
                            ".map((one) => one.getBoundingClientRect().right)")
        assert max(edges) <= width
