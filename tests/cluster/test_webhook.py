"""The webhook's secrets and its place, without a site."""

import json
import socket
import sys
import threading
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from harness import ROOT

sys.path.insert(0, str(ROOT / "python"))
from meridian import Events, Site, webhook  # noqa: E402
from meridian.gateways import Gateways  # noqa: E402


class Scripted(Events):
    def __init__(self, *lists):
        answers = iter(lists)
        self._ask = lambda: {"events": next(answers), "watching": True, "complete": True, "more": 0}


def fault(name, minutes_ago):
    time = datetime.now(UTC) - timedelta(minutes=minutes_ago)
    return {"id": name} | dict.fromkeys(("raised", "updated", "ended"), time.isoformat())


def test_a_follower_gets_an_event_that_is_saved_long_after_later_ones():
    late, prompt = fault("late", 50), fault("prompt", 0)
    news = Scripted([prompt], [prompt, late]).follow(datetime.now(UTC) - timedelta(hours=1), interval_s=0)
    assert [next(news), next(news)] == [prompt, late]


def test_the_webhook_finds_such_an_event_after_a_restart_and_repeats_no_other(tmp_path):
    late, prompt, last = fault("late", 50), fault("prompt", 1), fault("last", 0)
    (state := tmp_path / "state").write_text(f"{(datetime.now(UTC) - timedelta(hours=1)).isoformat()}\n")
    news = Scripted([prompt, last]).follow(webhook.SavedPlace(state))
    assert [next(news), next(news)] == [prompt, last]  # It dies as it delivers the last.
    state.write_text(state.read_text() + '{"id": "la')
    news = Scripted([last, prompt, late, fault("earlier", 70)]).follow(webhook.SavedPlace(state))
    assert [next(news), next(news)] == [late, last]


def test_a_gateway_that_is_behind_undoes_no_end_and_no_correction():
    ended, last = fault("one", 3), fault("last", 0)
    corrected = ended | {"updated": fault("one", 2)["updated"]}
    still_open = {"id": "one", "raised": ended["raised"], "updated": last["updated"]}
    answers = Scripted([ended], [still_open], [corrected], [ended], [still_open], [corrected, last])
    news = answers.follow(datetime.now(UTC) - timedelta(hours=1), interval_s=0)
    assert [next(news) for _ in range(3)] == [ended, corrected, last]


@pytest.mark.parametrize("url, authorization", [
    ("http://127.0.0.1:sesame/", ""), ("http://127.0.0.1/open sesame", ""), ("sesame://127.0.0.1/", ""),
    ("http://127.0.0.1/", "Bearer sesame\nmore"), ("http://a:sesame@127.0.0.1/", "Bearer sesame")])
def test_unusable_settings_are_refused_without_being_shown(url, authorization):
    with pytest.raises(ValueError) as refusal:
        webhook.Receiver(url, authorization)
    assert "sesame" not in str(refusal.value)


@pytest.mark.parametrize("login, authorization, header", [
    ("grid:sesame@", "", "Basic Z3JpZDpzZXNhbWU="), ("", "Bearer sesame", "Bearer sesame")])
def test_a_password_or_token_is_sent_and_never_logged(caplog, monkeypatch, login, authorization, header):
    got = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            got.append(self.headers["Authorization"])
            self.send_response(200 if len(got) > 1 else 401, "sesame is wrong")
            self.end_headers()

    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://{login}127.0.0.1:{server.server_port}/"
        webhook.Receiver(url, authorization).deliver({"id": "one"})
        server.shutdown()
    assert got == 2 * [header]
    assert "401" in caplog.text and "sesame" not in caplog.text


class Gateway(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"new")


def test_a_gateway_that_hangs_holds_up_only_one_request(tmp_path):
    (tmp_path / "meridian.toml").write_text("trial = true\nnode = []\n[settings]\nrate = 10\n")
    with socket.create_server(("127.0.0.1", 0)) as hung, HTTPServer(("127.0.0.1", 0), Gateway) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        urls = [f"http://127.0.0.1:{port}" for port in (hung.getsockname()[1], server.server_port)]
        gateways = Gateways(Site.load(tmp_path, "webhook"), urls, 5)
        assert [gateways.get("events", {}) for _ in range(2)] == [b"new"] * 2
        server.shutdown()
        hung.setblocking(False)
        hung.accept()[0].close()
        with pytest.raises(BlockingIOError):
            hung.accept()


def test_a_running_follower_takes_up_the_gateways_and_revocations_of_a_new_bundle(tmp_path):
    (tmp_path / "meridian.toml").write_text("trial = true\nnode = []\n[settings]\nrate = 10\n")
    gateways = Gateways(Site.load(tmp_path, "webhook"), (), 30)
    with HTTPServer(("127.0.0.1", 0), Gateway) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        added = {"name": "gateway-3", "host": "127.0.0.1", "port": 1, "http_port": server.server_port}
        text = json.dumps({"format": 1, "changes": 4, "gateways": [added], "revoked_serials": ["AB"]})
        for copied in text, text[:20]:
            (tmp_path / "gateways.json").write_text(copied)
            assert gateways.get("events", {}) == b"new"
            assert gateways._site.revoked_serials == {"AB"}
        server.shutdown()
