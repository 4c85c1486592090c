"""Open bugs in the order, timeliness and completeness of what subscribers get."""

import struct
import time
from collections import Counter

from circuit import chain
from lab import USUAL_TIMES, estimates, firsts, following, promise, time_of
from link import Link

WELCOME, SUBSCRIBE, BUS_LIST, REFUSAL = 0x80, 0x81, 0x84, 0x87


def reasons(records):
    return dict(Counter(one["reason"] for one in records if one["type"] == "skipped"))


def test_estimates_go_on_while_all_disks_stall(lab):
    site = lab.wired().begin()
    start = time.time()
    lab.hang_disks(*map(site.running.get, site.role("estimator", "store")))
    time.sleep(9)
    skips = reasons([one for one in firsts(site.feed.records()) if time_of(one) > start])
    promise(sum(skips.values()) < 10, f"skips: {skips}")


def test_protocol_1_has_corrections_over_several_cells(lab):
    site = lab.wired(chain(40), "--cells", 2).begin()
    with Link(site, "gateway-1", "viewer") as link:
        link.receive(WELCOME)
        link.send(SUBSCRIBE, struct.pack("<?III??q", True, 0, 0, 1, False, True, 0))
        answer = link.receive(REFUSAL, BUS_LIST)
    promise(answer.startswith(struct.pack("<I", 40)) and len(answer) == 4 + 4 * 40, answer[4:].decode())


def test_a_majority_that_is_cut_off_with_few_concentrators_publishes_no_thin_estimates(lab):
    site = lab.wired(chain(9), pushing=range(4, 10), **USUAL_TIMES).begin()
    site.cut(site.role("estimator")[:3], [*site.role("estimator")[3:], "concentrator-1", "concentrator-2"])
    time.sleep(2)
    records = estimates(firsts(following(site.feed, 3)))
    thin = sum(one["counts"]["unobservable"] > 3 for one in records)
    promise(thin < 5, f"{thin} of {len(records)} estimates lack most stations, which the other two hear")
