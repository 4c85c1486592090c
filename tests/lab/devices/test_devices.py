"""Reading devices and passing their frames on, under faults that need the lab."""

import math
import os
import shutil
import socket
import struct
import subprocess
import time
from contextlib import ExitStack

import pytest
from circuit import chain, iso
from harness import BINARY, end, free_port, meridian, wait_for
from lab import edit_rows, let_pass, next_second, promise, rows_of, shell, soon
from meter import command, next_frame, split_frames
from plain_device import CONFIGURATION_CHANGING, DATA, SEND_CFG2, START
from shelves import saved_span

SEND_CFG3, INVALID = 6, 0x80
GROUP = "239.1.2.3"


def never(streaming):
    return False


def always(streaming):
    return True


def promise_archived(site, station, start, end, spare=0, patience_s=4):
    soon(lambda: site.lacking(station, start, end) <= spare, patience_s)
    lacking = site.lacking(station, start, end)
    promise(lacking <= spare, f"{lacking} of {(end - start) * site.rate} frames are not in the archive")


def schedule(site, edit):
    """Has a model with that edit of station 1 take effect in half an hour."""
    site.stage("later", lambda model: edit_rows(
        model / "stations.csv", lambda row: edit if row["station"] == "1" else {}))
    site.run("model activate", "later", "--at", iso(time.time() + 1800))


def announce_a_change(meter, station):
    meter.statuses[station] = CONFIGURATION_CHANGING
    time.sleep(0.5)
    meter.statuses[station] = 0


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


def test_removing_a_concentrator_that_is_restarting_loses_no_waiting_frame(lab):
    site = lab.wired(apart=[1], paths=1).begin()
    site.kill(*site.role("store"))
    start, end = let_pass(2)
    time.sleep(3)
    site.kill("concentrator-1")
    site.start(*site.role("store"))
    wait_for(lambda: site.says("ready", *site.role("store")), "the stores")
    removal = site.spawn("roster remove", "concentrator-1")
    soon(lambda: removal.poll() is not None, 10)
    site.launch("concentrator-1")
    promise_archived(site, 1, start, end)
    assert removal.wait(120) == 0


def serve(site, *words):
    """Starts `output` or `forward`. Returns its port."""
    notice = site.logs / f"stream-{(port := free_port())}.txt"
    site.spawn(*words, "--port", port, output=notice)
    time.sleep(2)
    wait_for(lambda: f":{port}" in notice.read_text(), "it to listen")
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
    done, described, frames = raw_export(site, *site.let_be_saved(1, 1, 2)), {}, {1: 0, 2: 0}
    for frame in split_frames(done.stdout):
        if frame[1] == DATA:
            frames[described[frame[4:6]]] += 1
        else:
            described[frame[4:6]] = int.from_bytes(frame[36:38], "big")
    promise(done.returncode or frames[1] == frames[2] > 0,
            f"each sent 10 frames, and a reader finds {frames}")


def test_a_new_concentrator_does_not_split_a_pdc_that_takes_one_client(lab):
    site = lab.wired(chain(6), paths=1)
    site.meters[1].clients_max, site.meters[1].serves_newest = 1, True
    site.begin().run("roster add", "concentrator")
    site.start("concentrator-4")
    time.sleep(7)
    start, stop = let_pass(4)
    for station in site.meters:
        promise_archived(site, station, start, stop, spare=1, patience_s=0)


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


def promise_both_paths_after_hang_ups(lab, times, pause_s, rest_s=0):
    site = lab.wired(rate=60).begin()
    for _ in range(times):
        site.meters[1].hangs_up = True
        time.sleep(pause_s)
    time.sleep(rest_s)
    wait_for(lambda: not site.lacking(1, *let_pass(2)), "the device to be read again")
    start = next_second()
    site.kill("concentrator-1")
    time.sleep(3)
    promise_archived(site, 1, start, start + 2, patience_s=2)


def test_a_device_that_has_hung_up_more_than_once_a_second_keeps_both_paths(lab):
    promise_both_paths_after_hang_ups(lab, 5, 0.7, rest_s=4)


def test_frames_that_are_stamped_ahead_are_archived(lab):
    site = lab.wired(apart=[1]).begin()
    site.meters[1].clock_error_s = 3
    start, stop = let_pass(1)
    site.meters[1].silent = True
    time.sleep(3)
    promise_archived(site, 1, start + 3, stop + 3)
    rows = rows_of(site.query("export", start + 3, stop + 3, "--stations", 1))
    assert {row["quality"] for row in rows} == {"stamp far from now"}


def test_an_agent_that_restarts_loses_only_its_downtime_and_completeness_says_so(lab):
    site = lab.wired(by_agent=[1]).begin()
    start = next_second()
    time.sleep(0.5)
    killed = time.time()
    site.agents[1].kill()
    time.sleep(1)
    site.spawn("agent", 1, site.meters[1].address)
    downtime = time.time() - killed
    _, end = let_pass(2)
    promise_archived(site, 1, start, end, spare=(downtime + 0.3) * site.rate)
    [report] = rows_of(site.query("completeness", start, end, "--stations", 1))
    assert int(report["due"]) - int(report["present"]) == site.lacking(1, start, end) > 0


