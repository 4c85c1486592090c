"""Open bugs in reading devices, and in passing their frames on."""

import math
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
from contextlib import ExitStack, suppress

import pytest
from circuit import chain, is_misleading, iso, polar
from harness import BINARY, end, meridian, read_rows, wait_for
from lab import FIRST_GROUP, USUAL_TIMES, bus_of, estimates, following, let_pass, next_second, promise
from lab import rows_of, shell, soon
from meter import command, next_frame, split_frames
from plain_device import CONFIGURATION_CHANGING, DATA, SEND_CFG2, START, STOP, PlainDevice
from test_known_values import behind_a_breaker, tripped

CFG1, SEND_CFG3, INVALID = 0x21, 6, 0x80
GROUP = "239.1.2.3"


def never(streaming):
    return False


def always(streaming):
    return True


def only_while_stopped(streaming):
    return not streaming


def promise_archived(site, station, start, end, spare=0, patience_s=4):
    soon(lambda: site.lacking(station, start, end) <= spare, patience_s)
    lacking = site.lacking(station, start, end)
    promise(lacking <= spare, f"{lacking} of {(end - start) * site.rate} frames are not in the archive")


def test_frames_that_await_a_configuration_outlive_a_hang_up(lab):
    site = lab.wired(apart=[1]).begin()
    meter, start = site.meters[1], next_second()
    meter.describes, meter.statuses[1] = never, CONFIGURATION_CHANGING
    time.sleep(2)
    meter.hangs_up = True
    wait_for(lambda: not meter.hangs_up, "the hang-up")
    meter.describes, meter.statuses[1] = always, 0
    promise_archived(site, 1, start, start + 2, spare=2)


def announce_a_change(meter, station):
    meter.statuses[station] = CONFIGURATION_CHANGING
    time.sleep(0.5)
    meter.statuses[station] = 0


def test_two_changes_in_a_pdc_cost_its_other_stations_nothing(lab):
    site = lab.wired(pushing=[1, 2, 3]).begin()
    pdc = site.meters[1]
    pdc.describes = never
    changed = set()
    pdc.forge = lambda station, readings: dict(reversed(readings.items())) if station in changed else readings
    announce_a_change(pdc, 1)
    changed.add(1)
    start, stop = let_pass(2)
    announce_a_change(pdc, 2)
    changed.add(2)
    time.sleep(1)
    pdc.describes = always
    promise_archived(site, 3, start, stop)


def test_a_fast_device_loses_no_frame_while_its_configuration_is_awaited(lab):
    site = lab.wired(pushing=[1], rate=240)
    site.launch(*site.role("store", "concentrator"))
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the device to be read")
    site.meters[1].describes = never
    announce_a_change(site.meters[1], 1)
    start, stop = let_pass(32)
    site.meters[1].describes = always
    promise_archived(site, 1, start, stop, patience_s=10)


def test_frames_that_await_a_configuration_outlive_their_agent(lab):
    site = lab.wired(pushing=[1], by_agent=[1])
    meter = site.meters[1]
    meter.push_to = [4713]
    agent = site.spawn("agent", 1, meter.address)
    site.begin()
    meter.describes = never
    announce_a_change(meter, 1)
    span = let_pass(2)
    end(agent)
    site.spawn("agent", 1, meter.address)
    meter.describes = always
    promise_archived(site, 1, *span, patience_s=6)


def test_a_device_that_describes_itself_only_while_stopped_loses_nothing_to_a_notice(lab):
    site = lab.wired(apart=[1]).begin()
    start = next_second()
    site.meters[1].describes, site.meters[1].statuses[1] = only_while_stopped, CONFIGURATION_CHANGING
    time.sleep(6)
    promise_archived(site, 1, start, start + 5, spare=5)


def test_a_device_that_streams_unasked_and_describes_itself_only_while_stopped_is_read(lab):
    meter = lab.meter(chain(3), [1], 10)
    meter.describes, meter.streams_unasked = only_while_stopped, True
    done = meridian("probe", meter.address, "--seconds", 1, "--timeout", 6, check=False)
    promise(done.returncode == 0, done.stderr)


def lacks(record, station):
    return any(one.get("station") == station and "channel" not in one for one in record["measurements"])


