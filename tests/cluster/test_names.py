"""A name server that never answers stalls only the names that are asked of it."""

import itertools
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime, timedelta

import pytest
from harness import PATIENCE_S, ROOT, end, wait_for, write_rows
from test_devices import make_device, make_site, valued  # noqa: F401

sys.path.insert(0, str(ROOT / "python"))

from meridian import Archive, Estimate, Site, Subscription  # noqa: E402
from meridian.names import Lookup  # noqa: E402

INSIDE = "MERIDIAN_TEST_HAS_OWN_NAMES"
inside = pytest.mark.skipif(INSIDE not in os.environ, reason="another test runs it, in namespaces of its own")


@pytest.mark.skipif(INSIDE in os.environ, reason="it starts the others")
@pytest.mark.parametrize("case",
                         "concentrator agent reload watch python archive outage deleted searched".split())
def test_a_silent_name_server(case, tmp_path):
    unshare = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
    if subprocess.run([*unshare, "ip", "link", "set", "lo", "up"], capture_output=True).returncode != 0:
        pytest.skip("it takes iproute2, and the privileges for namespaces")
    environment = {key: value for key, value in os.environ.items() if not key.startswith("PYTEST_")}
    done = subprocess.run(
        [*unshare, sys.executable, "-m", "pytest", "-p", "no:cacheprovider",
         "--basetemp", tmp_path / "inside", f"{__file__}::test_inside_{case}"],
        env={**environment, INSIDE: "1"}, capture_output=True, text=True, timeout=2 * PATIENCE_S)
    assert done.returncode == 0 and "1 passed" in done.stdout, done.stdout


@pytest.fixture
def hosts(tmp_path):
    """The hosts file. A look-up of any other name waits for longer than a test does."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    files = {"hosts": "127.0.0.1 localhost\n", "nsswitch.conf": "hosts: files dns\n",
             "resolv.conf": "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n"}
    for name, text in files.items():
        (tmp_path / name).write_text(text)
        subprocess.run(["mount", "--bind", tmp_path / name, f"/etc/{name}"], check=True)
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 53))
        yield tmp_path / "hosts"


@pytest.fixture
def machines(tmp_path):
    """Options of `init`. The machine of gateway-1 and concentrator-1 has a name that gets no answer."""
    rows = [{"name": "named", "host": "silent.test", "roles": "gateway concentrator"}]
    rows += [{"name": f"m{n}", "host": f"127.0.8.{n}",
              "roles": "estimator store" + (" gateway concentrator" if n < 3 else "")} for n in range(1, 6)]
    write_rows(tmp_path / "machines.csv", rows)
    return "--machines", tmp_path / "machines.csv"


@pytest.fixture
def running(hosts, machines, make_cluster):
    """All but the named machine."""
    cluster = make_cluster(*machines)
    for number in range(1, 6):
        cluster.spawn("up", "--machine", f"m{number}")
    cluster.simulate()
    return cluster


@inside
def test_inside_concentrator(hosts, make_site, make_device):  # noqa: F811
    hosts.write_text("127.0.0.1 localhost listed.test\n")
    numeric, listed = make_device(2, [2], clients_max=2), make_device(3, [3], clients_max=2)
    cluster = make_site({1: {"address": "tcp://silent.test"}, 2: {"address": numeric.address},
                         3: {"address": listed.address.replace("127.0.0.1", "listed.test")}})
    up = cluster.up()
    watch = cluster.watch("--buses", "all")
    watch.next(lambda record: valued(record) == {2, 3})
    wait_for(lambda: cluster.report("concentrator-2")["stations"] == 2, "the second path")

    hosts.write_text("127.0.0.1 localhost\n")
    for device in (numeric, listed):
        before = device.connections
        device.hang_up()
        wait_for(lambda: device.connections > before, "the device to be dialled again")
    watch.next(lambda record: valued(record) == {2, 3})
    wait_for(lambda: "looked up in time" in str(cluster.report("concentrator-1")), "the cause")
    end(up)
    assert up.returncode == 0


@inside
def test_inside_outage(hosts, make_site, make_device):  # noqa: F811
    """With the hosts file as the last source, the resolver says "no such name" of any that has gone."""
    hosts.with_name("nsswitch.conf").write_text("hosts: files\n")
    hosts.write_text("127.0.0.1 localhost listed.test\n")
    device = make_device(1, [1], clients_max=2)
    cluster = make_site({1: {"address": device.address.replace("127.0.0.1", "listed.test")}})
    cluster.up()
    cluster.watch("--buses", "all").next(lambda record: valued(record) == {1})
    wait_for(lambda: cluster.report("concentrator-2")["stations"] == 1, "the second path")
    assert Lookup("listed.test").wait(PATIENCE_S) == "127.0.0.1"

    hosts.write_text("127.0.0.1 localhost\n")
    before = device.connections
    device.hang_up()
    wait_for(lambda: device.connections > before, "the device to be dialled again")
    assert Lookup("listed.test").wait(PATIENCE_S) == "127.0.0.1"
    hosts.write_text("127.0.0.1 localhost\n127.0.0.2 listed.test\n")
    wait_for(lambda: Lookup("listed.test").wait(PATIENCE_S) == "127.0.0.2", "the name to move")


@inside
def test_inside_deleted(hosts, make_site, make_device):  # noqa: F811
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.2", 53))

    def deny_all():
        while True:
            query, asker = server.recvfrom(512)
            server.sendto(query[:2] + b"\x81\x83" + query[4:], asker)

    threading.Thread(target=deny_all, daemon=True).start()
    hosts.with_name("resolv.conf").write_text("nameserver 127.0.0.2\n")
    hosts.write_text("127.0.0.1 localhost listed.test\n")
    device = make_device(1, [1], clients_max=2)
    cluster = make_site({1: {"address": device.address.replace("127.0.0.1", "listed.test")}})
    cluster.up()
    wait_for(lambda: cluster.report("concentrator-1")["stations"] == 1, "the device to be read")
    assert Lookup("listed.test").wait(PATIENCE_S) == "127.0.0.1"

    hosts.write_text("127.0.0.1 localhost\n")
    wait_for(lambda: "can't look up" in str(cluster.report("concentrator-1")) or device.hang_up(),
             "the address to be forgotten")
    with pytest.raises(OSError, match="can't look up"):
        wait_for(lambda: not Lookup("listed.test").wait(PATIENCE_S), "Python to forget it too")


@inside
def test_inside_searched(hosts, make_site, make_device):  # noqa: F811
    """The name as it is typed never existed, and the zone that the search list adds to it fails."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.2", 53))

    def fail_the_zone():
        while True:
            query, asker = server.recvfrom(512)
            server.sendto(query[:2] + (b"\x81\x82" if b"grid" in query else b"\x81\x83") + query[4:], asker)

    threading.Thread(target=fail_the_zone, daemon=True).start()
    hosts.with_name("resolv.conf").write_text("nameserver 127.0.0.2\nsearch other.test grid.test\n")
    hosts.write_text("127.0.0.1 localhost relay.north\n")
    device = make_device(1, [1], clients_max=2)
    cluster = make_site({1: {"address": device.address.replace("127.0.0.1", "relay.north")}})
    cluster.up()
    for reader in "concentrator-1", "concentrator-2":
        wait_for(lambda: cluster.report(reader)["stations"] == 1, "the device to be read")
    assert Lookup("relay.north").wait(PATIENCE_S) == "127.0.0.1"

    hosts.write_text("127.0.0.1 localhost\n")
    for _ in range(3):
        before = device.connections
        device.hang_up()
        wait_for(lambda: device.connections > before, "the device to be dialled again")
        assert Lookup("relay.north").wait(PATIENCE_S) == "127.0.0.1"


