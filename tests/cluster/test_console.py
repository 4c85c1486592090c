"""The console in Chromium, against a live cluster."""

import socket

import pytest
from browser import Browser, make_home
from harness import read_rows, wait_for, write_rows
from http_client import Api, operator_token, start_real_site

ANCHORED_BLUE, STRIPES_GREY, TRIPPED_PINK = "5cb8ff", "9aa3ae", "ff5fa8"
SCRIPT = "<img src=x onerror=alert(1)></b>=1+1"
SMALL = "--buses", 300, "--rate", 10


@pytest.fixture
def browser():
    with Browser() as opened:
        yield opened
        assert opened.script_errors() == []


def start(cluster):
    cluster.up()
    cluster.simulate()
    cluster.wait_ready()
    return cluster


def wait_live_on(browser, gateway):
    browser.wait_text("#gateway", gateway)
    browser.wait_text("#freshness", "LIVE")


def test_through_an_attack_and_the_death_of_every_gateway(make_cluster, browser, tmp_path):
    cluster = start(make_cluster(*SMALL))
    browser.open(f"{Api(cluster).address}#token={operator_token(cluster)}")
    wait_live_on(browser, "gateway-1")
    assert "token" not in browser.driver.current_url
    wait_for(lambda: browser.count_pixels(ANCHORED_BLUE) > 500, "anchored buses on the map")

    scenario = tmp_path / "replay.toml"
    scenario.write_text('[[event]]\nwhat = "replay"\nregion = "any"\n')
    cluster.run("disturb", scenario, "--for", 600)
    attack = "[data-kind='likely attack']"
    browser.wait_text(attack, "say otherwise")
    wait_for(lambda: browser.count_pixels(STRIPES_GREY) > 100, "an unobservable area on the map")
    assert int(browser.text("[data-status=unobservable] b")) > 0

    cluster.kill("gateway-1")
    wait_live_on(browser, "gateway-2")
    browser.wait_text(attack, "stations")
    browser.type(f"{attack} input", SCRIPT)

    def is_acknowledged():
        # If the attack spreads, the acknowledgement lapses and is given again. One that failed is not.
        text = browser.text(attack)
        assert "Not acknowledged" not in text and "Not confirmed" not in text, text
        if SCRIPT not in text:
            browser.try_click("Acknowledge", attack)
        return SCRIPT in text

    wait_for(is_acknowledged, "the acknowledgement and its note")
    assert Api(cluster, "gateway-2").get("changes")[0]["note"] == SCRIPT

    browser.click("health")
    browser.wait_text("[data-node=gateway-1]", "down")
    browser.wait_text("#copies", "has its three copies")
    cluster.kill("store-1", "store-2", "store-3")
    browser.wait_text("#copies", "may lack")
    browser.click("live")

    cluster.kill("gateway-2")
    browser.wait_text("#freshness", "STALE")
    browser.wait_text(".stale-notice", "No gateway answers")
    assert "grayscale" in browser.run("return getComputedStyle(document.querySelector('.stage')).filter")
    cluster.start("gateway-1")
    wait_live_on(browser, "gateway-1")
    assert browser.text(".stale-notice") == ""


def test_a_frozen_gateway_is_left_and_skips_are_not_shown_as_live(make_cluster, browser):
    cluster = start(make_cluster(*SMALL))
    browser.open(Api(cluster).address)
    cluster.pause("gateway-1")
    wait_live_on(browser, "gateway-2")
    cluster.resume("gateway-1")
    cluster.kill("estimator-1", "estimator-2", "estimator-3")
    browser.wait_text("#freshness", "STALE")
    browser.wait_text(".stale-notice", "no majority of estimators")
    assert browser.text("#skips.warning")


