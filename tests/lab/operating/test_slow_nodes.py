"""A node that is only slow or stopped costs nobody a handshake."""

import time
from pathlib import Path

import pytest
from harness import wait_for
from lab import estimates, let_pass, time_of


def connections_to(site, names):
    ports = {f"{int(site.nodes[name]['link_port']):04X}" for name in names}
    rows = [line.split() for line in Path("/proc/thread-self/net/tcp").read_text().splitlines()[1:]]
    return {(row[1], row[2]) for row in rows if row[1][-4:] in ports and row[3] == "01"}


@pytest.mark.parametrize("role", ["store", "estimator"])
def test_paused_nodes_go_on_over_the_connections_that_they_had(lab, role):
    site = lab.wired().begin()
    names = site.role(role)[2:]
    before = connections_to(site, names)
    time.sleep(1)
    before &= connections_to(site, names)  # Queries come and go.
    assert len(before) > 20
    for name in names:
        site.pause(name)
    time.sleep(3)
    for name in names:
        site.resume(name)
    span = let_pass(1)
    wait_for(lambda: time_of(estimates(site.feed.records())[-1]) > span[1], "estimates")
    wait_for(lambda: not site.lacking(1, *span), "frames to be saved")
    assert before <= connections_to(site, names)
