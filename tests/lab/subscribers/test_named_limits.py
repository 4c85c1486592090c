"""A limit stays with its equipment through changes of the model."""

from asking import await_watching, events, running, set_limits
from circuit import chain
from harness import meridian, wait_for
from subscribers.test_alarms import sagged


def renaming(old, new):
    def edit(folder):
        case = (folder / "grid.m").read_text()
        assert old in case
        (folder / "grid.m").write_text(case.replace(old, new))
    return edit


def test_a_limit_follows_a_renamed_bus_and_no_model_orphans_it(lab):
    site = running(lab, chain(3))
    site.stage("named", renaming("\t3\t''\t", "\t3\t'MILL'\t"))
    site.change_model("model activate", "named")
    set_limits(site, {"name": "Low", "kind": "voltage", "bus": "MILL", "low": 0.96})
    site.stage("renamed", renaming("'MILL'", "'MILL 230'"))
    site.change_model("model activate", "renamed")

    site.run("model export", moved := site.logs / "moved")
    renaming("\t2\t''\t", "\t2\t'MILL'\t")(moved)
    refusal = meridian("model", "stage", site.folder, moved, "moved", check=False)
    assert refusal.returncode and 'the alarm limit "Low"' in refusal.stderr

    site.kill(*site.role("gateway"))
    site.start(*site.role("gateway"))
    await_watching(site)
    site.become(sagged(chain(3)))
    assert wait_for(lambda: events(site, limit="Low", severity="alarm"), "the alarm")[0]["bus"] == 3