def test_search_details_and_history(make_cluster, browser, tmp_path):
    source = make_cluster(*SMALL).folder
    stations = read_rows(source / "stations.csv")
    stations[4]["name"] = SCRIPT
    write_rows(tmp_path / "stations.csv", stations)
    tables = ("--stations", tmp_path / "stations.csv", "--channels", source / "channels.csv",
              "--breakers", source / "breakers.csv")
    cluster = start(make_cluster("--grid", source / "grid.m", *tables, "--rate", 10))
    api = Api(cluster)
    corrections = cluster.watch("--corrections")
    browser.open(api.address)

    browser.type(".search input", "onerror\n")
    browser.wait_text("#details h2", SCRIPT)
    browser.wait_text("#details", "Frequency as measured, Hz")
    assert browser.run("return document.images.length") == 0

    browser.click("Whole grid")

    def open_lines(record):
        return [m["branch"] for m in record["measurements"] if "branch" in m and m["reason"] == "branch open"]

    cluster.run("disturb", "line-trip")
    wait_for(lambda: browser.count_pixels(TRIPPED_PINK) > 0, "the tripped line on the map")
    [line] = open_lines(corrections.next(open_lines))
    browser.wait_text("[data-kind=model]", line)
    browser.type(".search input", f"{line}\n")
    browser.wait_text("#details", "It is open")

    scenario = tmp_path / "late.toml"
    scenario.write_text('[[event]]\nwhat = "delay"\nstations = "20%"\ndelay_ms = 130\nfor_s = 10\n')
    cluster.run("disturb", scenario)
    corrected = corrections.next(lambda record: record["version"] == 2, "a correction")
    wait_for(lambda: len(api.open("estimates", time=corrected["time"]).readlines()) > 1, "both versions")
    browser.click("history")
    browser.type(".moment input", corrected["time"] + "\n")
    browser.wait_text("#difference", "From version 1")
    browser.click("version 2", ".version:last-child")
    browser.wait_text(".version:last-child", corrected["digest"][:12])

    # The page decodes the binary feed, and `watch` printed this record by other means.
    bus = next(bus for bus in corrected["buses"] if "bound" in bus)
    browser.type(".search input", f"bus {bus['bus']}\n")
    browser.wait_text("#details h2", f"Bus {bus['bus']}")
    shown = [float(text.split()[0].rstrip("°")) for text in browser.text("#details dd").split("\n")[:5]]
    assert shown[1] == pytest.approx(bus["va"], abs=0.0051)
    assert [shown[0], *shown[3:]] == pytest.approx([bus["vm"], bus["sigma"], bus["bound"]], abs=0.000051)
    browser.wait_text("#details", bus["status"])


def test_health_says_why_a_plain_device_is_not_read(make_cluster, browser):
    cluster = make_cluster(*SMALL)
    stations = read_rows(cluster.folder / "stations.csv")
    with socket.socket() as unserved:
        unserved.bind(("127.0.0.1", 0))
        plain = next(row for row in stations if row["signed"] == "no")
        plain["address"] = "tcp://%s:%d" % unserved.getsockname()
        write_rows(cluster.folder / "stations.csv", stations)
        cluster.up()
        browser.open(Api(cluster).address)
        browser.click("health")
        browser.wait_text("#devices", "Connection refused")


def test_a_lost_cell_is_shown_as_such_and_a_cells_correction_in_its_place(make_cluster, browser, tmp_path):
    cluster = start(make_cluster("--buses", 600, "--cells", 2, "--rate", 10))
    api = Api(cluster)
    model = api.get("model")["buses"]
    browser.open(api.address)
    browser.wait_text("#freshness", "LIVE")

    corrections = cluster.watch("--corrections")
    scenario = tmp_path / "late.toml"
    scenario.write_text('[[event]]\nwhat = "delay"\nstations = "20%"\ndelay_ms = 130\nfor_s = 3\n')
    cluster.run("disturb", scenario)
    corrected = corrections.next(lambda record: record["version"] == 2, "a correction")
    digest = corrected["digest"]
    wait_for(lambda: digest.encode() in api.open("estimates", time=corrected["time"]).read(), "its saving")
    browser.open(f"{api.address}#history={corrected['time']}")
    browser.click(f"cell {corrected['cells'][0]['cell']}, version 2", ".version:last-child")
    browser.wait_text(".version:last-child", digest[:12])
    assert sum(map(int, browser.text(".version:last-child .counts b").split())) == 600
    bus = next(bus for bus in reversed(corrected["buses"]) if "vm" in bus)
    browser.type(".search input", f"bus {bus['bus']}\n")
    browser.wait_text("#details h2", f"Bus {bus['bus']}")
    assert float(browser.text("#details dd").split()[0]) == pytest.approx(bus["vm"], abs=0.000051)

    browser.click("live")
    second = [node["name"] for node in cluster.status()["nodes"] if node.get("cell") == 2]
    cluster.kill(*second[:3])
    browser.wait_text("#freshness.alarm", "CELL LOST")
    browser.wait_text(".lost-cell", "Cell 2 has no estimate: no majority")
    assert int(browser.text("[data-status=lost] b")) == model["cell"].count(2)
    assert int(browser.text("[data-status=anchored] b")) > 0
    browser.type(".search input", f"bus {model['number'][model['cell'].index(2)]}\n")
    browser.wait_text("#details", "in cell 2, which has no estimate")
    browser.click("health")
    browser.wait_text(".health", "Estimators of cell 2")


