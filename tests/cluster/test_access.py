"""What each credential may do, and that it can be taken away."""

import hashlib
import json
import resource
import shutil
import socket
import ssl
import struct
import threading
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

from harness import PATIENCE_S, Cluster, end, meridian, read_rows, wait_for
from link import Link, counted

KEY = struct.pack("<qI", 1, 1)
DIGEST = bytes(32)
PROPOSE = 0x62, KEY + bytes(4) + DIGEST + counted(b"estimate")
VOTE = 0x63, KEY + bytes(4) + DIGEST
PREPARE = 0x60, KEY + bytes(4)
FETCH_ESTIMATE = 0x66, KEY + DIGEST
DECLARE_DEAD = 0x6B, struct.pack("<IHH", 2, 4, 5)
LIST_BLOCKS = 0x43, struct.pack("<Qqq???I", 1, 0, 1 << 40, True, True, False, 0)
FETCH_BLOCKS = 0x45, struct.pack("<Q?I", 1, False, 0)
SURVEY = 0x47, struct.pack("<Qqq?", 1, 0, 1, False)
OFFER_CHANGE = 0x12, struct.pack("<??II", False, False, 0, 1) + DIGEST
RESTART = 0x17, b""
RETIRE = 0x1A, b""
PROBE_DISK = 0x18, b""
HANDSHAKES_MAX = 1024  # Unfinished ones that a node keeps.
WRITE, WRITTEN, SUBMIT, OUTCOME = 0x40, 0x41, 0x15, 0x16


def write(content: int, items: bytes, shard: int = 0, configurations: bytes = bytes(4)) -> tuple[int, bytes]:
    return WRITE, struct.pack("<IQBI", 1, 1, content, shard) + configurations + counted(items)


SAVE_ESTIMATE = write(1, struct.pack("<qQ", 1, 1) + counted(b"estimate") + counted(b"") + bytes(4))


def assert_drops_link(cluster: Cluster, credential: str, node: str, message: tuple[int, bytes]) -> None:
    with Link(cluster, node, credential, join=credential.startswith("concentrator")) as link:
        assert link.is_heard()
        link.send(*message)
        assert not link.is_heard(), f"{node} bore a message of kind {message[0]:#x} from {credential}"


def a_real_change(cluster: Cluster) -> bytes:
    cluster.run("drain", "concentrator-2")
    [file] = (cluster.folder / "changes").iterdir()
    return file.read_bytes()[32:]


def test_the_messages_that_others_are_refused_are_well_formed(idle_cluster):
    """A node drops a link for a malformed message too, so without this the refusals would prove nothing."""
    idle_cluster.kill("estimator-1", "store-2", "gateway-1")
    for credential, node, messages in [
        ("estimator-1", "estimator-2", (PROPOSE, VOTE, PREPARE, OFFER_CHANGE)),
        ("gateway-1", "estimator-2", (FETCH_ESTIMATE,)),
        ("estimator-1", "store-1", (SAVE_ESTIMATE,)),
        ("store-2", "store-3", (LIST_BLOCKS, FETCH_BLOCKS, SURVEY, OFFER_CHANGE)),
        ("admin", "estimator-2", (DECLARE_DEAD,)),
        ("admin", "store-1", (PROBE_DISK,)),
    ]:
        for message in messages:
            with Link(idle_cluster, node, credential, join=credential != "admin") as link:
                link.send(*message)
                assert link.is_heard(), f"{node} refused a message of kind {message[0]:#x} from {credential}"


