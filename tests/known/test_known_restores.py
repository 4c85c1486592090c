"""Open bugs of a site that has been restored from its backup."""

import json

from asking import line, open_points, report, running, scada_api, topology
from harness import wait_for
from lab import promise, soon
from restoring import back_up, lose_and_restore
from substations import mesh


def test_a_restored_site_does_not_take_old_switch_positions_for_fresh(lab):
    site = running(lab, mesh())
    api = scada_api(site)
    report(api, line(4, 5, False))
    wait_for(lambda: open_points(api), "the report to take effect")
    back_up(site)
    report(api, line(4, 5, True))
    lose_and_restore(site)

    def passes_for_fresh():
        report(api)
        with api.open("live") as stream:
            record = json.loads(stream.readline())
        return (record["type"] == "estimate" and "model unconfirmed" not in str(record)
                and not topology(api)["feed"]["stale"]
                and [one for one in open_points(api) if one["quality"] == "good"])

    promise(not (old := soon(passes_for_fresh, 20)), old)