def test_live_frames_go_on_while_an_agents_disk_stalls(lab):
    site = lab.wired(by_agent=[1]).begin()
    start = time.time()
    lab.hang_disks(site.agents[1])
    time.sleep(5)
    first = [one for one in estimates(site.feed.records(), start) if one["version"] == 1]
    absent = sum(lacks(one, 1) for one in first)
    promise(absent < 10, f"the station is absent from {absent} of {len(first)} estimates")


def make_field_link(lab):
    lab.needs("ip")
    shell("ip link add field up type veth peer name far")
    shell("ip link set far up")
    shell("ip address add 192.0.2.1/24 dev field")


def multicaster(lab, port=0):
    sender = lab.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    sender.bind(("192.0.2.1", port))
    return sender


def test_a_multicast_device_is_read_again_after_its_interface_is_remade(lab):
    make_field_link(lab)
    site = lab.wired(pushing=[1], by_agent=[1])
    site.spawn("agent", 1, f"push://192.0.2.1?data_port=4800&group={GROUP}")

    def is_joined():
        return GROUP in subprocess.check_output("ip maddress show dev field".split(), text=True)

    wait_for(is_joined, "the agent to join the group")
    shell("ip link delete field")
    make_field_link(lab)
    promise(soon(is_joined, 20), "20 s later, the agent hasn't joined the device's group again")


def test_a_multicast_device_that_answers_the_asker_is_read(lab):
    make_field_link(lab)
    meter, device = lab.meter(chain(3), [1], 10), multicaster(lab, 4713)
    device.settimeout(0.1)
    probe = subprocess.Popen([
        BINARY, "probe", f"udp://192.0.2.1?data_port=4800&group={GROUP}", "--seconds", "1", "--timeout", "5"
    ])
    lab.callback(probe.kill)
    asked = 0
    while probe.poll() is None:
        number = int(time.time() * meter.rate)
        try:
            request, asker = device.recvfrom(18)
            asked += request[15] == SEND_CFG2 and bool(device.sendto(meter._configuration(number), asker))
        except TimeoutError:
            device.sendto(meter.measure(number), (GROUP, 4800))
    assert asked
    promise(probe.returncode == 0, f"the device answered {asked} requests, and the probe hasn't read it")


@pytest.mark.parametrize("dismissal", ["roster remove", "ban"])
def test_a_dismissed_concentrator_that_boots_again_leaves_its_devices_alone(lab, dismissal):
    site = lab.wired(apart=[1], paths=1)
    site.meters[1].clients_max, site.meters[1].serves_newest = 1, True
    site.begin().kill("concentrator-1")
    shutil.copytree(site.folder, site.logs / "old", ignore=shutil.ignore_patterns("*-?"))
    site.run(dismissal, "concentrator-1")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "its successor")
    site.launch("concentrator-1", folder=site.logs / "old")
    time.sleep(4)
    promise_archived(site, 1, *let_pass(5), spare=2, patience_s=0)


def test_copies_that_read_the_same_are_the_same(lab):
    site = lab.wired(pushing=[1])
    twin = lab.meter(chain(3), [1], site.rate, push=True)
    twin.push_to = [site.meters[1].push_to.pop()]
    site.begin()
    twin.name = "RENAMED"
    time.sleep(2)
    named = estimates(following(site.feed, 1))[-1]["measurements"]
    promise(not named, f"one path has another station name, and the estimate names {named}")


def test_a_breaker_bit_that_the_frames_lack_is_named(lab):
    site = lab.wired(behind_a_breaker(), pushing=[101]).begin()
    site.meters[101].forge_bits = lambda bits: {name + "_": closed for name, closed in bits.items()}
    named = estimates(following(site.feed, 3))[-1]["measurements"]
    promise(any("breaker" in one for one in named), "the device has renamed it, and nothing is named")


def test_a_labelled_breaker_bit_is_used_though_no_bit_is_called_valid(lab):
    site = lab.wired(behind_a_breaker(), pushing=[101]).begin()
    site.meters[101].valid_bits = 0
    time.sleep(2)
    site.become(after := tripped(behind_a_breaker(), (101, 102)))
    behind = bus_of(estimates(following(site.feed, 1))[-1], 102)
    promise(not is_misleading(behind, after.voltage[102]), f"the open breaker is ignored: {behind}")


def serve(site, *words):
    """Starts `output` or `forward`. Returns its port."""
    with socket.create_server(("127.0.0.1", 0)) as spare:
        port = spare.getsockname()[1]
    site.spawn(*words, "--port", port)
    time.sleep(2)
    return port