def test_a_concentrators_credential_is_good_for_nothing_but_its_job(idle_cluster):
    change = SUBMIT, a_real_change(idle_cluster)
    idle_cluster.kill("concentrator-1")
    for message in (PROPOSE, VOTE, PREPARE, FETCH_ESTIMATE, DECLARE_DEAD, OFFER_CHANGE, RESTART, change):
        assert_drops_link(idle_cluster, "concentrator-1", "estimator-1", message)
    for message in (
        LIST_BLOCKS,
        FETCH_BLOCKS,
        SURVEY,
        SAVE_ESTIMATE,
        OFFER_CHANGE,
        RESTART,
        RETIRE,
        PROBE_DISK,
        change,
    ):
        assert_drops_link(idle_cluster, "concentrator-1", "store-1", message)
    for node in ("gateway-1", "concentrator-2"):
        for join in (True, False):
            with Link(idle_cluster, node, "concentrator-1", join) as link:
                assert not link.is_heard()
    assert idle_cluster.run("ban", "concentrator-3", user="concentrator-1", check=False).returncode == 1


def test_a_concentrators_credential_cannot_speak_for_another(make_cluster):
    cluster = make_cluster("--concentrators", 8)
    cluster.up()
    cluster.simulate()
    cluster.watch("--buses", "none").next()  # Estimates begin with a station, and go on without.
    end(cluster.simulator)
    cluster.kill("concentrator-1")
    lists = {int(row["station"]): row["concentrators"] for row in read_rows(cluster.folder / "stations.csv")}
    own = next(station for station, names in lists.items() if "concentrator-1" in names)
    foreign = next(station for station, names in lists.items() if "concentrator-1" not in names)

    def record(station: int, ahead: int = 0) -> bytes:
        tag = hashlib.sha256(b"configuration").digest()[:8]
        slot = round(time.time() * 60) + ahead
        return struct.pack("<Hq", station, slot) + tag + struct.pack("<HHB", 0, 5, 0) + b"frame"

    def refusals(station: int) -> int:
        with Link(cluster, "store-1", "concentrator-1", join=True) as link:
            configuration = struct.pack("<IH", 1, station) + counted(b"configuration")
            link.send(*write(0, record(station), station % 5, configuration))
            _, _, answer, count = struct.unpack_from("<IQBI", link.receive(WRITTEN))
            assert answer == 0
            return count

    wait_for(lambda: cluster.node("store-1")["ready"], "the store to take writes")
    assert (refusals(own), refusals(foreign)) == (0, 1)

    def count_after_sending(station: int, fate: str) -> float:
        with Link(cluster, "estimator-1", "concentrator-1", join=True) as link:
            for ahead in range(5):  # One of these slots is this estimator's turn.
                link.send(0x32, struct.pack("<qI", 0, 0) + counted(record(station, ahead)))
            assert link.is_heard()
        with urllib.request.urlopen(metrics) as page:
            counts = dict(line.rsplit(" ", 1) for line in page.read().decode().splitlines() if " " in line)
        return float(counts[f'meridian_estimator_frames_total{{fate="{fate}"}}'])

    metrics = cluster.node("estimator-1")["metrics"]
    watch = cluster.watch("--buses", "none")
    watch.next()

    def reasons(station: int) -> list[set[str]]:
        named = [record["measurements"] for record in watch.records() if record["type"] == "estimate"]
        return [{one["reason"] for one in entries if one.get("station") == station} for entries in named]

    def own_frame_shows() -> bool:
        assert count_after_sending(own, "not_its_station") == 0
        return {"unknown configuration"} in reasons(own)

    wait_for(own_frame_shows, "its own station's frame to show in an estimate")
    wait_for(lambda: count_after_sending(foreign, "not_its_station") > 20, "foreign frames to be turned away")
    watch.next()
    assert all(found == {"no frame"} for found in reasons(foreign))


