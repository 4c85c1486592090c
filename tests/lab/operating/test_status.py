"""`status`, `doctor` and `init` say how the site is, and what it would outlive."""

import time

from circuit import chain
from harness import read_rows, wait_for, write_rows
from lab import firsts, promise, time_of


def test_status_is_not_ready_while_nobody_gets_a_cell(lab):
    site = lab.wired(chain(40), "--cells", 2, "--gateways", 3)
    site.make_relay("gateway-3")
    site.begin().feed.process.kill()
    site.restart("gateway-3")
    site.cut(["gateway-1", "gateway-2"], site.role("estimator", cell=2))
    wait_for(lambda: not site.node("gateway-1")["ready"] and not site.node("gateway-2")["ready"], "the cut")
    promise(not site.status()["ready"], "status says ready, because an idle relay does")
    promise("no estimates flow" in site.run("doctor", check=False).stdout, "doctor says that they flow")


def test_a_healthy_site_at_one_frame_a_second_is_always_ready(lab):
    site = lab.wired(rate=1).begin()
    site.meters[1].silent = True  # So that each estimate takes its whole wait.

    def answers_in_a_span_with_no_skip():
        start, answers = time.time(), []
        while time.time() < start + 8:
            answers.append(site.status()["ready"])
        end = time.time()
        wait_for(lambda: time_of(firsts(site.feed.records())[-1]) > end, "the span's last record")
        records = [one for one in firsts(site.feed.records()) if time_of(one) > start]
        return all(one["type"] == "estimate" for one in records) and answers

    answers = wait_for(answers_in_a_span_with_no_skip, "8 s with no skip")
    promise(all(answers),
            f"with no skip, status said not ready {answers.count(False)} times of {len(answers)}")


def site_in_three_zones(lab, *options):
    zones = "east", "east", "west", "west", "north"
    write_rows(lab.folder / "machines.csv", [{"name": f"m{n}", "host": f"192.0.2.{n}", "zone": zone}
                                             for n, zone in enumerate(zones, 1)])
    return lab.simulated("--buses", 300, "--machines", lab.folder / "machines.csv", *options)


def test_init_gives_no_station_all_its_concentrators_in_one_zone(lab):
    site = site_in_three_zones(lab, "--paths", 1, "--concentrators", 7)
    exposed = [row["station"] for row in read_rows(site.folder / "stations.csv")
               if len({site.nodes[name]["zone"] for name in row["concentrators"].split()}) == 1]
    promise(not exposed, f"stations {exposed} are lost with one zone")


def test_inits_default_layout_keeps_a_gateway_when_two_machines_are_lost(lab):
    site = site_in_three_zones(lab)
    machines = {site.nodes[name]["machine"] for name in site.role("gateway")}
    promise(len(machines) > 2, f"all gateways are on {sorted(machines)}")