def test_a_killed_agents_successor_marks_what_it_misread(lab):
    site = lab.wired(pushing=[1], by_agent=[1])
    meter = site.meters[1]
    meter.push_to = [4713]
    agent = site.spawn("agent", 1, meter.address)
    site.begin()
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "the device to be read")
    meter.describes = never
    span = let_pass(1)
    time.sleep(2)
    agent.kill()
    agent.wait()
    site.spawn("agent", 1, meter.address)
    meter.forge = lambda station, readings: dict(zip(reversed(readings), readings.values()))
    meter.describes = always

    def is_marked():
        rows = rows_of(site.query("export", *span, "--stations", 1))
        return rows and all(row["quality"] == "unknown configuration" for row in rows)

    promise(soon(is_marked, 15), "frames that may have been misread have no remark")


def test_frames_that_are_held_past_a_change_of_model_go_by_their_own(lab):
    site = lab.wired(pushing=[1, 2]).begin()
    meter = site.meters[1]
    meter.forge = lambda station, readings: readings | {"V": 1 + station / 1000}
    site.stage("swapped", lambda folder: edit_rows(folder / "stations.csv", lambda row: {
        "address": f"{row['address']}&pmu={3 - int(row['station'])}"} if row["station"] != "3" else {}))
    meter.describes = never
    announce_a_change(meter, 1)
    span = let_pass(1)
    site.change_model("model activate", "swapped")
    for name in ("initial", "swapped", "initial", "swapped"):  # More than a node keeps at hand.
        site.change_model("model activate", name)
    time.sleep(3)
    meter.describes = always
    promise_archived(site, 1, *span, patience_s=10)
    rows = rows_of(site.query("export", *span, "--stations", 1, "--channels", "V"))
    assert {round(float(row["magnitude"]), 3) for row in rows} == {1.001}


def boot_agent_an_hour_ahead(lab, site, folder, **how):
    end(site.agents[1])
    site.give_clocks("agent")(3600)
    agent = subprocess.Popen([BINARY, "agent", folder, "1", site.meters[1].address],
                             env=os.environ | site.environments["agent"], **how)
    lab.callback(agent.kill)
    return agent


@pytest.mark.parametrize("how", ["from the site", "from a bundle", "cut off"])
def test_an_agent_that_boots_with_its_clock_ahead_runs_until_its_station_becomes_plain(lab, how):
    site = lab.wired(by_agent=[1]).begin()
    schedule(site, {"address": site.meters[1].address})
    folder = site.run("bundle", "--stations", 1).stdout.strip() if how == "from a bundle" else site.folder
    away = ["concentrator-1", "concentrator-2", "concentrator-3"] if how == "cut off" else []
    site.kill(*away)
    agent = boot_agent_an_hour_ahead(lab, site, folder)
    promise(not soon(lambda: agent.poll() is not None, 4), "it exits half an hour early")
    for name in away:
        site.start(name)
    wait_for(lambda: not site.lacking(1, *let_pass(1)), "its frames")


def test_an_agent_that_boots_with_its_clock_ahead_keeps_todays_concentrators(lab):
    site = lab.wired(by_agent=[1]).begin()
    schedule(site, {"concentrators": "concentrator-3", "paths": "1"})
    log = site.logs / "agent-ahead.log"
    with log.open("w") as file:
        boot_agent_an_hour_ahead(lab, site, site.folder, stderr=file)
    promise(soon(lambda: "streaming to concentrator-1 concentrator-2" in log.read_text(), 20),
            "it goes by the later model's list")


def test_an_agent_whose_station_has_become_plain_as_scheduled_does_not_start(lab):
    site = lab.wired(by_agent=[1]).begin()
    site.stage("later", lambda model: edit_rows(model / "stations.csv", lambda row: {
        "address": site.meters[1].address} if row["station"] == "1" else {}))
    due = time.time() + 8
    site.run("model activate", "later", "--at", iso(due))
    end(site.agents[1])
    time.sleep(max(due + 1 - time.time(), 0))
    assert "has an address" in site.run("agent", 1, site.meters[1].address, check=False).stderr


def test_an_agent_that_boots_with_its_clock_ahead_uses_no_future_model(lab):
    site = lab.wired(chain(3, signed=(1,))).begin()
    schedule(site, {"signed": "no"})
    boot_agent_an_hour_ahead(lab, site, site.folder)
    options = "--stations", 1, "--format", "frames"
    rows = wait_for(lambda: rows_of(site.query("export", *let_pass(1), *options)), "its frames")
    judgements = {row["judgement"] for row in rows}
    promise(judgements == {"verified"}, f"it must sign for half an hour yet, and frames are {judgements}")


def test_output_and_comtrade_name_the_stations_nominal_frequency_and_not_the_models(lab):
    site = lab.wired()
    meridian("import", lab.folder / "model/grid.m", "--hz", 50, "--out", site.folder / "grid.m")
    port = serve(site.begin(), "output", "--buses", 1, "--status", "contested")
    reader = ask(lab, port, START)
    wait_for(lambda: struct.unpack_from(">f", next_valid_data(reader), 24)[0] > 59, "a frequency")
    promise(next_frame(ask(lab, port, SEND_CFG2))[-7] == 0, "its configuration says 50 Hz")
    span = *saved_span(site), "--stations", 1
    site.query("export", *span, "--format", "comtrade", "--out", site.logs).check_returncode()
    promise((site.logs / "station-1.cfg").read_text().splitlines()[-9] == "60", "the record says 50 Hz")
