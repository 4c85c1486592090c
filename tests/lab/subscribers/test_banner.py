"""The console says NO ALARMS only while it knows that."""

import math
import signal
import time

import pytest
from asking import running
from circuit import iso
from harness import wait_for

from .test_console import open_console


def looks(browser):
    """Both badges, as of one moment."""
    return browser.text(".banner").lower()


@pytest.mark.parametrize("silent", ["stations", "estimator"])
def test_the_banner_is_not_green_over_a_grid_that_is_not_seen(lab, silent):
    site = lab.simulated().begin()
    browser = open_console(lab, site)
    browser.wait_text("#condition.good", "no alarms")
    frozen = [site.running[name] for name in site.role(silent)] or [site.simulator]
    for process in frozen:
        process.send_signal(signal.SIGSTOP)
    word = "all dark" if silent == "stations" else "stale"
    assert "alarms unknown" in wait_for(lambda: word in (text := looks(browser)) and text, word)
    for process in frozen:
        process.send_signal(signal.SIGCONT)
    wait_for(lambda: "alarms unknown" not in looks(browser), "the doubt to pass")


def test_an_open_event_does_not_hide_that_other_alarms_are_unknown(lab):
    site = lab.simulated("--buses", 300).begin()
    browser = open_console(lab, site)
    browser.wait_text("#condition.good", "no alarms")
    site.run("disturb", "island", "--for", 300)
    browser.wait_text("#condition.alarm", "island")
    for name in site.role("store"):
        site.pause(name)
    browser.wait_text("#condition.alarm", "island, other alarms unknown")


def test_the_banner_is_not_green_two_seconds_after_the_stores_freeze(lab):
    site = running(lab, rate=30, wait_ms=80, deadline_ms=250)
    browser = open_console(lab, site)
    browser.wait_text("#condition.good", "no alarms")
    time.sleep((0.4 - time.time()) % 2)
    for name in site.role("store"):
        site.pause(name)
    # By the banner's own clock, so that a slow browser changes nothing.
    later = [iso(math.ceil(time.time() + 2) + second)[11:19] for second in range(100)]
    shown = wait_for(lambda: (text := looks(browser)).split()[-1] in later and text, "two seconds to pass")
    assert "alarms unknown" in shown


def test_the_banner_names_a_likely_attack(lab):
    site = lab.simulated().begin()
    browser = open_console(lab, site)
    site.run("disturb", "bad-signatures", "--for", 300)
    browser.wait_text("#condition:not(.good)", "likely attack")
