"""Changes of the model and of the retention time that undo more, or less, than they say."""

import time

import pytest
from circuit import chain, iso
from harness import read_rows, wait_for, write_rows
from lab import promise
from test_fixed_changes import last_model, stage_sigma


@pytest.mark.parametrize("at_first", [0, 3600])
def test_a_restored_file_does_not_bring_back_a_shorter_retention(lab, at_first):
    site = lab.wired(retention_s=at_first).begin()
    stores = site.role("store")

    def restart_with(seconds):
        site.set("retention_s", seconds)
        site.restart(*stores)
        wait_for(lambda: site.says("caught_up", *stores), "the stores")

    site.run("retention", 60)
    restart_with(86400)
    assert site.report(stores[0])["retention_s"] == 86400
    restart_with(at_first)
    kept_s = site.report(stores[0])["retention_s"]
    promise(kept_s in (0, 86400), f"with retention_s = {at_first}, the stores keep {kept_s} s")


def test_an_outage_whose_model_is_corrected_still_ends(lab):
    site = lab.wired().begin()
    begins, ends = iso(time.time() + 3600), iso(time.time() + 7200)
    stage_sigma(site, "outage", 0.003)
    stage_sigma(site, "corrected", 0.004)
    site.run("model activate", "outage", "--at", begins)
    site.run("model rollback", "--at", ends)
    assert last_model(site) != "outage"
    site.run("model activate", "corrected", "--at", begins)
    promise(last_model(site) != "corrected", "the outage's model stays for good")


def test_a_new_station_does_not_get_the_rows_of_the_one_that_had_its_number(lab):
    site = lab.wired(chain(4)).begin()

    def leave_out(model):
        for table in model / "stations.csv", model / "channels.csv":
            write_rows(table, [row for row in read_rows(table) if row["station"] != "4"])

    site.stage("without", leave_out)
    site.change_model("model activate", "without")
    ends = iso(time.time() + 3600)
    site.run("model rollback", "--at", ends)
    write_rows(site.logs / "s.csv", [{"station": 4}])
    write_rows(site.logs / "c.csv", [{"station": 4, "channel": "V", "kind": "V", "bus": 2}])
    done = site.run("station add", "--stations", site.logs / "s.csv", "--channels", site.logs / "c.csv",
                    check=False)
    last = [line.split()[1] for line in site.run("model list").stdout.splitlines() if ends[:16] in line]
    site.run("model export", site.logs / "last", "--model", last[-1])
    bus = next(row["bus"] for row in read_rows(site.logs / "last" / "channels.csv") if row["station"] == "4")
    promise("nothing was changed" in done.stderr or bus == "2", f"bus 2 will be read as bus {bus}")


def test_the_rollback_of_an_edit_of_a_waiting_model_undoes_nothing_else(lab):
    site = lab.wired().begin()

    def with_a_station(model):
        for table in model / "stations.csv", model / "channels.csv":
            rows = read_rows(table)
            new = {key: "" if key == "address" else value for key, value in rows[0].items()}
            write_rows(table, [*rows, new | {"station": 99}])

    stage_sigma(site, "fix", 0.004)
    fix = site.change_model("model activate", "fix")["model"]
    site.stage("next", with_a_station)
    site.run("model activate", "next", "--at", iso(time.time() + 3600))
    site.run("station remove", 99)
    time.sleep(6)
    site.run("model rollback")
    time.sleep(6)
    promise(site.feed.next()["model"] == fix, "the activation before it is undone too")