def ask(lab, port, *codes):
    client = lab.enter_context(socket.create_connection(("127.0.0.1", port), 10))
    client.sendall(b"".join(command(1, code) for code in codes))
    return lab.enter_context(client.makefile("rb"))


def next_valid_data(reader):
    return wait_for(lambda: (frame := next_frame(reader))[1] >> 4 == 0 and frame[14] < INVALID and frame,
                    "data")


def test_forward_gives_the_same_analog_value_through_cfg_3(lab):
    site = lab.wired()
    site.meters[1].analogs = [(425, 1000)]
    reader = ask(lab, serve(site.begin(), "forward", "--stations", 1), SEND_CFG3, START)
    configuration, data = next_frame(reader), next_valid_data(reader)
    scale, offset = struct.unpack(">ff", configuration[-37:-29])
    is_float = configuration[42 + configuration[22]] & 0b100
    value, = struct.unpack(">f", data[-6:-2]) if is_float else struct.unpack(">h", data[-4:-2])
    promise(scale * value + offset == 425,
            f"the device sent 425, and the client reads {scale * value + offset}")


def test_forward_sends_no_filler_when_the_roster_changes(lab):
    site = lab.simulated(rate=60).begin()
    stations = ",".join(map(str, range(1, 30)))
    reader = ask(lab, serve(site, "forward", "--stations", stations, "--wait-ms", 500), START)
    next_valid_data(reader)
    not_a_number = struct.pack(">f", math.nan)
    for _ in range(3):
        site.run("roster add", "concentrator")
        site.launch(site.status()["nodes"][-1]["name"])
        frames = [next_frame(reader) for _ in range(7 * site.rate)]
        filled = sum(frame[1] >> 4 == 0 and not_a_number * 2 in frame for frame in frames)
        promise(not filled, f"{filled} frames have filler for stations that never stopped")


def test_output_sends_no_contested_frequency_by_default(lab):
    site = lab.wired(chain(2))
    site.meters[1].claimed_hz = {2: 58}
    assert site.begin().feed.next()["frequencies"][0]["status"] == "contested"
    reader = ask(lab, serve(site, "output", "--buses", 1, "--status", "contested"), START)
    hz, = struct.unpack_from(">f", next_valid_data(reader), 24)
    promise(math.isnan(hz), f"it sends {hz} Hz")


def test_output_lets_go_of_clients_that_have_vanished(lab):
    port = serve(lab.wired().begin(), "output", "--buses", 1)
    lab.needs("nft")
    with ExitStack() as vanishing:
        for _ in range(8):
            next_frame(ask(vanishing, port, SEND_CFG2))
        lab.firewall(f"tcp dport {port} drop;")
    shell(f"ss --kill dport = :{port}")
    lab.heal()

    def is_served():
        try:
            return ask(lab, port, SEND_CFG2).read(4)
        except ConnectionError:
            return False

    promise(soon(is_served, 30), "30 s after eight clients vanished, a new one is turned away")


def raw_export(site, start, stop):
    return subprocess.run([BINARY, "export", site.folder, "--from", iso(start), "--to", iso(stop),
                           "--format", "c37118"], capture_output=True)


def test_a_c37118_export_keeps_two_devices_with_one_stream_id_apart(lab):
    site = lab.wired(chain(2), apart=[1, 2], streams={2: 1}).begin()
    done, described, frames = raw_export(site, *let_pass(1)), {}, {1: 0, 2: 0}
    for frame in split_frames(done.stdout):
        if frame[1] == DATA:
            frames[described[frame[4:6]]] += 1
        else:
            described[frame[4:6]] = int.from_bytes(frame[36:38], "big")
    promise(done.returncode or frames[1] == frames[2] > 0,
            f"each sent 10 frames, and a reader finds {frames}")


def test_a_c37118_export_tells_of_conflicts(lab):
    site = lab.wired(apart=[1]).begin()
    meter, start = site.meters[1], next_second()
    time.sleep(0.5)
    meter.statuses[1] = 1
    meter.extra = [meter.measure(start * site.rate + 1)]
    wait_for(lambda: "conflict" in site.query("export", start, start + 1).stdout, "the conflict")
    done = raw_export(site, start, start + 1)
    promise(done.returncode or b"conflict" in done.stdout.lower(),
            "it exits with 0, and the stream has no mark")


