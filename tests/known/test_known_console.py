"""Open bugs of the console and its incidents."""


from circuit import iso
from harness import wait_for
from http_client import Api
from lab import let_pass, promise, soon
from test_fixed_console import going_on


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


def test_nothing_is_due_from_before_the_site_existed(lab):
    site = lab.wired().begin()
    _, end = let_pass(1)
    due = Api(site).get("completeness", **{"from": iso(end - 3600), "to": iso(end)})["stations"][0]["due"]
    promise(due < 600 * site.rate, f"{due} frames are due from a site that has just been made")
