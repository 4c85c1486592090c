"""Trust ends when it is withdrawn or expires, on open connections too."""

import os
import shutil
import socket
import ssl
import time
from contextlib import suppress

import pytest
from asking import running
from circuit import iso
from devices.test_publishers import archived_second, publisher
from harness import free_port, meridian, wait_for, write_rows
from lab import fake_time, let_pass, promise, rows_of, shell, soon
from sttp_client import Subscriber
from test_sttp import make_certificate, tls_as

YEAR_S = 365 * 86400


def test_a_partner_whose_certificate_was_deleted_is_refused(lab):
    site, port = running(lab), free_port()
    ours, theirs = make_certificate(site.folder), make_certificate(lab.folder)
    shutil.copy(theirs / "own.crt", ours / "north.crt")
    write_rows(site.folder / "partners.csv",
               [{"partner": "north", "host": "127.0.0.1", "port": port, "stations": 1}])
    site.spawn("forward", "--partner", "north")

    def is_let_in():
        with suppress(OSError):
            return bool(Subscriber(port, tls_as(theirs)))

    wait_for(is_let_in, "the partner to be served")
    (ours / "north.crt").unlink()
    time.sleep(6)
    promise(not soon(is_let_in, 15), "it still gets in")


def reading_a_partner(lab):
    """Returns the site, the folder of its certificates, and what sets its concentrators' clocks ahead."""
    source, theirs = publisher(lab), make_certificate(lab.folder)
    source.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    source.tls.load_cert_chain(theirs / "own.pem")
    site = lab.wired(addresses={1: source.address(1) + "&partner=north"})
    ours = make_certificate(site.folder)
    shutil.copy(theirs / "own.crt", ours / "north.crt")
    set_ahead = site.give_clocks(*site.role("concentrator"))
    site.start(*site.nodes)
    archived_second(site, 1)
    return site, ours, set_ahead


def promise_unread(site):
    promise(soon(lambda: site.lacking(1, *let_pass(1)) == site.rate, 10), "it is still read")


def test_a_partner_whose_certificate_was_replaced_is_read_no_more(lab):
    site, ours, _ = reading_a_partner(lab)
    (ours / "own.pem").write_text("half copied")
    shutil.copy(ours / "own.crt", ours / "north.crt")
    promise_unread(site)
    shutil.copy(lab.folder / "partners/own.crt", ours / "north.crt")
    archived_second(site, 1)


def test_a_partner_whose_certificate_expires_is_read_no_more(lab):
    site, _, set_ahead = reading_a_partner(lab)
    set_ahead(YEAR_S)
    promise_unread(site)
    promise("expired" in (site.logs / "concentrator-1.log").read_text(), "the log doesn't say why")


def make_brief_certificate(lab, site, role, name, seconds):
    """Writes brief.crt, and returns the files of its key and its authority."""
    holder, authority = (site.folder / "credentials" / file for file in (f"{name}.pem", "authority.crt"))
    name = name.removeprefix("station-")
    shell(f"openssl req -new -key {holder} -subj /OU={role}/CN={name} -days 1 -out brief.crt "
          f"-CA {authority} -CAkey {authority.with_suffix('.key')}", cwd=lab.folder,
          env=os.environ | fake_time() | {"FAKETIME": str(seconds - 86400)})
    return holder, authority


@pytest.mark.parametrize("role", ["station", "concentrator"])
def test_a_stations_or_nodes_links_end_when_its_certificate_expires(lab, role):
    site = running(lab, by_agent=[1])
    site.agents[1].kill()
    site.kill("concentrator-1")
    holder, _ = make_brief_certificate(lab, site, role, f"{role}-1", 20)
    holder.write_text((lab.folder / "brief.crt").read_text() + holder.read_text())
    site.start("concentrator-1")
    site.spawn("agent", 1, site.meters[1].address)

    def is_heard():
        if role == "station":
            return 1 in site.report("concentrator-2")["station_ids"]
        return not {1, 2} & {*site.report("concentrator-3")["station_ids"]}

    wait_for(is_heard, "its links")
    promise(soon(lambda: not is_heard(), 35), "they stay open")


def test_a_users_link_ends_when_its_certificate_expires(lab):
    site = lab.wired()
    site.start(*site.nodes)
    viewer, authority = make_brief_certificate(lab, site, "viewer", "viewer", 10)
    tls = ssl.create_default_context(cafile=authority)
    tls.check_hostname = False
    tls.load_cert_chain(lab.folder / "brief.crt", viewer)
    store = site.nodes["store-1"]

    def ends_within(seconds):
        link.settimeout(seconds)
        with suppress(TimeoutError):
            while link.recv(4096):
                pass
            return True

    with tls.wrap_socket(socket.create_connection((store["host"], store["link_port"]))) as link:
        assert not ends_within(2)
        promise(ends_within(15), "it stays open")


def test_two_nodes_that_are_cut_off_together_stop_serving_a_removed_user(lab):
    site, pair = running(lab), ["store-1", "store-2"]
    site.run("user add", "ana", "--role", "viewer")
    bundle = shutil.copytree(site.folder / "bundles/users/ana", lab.folder / "ana")
    start, end = wait_for(lambda: not site.lacking(1, *(span := let_pass(1))) and span, "a saved second")

    def is_served():
        return rows_of(meridian("export", bundle, "--from", iso(start), "--to", iso(end), check=False))

    assert is_served()
    site.cut(pair, [*site.nodes.keys() - {*pair}])
    for store in pair:
        site.pause(store)  # So that the command doesn't tell them itself.
    time.sleep(4)
    site.run("user remove", "ana")
    for store in pair:
        site.resume(store)
    time.sleep(15)
    promise(not soon(is_served, 20), "the user still gets frames")


def test_three_stores_go_on_serving_viewers_without_the_estimators(lab, monkeypatch):
    site = running(lab)
    span = archived_second(site, 1)
    site.kill("store-1", "store-2", *site.role("estimator"))
    time.sleep(13)
    monkeypatch.setenv("MERIDIAN_USER", "viewer")
    assert not site.lacking(1, *span)