def test_a_clock_that_is_half_a_second_behind_is_not_exported_as_good(lab):
    site = lab.wired(apart=[1])
    for meter in site.meters.values():
        meter.hz = 60.05
    site.begin().meters[1].behind = site.rate // 2
    time.sleep(2)
    rows = rows_of(site.query("export", *let_pass(1), "--channels", "V"))
    angles = {row["time"]: float(row["angle"]) for row in rows if row["station"] == "3"}
    wrong = [row for row in rows if row["station"] == "1" and not row["quality"]
             and abs(polar(1, row["angle"]) - polar(1, angles[row["time"]])) > 0.05]
    assert len(angles) == site.rate
    promise(not wrong, f"{len(wrong)} rows are 9 degrees off, with no remark")


def test_frames_that_are_stamped_ahead_are_archived(lab):
    site = lab.wired(apart=[1]).begin()
    site.meters[1].clock_error_s = 3
    start, stop = let_pass(1)
    site.meters[1].silent = True
    time.sleep(3)
    promise_archived(site, 1, start + 3, stop + 3, patience_s=2)


def test_a_device_with_one_path_loses_no_frame_to_a_dead_concentrator(lab):
    site = lab.wired(paths=1, rate=60, **USUAL_TIMES).begin()
    start = next_second()
    site.kill("concentrator-1")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "a stand-in")
    promise_archived(site, 1, start, start + 2, patience_s=0)


def test_a_device_whose_configuration_keeps_changing_in_trifles_loses_no_frame(lab):
    site = lab.wired(pushing=[1]).begin()
    start = next_second()
    for count in range(20):  # At least half of these fall in one window.
        site.meters[1].name = f"SUB {count}"
        time.sleep(1)
    promise_archived(site, 1, start, start + 20)


def test_a_damaged_size_field_costs_only_its_frame(lab):
    site = lab.wired(by_agent=[1]).begin()
    meter, start = site.meters[1], next_second()
    damaged = bytearray(meter.measure(start * site.rate))
    damaged[2] ^= 0x40
    meter.extra = [damaged]
    time.sleep(5)
    promise_archived(site, 1, start, start + 4, spare=1, patience_s=2)


def test_a_pushed_change_that_is_announced_as_it_happens_is_not_misread(lab):
    site = lab.wired(pushing=[1], rate=60)
    device = PlainDevice(1, [1], push=True)
    lab.callback(device.close)
    device.push_to, site.meters[1].push_to = site.meters[1].push_to, []
    site.launch(*site.role("store", "concentrator"))
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the device to be read")
    start = next_second()
    time.sleep(0.1)
    device.status, device._scale = CONFIGURATION_CHANGING, round(1.015 * device._scale)
    let_pass(1)
    rows = rows_of(site.query("export", start, start + 1, "--stations", 1))
    wrong = [row for row in rows if not row["quality"] and abs(float(row["magnitude"]) - 1.02) > 0.01]
    assert rows
    promise(not wrong, f"{len(wrong)} rows are 1.5% off, with no remark")


def test_a_rolling_restart_keeps_a_pushing_device_in_the_estimates(lab):
    site = lab.wired(pushing=[1])
    site.up()
    site.wait_ready()
    watch = site.watch()
    watch.next(lambda record: not lacks(record, 1))
    site.meters[1].describes, start = never, time.time()  # Its configurations are a minute apart.
    restart = site.spawn("restart", "concentrator-1", "concentrator-2", "--pause", 0.5)
    soon(lambda: restart.poll() is not None, 15)
    time.sleep(3)
    absent = sum(lacks(one, 1) for one in estimates(watch.records(), start))
    promise(absent < 10, f"the station is absent from {absent} estimates")


def test_a_device_that_has_restarted_a_few_times_keeps_both_paths(lab):
    site = lab.wired(rate=60).begin()
    for _ in range(6):
        site.meters[1].hangs_up = True
        time.sleep(2)
    time.sleep(5)
    start = next_second()
    site.kill("concentrator-1")
    time.sleep(3)
    promise_archived(site, 1, start, start + 2, patience_s=2)


def test_a_new_concentrator_does_not_split_a_pdc_that_takes_one_client(lab):
    site = lab.wired(chain(6), paths=1)
    site.meters[1].clients_max, site.meters[1].serves_newest = 1, True
    site.begin().run("roster add", "concentrator")
    site.start("concentrator-4")
    time.sleep(7)
    start, stop = let_pass(4)
    for station in site.meters:
        promise_archived(site, station, start, stop, spare=1, patience_s=0)


