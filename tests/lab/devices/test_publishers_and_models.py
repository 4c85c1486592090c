"""What the readers of an STTP publisher take from the site's models."""

import time

from circuit import iso
from devices.test_devices import promise_archived
from devices.test_publishers import archived_second, publisher, reading
from devices.test_readers import edit_station, remarks
from harness import meridian
from http_client import Api
from lab import edit_rows, next_second, promise
from meter import split_frames


def test_a_model_at_a_near_time_loses_no_frame_of_a_new_publisher(lab):
    site, successor = reading(lab, publisher(lab)), publisher(lab)
    archived_second(site, 1)
    successor.metadata_s = 9
    edits = {"1": {"address": successor.address(1)}}
    site.stage("moved",
               lambda model: edit_rows(model / "stations.csv", lambda row: edits.get(row["station"], {})))
    start = next_second()
    site.run("model activate", "moved", "--at", iso(start + 3))
    time.sleep(max(0, start + 10 - time.time()))
    promise(not (lost := site.lacking(1, start, archived_second(site, 1)[1])), f"{lost} frames are lost")


def test_a_rollback_that_stages_its_own_model_loses_no_frame_of_a_slow_publisher(lab):
    first, second = publisher(lab), publisher(lab)
    site = reading(lab, first)
    archived_second(site, 1)
    edits = {str(one): {"address": second.address(one)} for one in (1, 2)}
    site.stage("moved",
               lambda model: edit_rows(model / "stations.csv", lambda row: edits.get(row["station"], {})))
    site.run("model activate", "moved")
    site.run("station remove", 2)
    time.sleep(18)  # Until the readers have left the first publisher.
    first.metadata_s, start = 9, archived_second(site, 1)[1]
    site.run("model rollback", "moved")
    time.sleep(7)
    promise_archived(site, 1, start, archived_second(site, 1)[1], patience_s=20)


def test_an_sttp_stations_configuration_has_its_grids_nominal_frequency(lab):
    source = publisher(lab)
    source.signals[1, "FQ"] = "FREQ", 50
    site = lab.wired(addresses={1: source.address(1)})
    meridian("import", lab.folder / "model/grid.m", "--hz", 50, "--out", site.folder / "grid.m")
    site.start(*site.nodes)
    site.wait_ready()
    span = dict(zip(["from", "to"], map(iso, archived_second(site, 1))))
    with Api(site).open("readings", **span, stations=1, format="c37118") as answer:
        assert answer.status == 200, answer.read()
        configuration = next(frame for frame in split_frames(answer.read()) if frame[1] >> 4 in (3, 5))
    promise(configuration[-7] == 1, "it says 60 Hz")


def test_a_model_that_corrects_the_nominal_frequency_costs_no_frame(lab):
    def correct(model):
        meridian("import", lab.folder / "model/grid.m", "--hz", 50, "--out", model / "grid.m")

    source = publisher(lab)
    source.signals[1, "FQ"] = "FREQ", 50
    site = reading(lab, source)
    archived_second(site, 1)
    start = archived_second(site, 1)[1]
    site.stage("corrected", correct)
    site.run("model activate", "corrected")
    time.sleep(4)
    span = archived_second(site, 1)
    with Api(site).open("readings", **dict(zip(["from", "to"], map(iso, span))), stations=1,
                        format="c37118") as answer:
        assert next(frame for frame in split_frames(answer.read()) if frame[1] >> 4 in (3, 5))[-7] == 1
    promise_archived(site, 1, start, span[1])
    assert set(remarks(site, 1, (start, span[1]))) == {""}


def test_a_model_that_cannot_wait_loses_no_frame_of_a_new_publisher(lab):
    site, successor = lab.wired(addresses={1: publisher(lab).address(1)}), publisher(lab)
    site.start(*site.nodes)
    site.wait_ready()
    successor.metadata_s = 12
    site.stage("moved", edit_station(1, lambda row: {"address": successor.address(1)}))
    archived_second(site, 1)
    start = next_second()
    site.run("model activate", "initial", "--at", iso(start + 11))
    refused = site.run("model activate", "moved", check=False)
    assert refused.returncode == 1 and "nothing was changed" in refused.stderr and "--force" in refused.stderr
    time.sleep(max(0, start + 11 - time.time()))
    archived_second(site, 1)
    promise_archived(site, 1, start, start + 11, patience_s=2)
    successor.metadata_s = 60
    site.run("model activate", "moved", "--force")
