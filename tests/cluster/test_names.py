"""A name server that never answers stalls only the names that are asked of it."""

import itertools
import os
import re
import shutil
import socket
import subprocess
import sys

import pytest
from harness import BINARY, PATIENCE_S, ROOT, Watch, end, wait_for
from test_devices import make_device, make_site, valued  # noqa: F401

sys.path.insert(0, str(ROOT / "python"))

from meridian import Estimate, Site, Subscription  # noqa: E402

INSIDE = "MERIDIAN_TEST_HAS_OWN_NAMES"
inside = pytest.mark.skipif(INSIDE not in os.environ, reason="another test runs it, in namespaces of its own")


@pytest.mark.skipif(INSIDE in os.environ, reason="it starts the others")
@pytest.mark.parametrize("case", ["concentrator", "agent", "watch", "python"])
def test_a_silent_name_server(case, tmp_path):
    unshare = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
    if subprocess.run([*unshare, "ip", "link", "set", "lo", "up"], capture_output=True).returncode != 0:
        pytest.skip("it takes iproute2, and the privileges for namespaces")
    environment = {key: value for key, value in os.environ.items() if not key.startswith("PYTEST_")}
    done = subprocess.run(
        [*unshare, sys.executable, "-m", "pytest", "-p", "no:cacheprovider", "--basetemp", tmp_path / "inside",
         f"{__file__}::test_inside_{case}"],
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


def copy_with_a_name(cluster, node, folder):
    """The site as seen by one who knows `node` by a name that gets no answer."""
    shutil.copytree(cluster.folder, folder, ignore=shutil.ignore_patterns("data", "gateways.json"))
    text, count = re.subn(rf'(name = "{node}".*?host = )"[^"]*"', r'\1"silent.test"',
                          (folder / "meridian.toml").read_text(), count=1, flags=re.DOTALL)
    assert count == 1
    (folder / "meridian.toml").write_text(text)
    return folder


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
def test_inside_agent(hosts, make_site, make_device, tmp_path):  # noqa: F811
    device = make_device(1, [1])
    site = copy_with_a_name(make_site({1: {"signed": "yes"}}), "concentrator-1", tmp_path / "copy")
    agent = subprocess.Popen([BINARY, "agent", site, "1", device.address])
    try:
        wait_for(lambda: len(device.delivered) > 30, "the device to be read")
        device.hang_up()
        wait_for(lambda: device.connections > 1, "the device to be dialled again")
    finally:
        end(agent)
    assert agent.returncode == 0


@inside
def test_inside_watch(hosts, cluster, tmp_path):
    site = copy_with_a_name(cluster, "gateway-1", tmp_path / "copy")
    with (tmp_path / "records").open("wb") as output:
        process = subprocess.Popen([BINARY, "watch", site, "--json", "--gateway", "gateway-1"], stdout=output)
    try:
        Watch(process, tmp_path / "records").next()
    finally:
        end(process)
    assert process.returncode == 0


@inside
def test_inside_python(hosts, cluster, tmp_path):
    site = Site.load(copy_with_a_name(cluster, "gateway-1", tmp_path / "copy"))
    with Subscription(site, first_gateway="gateway-1") as feed:
        assert any(isinstance(record, Estimate) for record in itertools.islice(feed, int(60 * PATIENCE_S)))