def test_a_plan_signs_no_plain_device(lab):
    site = lab.wired(chain(6))
    meridian("plan", site.folder, "--budget", 3, "--seconds", 1, "--out", lab.folder / "plan")
    signed = [row for row in read_rows(lab.folder / "plan" / "stations.csv") if row["signed"] != "no"]
    promise(not any(row["address"] for row in signed),
            f"{len(signed)} devices that can't sign are to be signed")


def test_a_reload_of_the_agent_leaves_no_misread_frame_unmarked(lab):
    site = lab.wired(pushing=[1], by_agent=[1], rate=60)
    device = PlainDevice(1, [1], push=True)
    lab.callback(device.close)
    device.push_to, site.meters[1].push_to = [4713], []
    agent = site.spawn("agent", 1, device.address)
    site.launch(*site.role("store", "concentrator"))
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the device to be read")
    describe, device._configuration = device._configuration, lambda number: b""
    agent.send_signal(signal.SIGUSR2)
    span = let_pass(2)
    device._scale = round(1.1 * device._scale)
    time.sleep(1)
    device._configuration = describe
    rows = wait_for(
        lambda: not site.lacking(1, *span) and rows_of(site.query("export", *span, "--stations", 1)),
        "the frames")
    wrong = [row for row in rows if not row["quality"] and abs(float(row["magnitude"]) - 1.02) > 0.01]
    promise(not wrong, f"{len(wrong)} rows are 10% off, with no remark")


def serve_one_udp_stream(device, meter):
    """Its data go to whoever last turned them on, and anyone can turn them off."""
    device.settimeout(0.01)
    reader, sent = None, 0
    with suppress(OSError):
        while True:
            number = int(time.time() * meter.rate)
            with suppress(TimeoutError):
                request, asker = device.recvfrom(18)
                if request[15] == SEND_CFG2:
                    device.sendto(meter._configuration(number), asker)
                reader = {START: asker, STOP: None}.get(request[15], reader)
            if reader and number > sent:
                device.sendto(meter.measure(sent := number), reader)


def test_a_udp_device_with_one_stream_is_read_steadily_after_a_failover(lab):
    device = lab.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    device.bind(("127.0.0.1", 0))
    site = lab.wired(apart=[1], paths=1, addresses={1: f"udp://127.0.0.1:{device.getsockname()[1]}"})
    threading.Thread(target=serve_one_udp_stream, args=(device, site.meters[1]), daemon=True).start()
    site.begin().kill("concentrator-1")
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "a stand-in")
    site.start("concentrator-1")
    time.sleep(6)
    promise_archived(site, 1, *let_pass(8), spare=4, patience_s=0)


def test_forward_follows_a_new_key_with_only_the_concentrators_in_reach(lab):
    site = lab.simulated("--signed-share", 1).begin()
    site.nodes["forward"] = {"id": 0, "role": "", "link_port": 4712}
    site.cut(["forward"], site.role("estimator", "store", "gateway"))
    forward = subprocess.Popen([BINARY, "forward", site.folder, "--stations", "1", "--wait-ms", "500"],
                               group=FIRST_GROUP)
    lab.callback(forward.kill)

    def connect():
        with suppress(ConnectionRefusedError):
            return ask(lab, 4712, START)

    next_valid_data(wait_for(connect, "it to listen"))
    site.run("key rotate", 1)
    time.sleep(15)
    reader = connect()
    fillers = sum(frame[1] >> 4 == 0 and frame[14] >= INVALID
                  for frame in (next_frame(reader) for _ in range(20)))
    assert not site.lacking(1, *let_pass(1))
    promise(fillers < 10, f"{fillers} of 20 frames are filler, though the archive has the station")


def test_held_frames_wait_for_the_kind_of_configuration_that_fits_them(lab):
    site = lab.wired(pushing=[1], by_agent=[1])
    meter = site.meters[1]
    meter.push_to = [4713]
    agent = site.spawn("agent", 1, meter.address)
    site.begin()
    meter.describes = never
    agent.send_signal(signal.SIGUSR2)
    span = let_pass(2)
    able = lab.meter(chain(3), [1], site.rate)  # A CFG-1 lists all that the device could send.
    able.forge = lambda station, readings: readings | {"SPARE": 0j}
    number = int(time.time() * site.rate)
    meter._socket.sendto(able._frame(CFG1, number, able._configuration(number)[14:-2]), ("127.0.0.1", 4713))
    meter.describes = always
    promise_archived(site, 1, *span)
