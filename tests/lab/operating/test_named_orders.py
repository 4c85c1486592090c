"""An operator's order takes effect when it should, and no model silently drops it."""

import time

from circuit import iso
from http_client import Api, operator_api


def test_a_model_that_lacks_an_ordered_switch_is_refused(lab):
    site = lab.simulated("--substations").begin()
    name = next(one["id"] for one in Api(site).get("topology", all="true")["points"]
                if one["kind"] == "switch" and "DS" in one["id"])

    def rename(model):
        text = (model / "grid.m").read_text()
        assert f"'{name}'" in text
        (model / "grid.m").write_text(text.replace(f"'{name}'", "'renamed'"))

    def is_refused(*words):
        done = site.run(*words, check=False)
        return done.returncode == 1 and f"lacks {name}" in done.stderr

    site.stage("renamed", rename)
    site.run("switch", name, "open")
    due = int(time.time()) + 3600
    assert is_refused("model activate", "renamed", "--at", iso(due))
    site.run("switch", name, "release", "--at", iso(due - 60))
    site.run("model activate", "renamed", "--at", iso(due))
    site.run("switch", name, "closed")
    assert is_refused("switch", name, "open", "--at", iso(due - 30))


def test_an_order_over_http_is_not_put_off_by_its_gateways_clock(lab):
    site = lab.wired()
    set_ahead = site.give_clocks("gateway-1")
    api = operator_api(site.begin())
    set_ahead(120)
    time.sleep(2)
    assert api.change(action="switch", bus=1, to_bus=2, closed=False).status == 200
    site.feed.next(lambda record: "switching" in record, "the order to take effect")