@inside
def test_inside_agent(hosts, machines, make_site, make_device):  # noqa: F811
    device = make_device(1, [1])
    agent = make_site({1: {"signed": "yes"}}, *machines).spawn("agent", 1, device.address)
    wait_for(lambda: len(device.delivered) > 30, "the device to be read")
    device.hang_up()
    wait_for(lambda: device.connections > 1, "the device to be dialled again")
    end(agent)
    assert agent.returncode == 0


@inside
def test_inside_reload(hosts, make_site, make_device):  # noqa: F811
    hosts.write_text("127.0.0.1 localhost listed.test\n")
    device, cluster = make_device(1, [1], noisy=True), make_site({1: {"signed": "yes"}})
    cluster.up()
    agent = cluster.spawn("agent", 1, device.address.replace("127.0.0.1", "listed.test"))
    watch = cluster.watch("--buses", "all")
    watch.next(lambda record: valued(record) == {1})

    hosts.write_text("127.0.0.1 localhost\n")
    agent.send_signal(signal.SIGUSR2)
    time.sleep(4)
    watch.next(lambda record: valued(record) == {1})
    device.hang_up()
    wait_for(lambda: device.connections > 1, "the device to be dialled again")


@inside
def test_inside_watch(running):
    watch = running.watch("--gateway", "gateway-1")
    watch.next()
    end(watch.process)
    assert watch.process.returncode == 0


@inside
def test_inside_python(running):
    with Subscription(Site.load(running.folder), first_gateway="gateway-1") as feed:
        assert any(isinstance(record, Estimate) for record in itertools.islice(feed, int(60 * PATIENCE_S)))


@inside
def test_inside_archive(running):
    running.wait_ready()
    site, now = Site.load(running.folder), datetime.now(UTC)
    assert "silent.test" in site.http_urls[0]
    archive = Archive(site, timeout_s=10)
    wait_for(lambda: archive.readings(now, now + timedelta(seconds=1), [1], allow_incomplete=True), "frames")
