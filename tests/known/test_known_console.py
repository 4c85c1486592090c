"""Open bugs of the console and its incidents."""


from harness import wait_for
from http_client import Api
from lab import promise, soon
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
