"""The manual's promises about access and limits that no other test checks."""

import json
import time

from asking import limits_file, line, running, scada_api
from circuit import iso
from harness import meridian, wait_for
from http_client import Api


def test_only_an_administrator_releases_a_hold_or_sets_the_retention_time(lab):
    site = running(lab)
    site.run("hold", "storm", "--from", iso(time.time() - 2), "--to", iso(time.time()))
    for role in "viewer", "operator", "administrator":
        site.run("user add", f"our-{role}", "--role", role)
        bundle = site.folder / "bundles/users" / f"our-{role}"
        for command, *words in ("hold", "storm", "--release"), ("retention", 86_400):
            before = site.run("audit").stdout
            done = meridian(command, bundle, *words, check=False)
            assert (done.returncode == 0) == (role == "administrator"), done.stderr
            assert (site.run("audit").stdout != before) == (role == "administrator")


def test_reports_of_unknown_points_are_counted_and_the_others_saved(lab):
    api = scada_api(running(lab))
    body = json.dumps({"points": [line(1, 2, True), *(line(1, bus, False) for bus in range(100, 125))]})

    def post():
        answer = api.open("topology", body.encode(), {"Content-Type": "application/json"})
        return answer.status == 200 and json.load(answer)

    answer = wait_for(post, "the reports to be saved")
    assert (answer["saved"], answer["unknown_count"], len(answer["unknown"])) == (1, 25, 20)


def test_reads_past_their_stated_limits_are_refused(lab):
    site = running(lab)
    api, end = Api(site), int(time.time())

    def ask(timestamps, **more):
        return api.open("estimates", **{"from": iso(end - timestamps // site.rate), "to": iso(end)}, **more)

    wait_for(lambda: ask(3_600).status == 200, "3,600 timestamps")
    assert ask(3_610).status == 400
    refusal = ask(250_000_000 // 3 + 100, format="tables")
    assert refusal.status == 400 and b"250" in refusal.read()


def test_a_site_takes_ten_thousand_limits_and_no_more(lab):
    site = running(lab)
    rows = [{"name": f"Low {number}", "kind": "voltage", "bus": 2, "low": 0.5} for number in range(10_001)]
    site.run("alarms", limits_file(site.logs, *rows[:-1]))
    assert site.run("alarms", limits_file(site.logs, *rows), check=False).returncode == 1
    assert site.run("alarms").stdout.count("Low ") == 10_000
