"""Open bugs of the console and its incidents."""

from contextlib import suppress

from harness import wait_for
from http_client import Api
from lab import promise, soon
from selenium.common.exceptions import TimeoutException
from test_fixed_console import going_on, open_console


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


def test_a_seventh_tab_loads(lab):
    site = lab.wired().begin()
    browser = open_console(lab, site)
    browser.driver.set_page_load_timeout(5)
    for number in range(2, 8):
        browser.driver.switch_to.new_window("tab")
        with suppress(TimeoutException):
            browser.driver.get(Api(site).address)
        promise(soon(lambda: "gateway-" in browser.text("#gateway"), 5), f"tab {number} has no gateway")