def test_a_viewer_changes_nothing_and_an_operator_only_the_grid(idle_cluster):
    change = a_real_change(idle_cluster)
    for user, command, arguments in [
        ("viewer", "ban", ["concentrator-1"]),
        ("viewer", "hold", ["x", "--from", "2027-01-01 00:00", "--to", "2027-01-02 00:00"]),
        ("viewer", "restart", ["store-1"]),
        ("operator", "restart", ["store-1"]),
        ("operator", "user add", ["eve", "--role", "administrator"]),
        ("operator", "credential revoke", ["admin"]),
        ("operator", "key rotate", []),
    ]:
        done = idle_cluster.run(command, *arguments, user=user, check=False)
        assert done.returncode == 1 and f"has the role {user}" in done.stderr, done.stderr
    # The commands refuse by themselves, so the nodes are also asked directly.
    with Link(idle_cluster, "store-1", "viewer") as link:
        link.send(SUBMIT, change)
        assert b"only its signer" in link.receive(OUTCOME)
    for node, message in [
        ("store-1", SAVE_ESTIMATE),
        ("store-1", write(0, b"")),
        ("store-1", OFFER_CHANGE),
        ("store-1", RESTART),
        ("store-1", RETIRE),
        ("store-1", PROBE_DISK),
        ("estimator-1", VOTE),
        ("estimator-1", DECLARE_DEAD),
        ("gateway-1", PROPOSE),
        ("gateway-1", VOTE),
    ]:
        assert_drops_link(idle_cluster, "viewer", node, message)
    assert_drops_link(idle_cluster, "operator", "store-1", RESTART)
    assert len(idle_cluster.run("audit", "--json").stdout.splitlines()) == 1


def test_a_revoked_credential_stops_working_at_once_and_for_good(idle_cluster):
    idle_cluster.run("user add", "ana", "--role", "operator")
    bundle = idle_cluster.folder / "bundles" / "users" / "ana"
    meridian("drain", bundle, "concentrator-1")
    nodes = ("store-1", "estimator-2", "gateway-1", "concentrator-3")
    with ExitStack() as stack:
        links = [stack.enter_context(Link(idle_cluster, node, "ana")) for node in nodes]
        assert all(link.is_heard() for link in links)
        idle_cluster.run("user remove", "ana", "--note", "laptop lost")
        assert not any(link.is_heard() for link in links)
    assert meridian("drain", bundle, "concentrator-1", "--undo", check=False).returncode == 1
    assert idle_cluster.node("concentrator-1")["draining"], "what she did while entitled stands"

    shutil.rmtree(idle_cluster.folder / "changes")
    idle_cluster.restart("store-1")
    with Link(idle_cluster, "store-1", "ana") as link:
        assert not link.is_heard()


def test_a_revoked_station_or_node_is_cut_off_at_once(idle_cluster):
    with ExitStack() as stack:
        link = stack.enter_context(Link(idle_cluster, "concentrator-2", "station-1"))
        assert link.is_heard()
        wait_for(lambda: "concentrator-1" in idle_cluster.report("store-1")["links"], "its link")
        idle_cluster.run("credential revoke", "station-1", "concentrator-1")
        assert not link.is_heard()
    for node in idle_cluster.status()["nodes"]:
        assert "concentrator-1" not in node["detail"].get("links", [])
    for node, credential in (("concentrator-2", "station-1"), ("estimator-1", "concentrator-1")):
        with Link(idle_cluster, node, credential, join=node == "estimator-1") as link:
            assert not link.is_heard()


def test_keys_and_certificates_rotate_with_every_signed_station_still_used(cluster):
    watch = cluster.watch("--buses", "none")
    anchored = watch.next(lambda record: record["measurements"] == [])["counts"]["anchored"]
    assert anchored > 0
    old_files = {path.name: path.read_bytes() for path in (cluster.folder / "credentials").iterdir()}
    cluster.run("key rotate")
    cluster.run("key retire", "--wait", 60)
    holders = ("store-1", "estimator-1", "gateway-1", "concentrator-1", "admin")
    cluster.run("credential renew", *holders)
    assert "Retired 5." in cluster.run("credential retire").stdout
    # Noise moves the count by a bus or so from one timestamp to the next.
    watch.next(
        lambda record: record["measurements"] == [] and record["counts"]["anchored"] >= anchored,
        "an estimate that uses every station, and anchors as much as before",
    )
    assert "signature" not in json.dumps(watch.records())

    # A station that goes back to its old key is refused.
    name, content = next(
        item for item in old_files.items() if item[0].startswith("station-") and ".key" in item[0]
    )
    (cluster.folder / "credentials" / name).write_bytes(content)
    watch.next(lambda record: any(entry["reason"] == "bad signature" for entry in record["measurements"]))
    for log in cluster.logs.glob("*.log"):
        assert "PRIVATE KEY" not in log.read_text() and content.split()[-1].decode() not in log.read_text()


