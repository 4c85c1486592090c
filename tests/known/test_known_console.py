"""Open bugs of the console."""

from asking import events
from circuit import chain
from harness import wait_for
from lab import promise, soon
from subscribers.test_console import open_console
from test_known_alarms import site_in_alarm


def test_the_banner_tells_of_an_alarm_that_ended_unacknowledged(lab):
    site, alarm = site_in_alarm(lab)
    site.become(chain(3))
    wait_for(lambda: all("ended" in one for one in events(site) or [{}]), "the alarm to end")
    browser = open_console(lab, site)
    promise(not soon(lambda: browser.text("#condition").lower() == "no alarms", 20), "it says NO ALARMS")