def test_a_certificate_signs_in_at_gateways_with_separate_addresses(make_cluster, tmp_path):
    cluster = start_real_site(make_cluster, *SMALL)
    addresses = [Api(cluster, gateway).address for gateway in ("gateway-1", "gateway-2")]
    assert len({address.rpartition(":")[0] for address in addresses if address.startswith("https")}) == 2
    credentials = cluster.folder / "credentials"
    home = make_home(tmp_path / "home", credentials / "authority.crt", credentials / "operator.pem")
    with Browser(home=home) as browser:
        browser.open(addresses[0])
        browser.wait_text("#gateway", "operator (operator)")
        cluster.run("disturb", "lost-links")
        cluster.kill("gateway-1")
        wait_live_on(browser, "gateway-2")
        browser.click("Acknowledge", "[data-kind=link]")
        browser.wait_text("[data-kind=link]", "Acknowledged by operator")
        cluster.run("user remove", "operator")
        wait_for(lambda: browser.text(".sign-in, .stale-notice"), "the feed to stop")
        assert browser.script_errors() == []


def test_a_real_site_asks_for_a_token_and_keeps_it_through_a_failover(make_cluster, browser):
    cluster = start_real_site(make_cluster, *SMALL)
    token = cluster.run("user add", "wall", "--role", "viewer", "--token").stdout.split()[-1]
    # The browser doesn't know this site's authority.
    browser.driver.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
    browser.driver.get(Api(cluster).address)
    browser.type("input[type=password]", "guess\n")
    browser.wait_text(".sign-in", "Not signed in")
    browser.type("input[type=password]", token + "\n")
    browser.wait_text("#freshness", "LIVE")
    browser.wait_text("#gateway", "gateway-")

    serving = browser.text("#gateway").split()[-1]
    cluster.kill(serving)
    others = set(cluster.names("gateway")) - {serving}
    wait_for(lambda: others & set(browser.text("#gateway").split()), "another gateway")
    browser.wait_text("#freshness", "LIVE")
    cluster.run("disturb", "lost-links")
    browser.wait_text("[data-kind=link]", "no frame")
    assert "Acknowledge" not in browser.text("#incidents")

    cluster.run("user remove", "wall")
    browser.wait_text(".sign-in", "Enter a token")
    assert browser.run("return document.querySelector('canvas')") is None


def test_a_real_sites_console_leaves_a_frozen_gateway_and_still_shows_alarms(make_cluster, tmp_path):
    cluster = start_real_site(make_cluster, *SMALL)
    token = cluster.run("user add", "desk", "--role", "operator", "--token").stdout.split()[-1]
    with Browser(home=make_home(tmp_path / "home", cluster.folder / "credentials/authority.crt")) as browser:
        browser.open(f"{Api(cluster).address}#token={token}")
        browser.wait_text("#condition.good", "no alarms")
        assert token not in browser.driver.current_url
        cluster.pause("gateway-1")
        (tmp_path / "alarms.csv").write_text("name,kind,high,severity\nFast,frequency,59,alarm\n")
        cluster.run("alarms", tmp_path / "alarms.csv")
        wait_live_on(browser, "gateway-2")
        browser.wait_text("#condition.alarm", "limit")
        browser.click("Acknowledge", "[data-event=limit]")
        browser.wait_text("[data-event=limit]", "Acknowledged by desk")
        browser.click("Sign out")
        browser.wait_text(".sign-in", "Enter a token")
        assert browser.script_errors() == []