def test_strangers_stay_out_while_estimates_go_on(cluster, make_cluster):
    other_site = make_cluster().folder / "credentials"
    for node in ("gateway-1", "store-1", "estimator-1", "concentrator-1"):
        for credential in (None, other_site / "admin.pem", other_site / "estimator-2.pem"):
            with Link(cluster, node, credential) as link:
                assert not link.is_heard()

    ports = [node["port"] for node in cluster.status()["nodes"]]
    done = threading.Event()

    def knock() -> None:
        while not done.is_set():
            for port in ports:
                with socket.create_connection(("127.0.0.1", port)) as connection:
                    connection.send(b"\x16\x03\x01\x40\x00" + bytes(1000))

    with ExitStack() as stack:
        for port in ports * 40:
            stack.enter_context(socket.create_connection(("127.0.0.1", port)))
        knocker = threading.Thread(target=knock)
        knocker.start()
        stack.callback(knocker.join)
        stack.callback(done.set)
        watch = cluster.watch("--buses", "none")
        wait_for(lambda: sum(record["type"] == "estimate" for record in watch.records()) > 120, "estimates")
        assert all(node["up"] for node in cluster.status(tries=1)["nodes"]) and knocker.is_alive()


def test_strangers_take_no_time_from_the_thread_that_serves_estimates(idle_cluster):
    """Processor time, unlike an age, doesn't depend on how busy the machine is. The benchmark gives ages."""
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    hello = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="x").do_handshake()
    first_flight = hello.read()

    for name in ("gateway-1", "estimator-1", "concentrator-1"):
        node = idle_cluster.node(name)
        address = "127.0.0.1", node["port"]
        threads = Path(f"/proc/{node['pid']}/task")
        listeners = [one for one in threads.iterdir() if (one / "comm").read_text() == "listener\n"]
        assert listeners
        main = threads / str(node["pid"])

        def spent() -> list[int]:
            """Nanoseconds on a processor, of the node's own thread and of those that shake hands."""
            return [sum(int((one / "schedstat").read_text().split()[0]) for one in group)
                    for group in ([main], listeners)]

        with ExitStack() as stack:
            for _ in range(HANDSHAKES_MAX + 100):
                stack.enter_context(socket.create_connection(address))
            with Link(idle_cluster, name, "viewer") as link:
                assert link.is_heard(), "idle strangers must not keep a user out"
            before, began = spent(), time.monotonic()
            for _ in range(300):
                with socket.create_connection(address, PATIENCE_S) as stranger:
                    stranger.sendall(first_flight)
                    assert stranger.recv(1)
            during, span = spent(), time.monotonic() - began
        time.sleep(span)
        flooded, shaking_hands = (after - earlier for earlier, after in zip(before, during))
        calm = spent()[0] - during[0]
        assert flooded < 2 * calm + shaking_hands / 2, name


def test_a_users_name_cannot_take_the_place_of_another_file(idle_cluster):
    before = sorted((idle_cluster.folder / "credentials").iterdir())
    for name in ("../admin", "admin", "store-9", "authority", ""):
        assert idle_cluster.run("user add", name, check=False).returncode != 0
    assert sorted((idle_cluster.folder / "credentials").iterdir()) == before


def test_a_silent_station_keeps_its_old_key(idle_cluster):
    idle_cluster.run("key rotate")
    refusal = idle_cluster.run("key retire", "--wait", 1, check=False)
    assert refusal.returncode == 1 and "ended 0 keys" in refusal.stderr
    assert "end key" not in idle_cluster.run("audit").stdout
    idle_cluster.run("key retire", "--from", "now")
    assert "end key 1" in idle_cluster.run("audit").stdout
