"""A plain device that measures a `Circuit`, and has the habits that tests give it."""

from __future__ import annotations

import binascii
import cmath
import math
import os
import socket
import struct
import time
import threading
from collections import defaultdict
from contextlib import suppress

from plain_device import CFG2, DATA, SEND_CFG2, TIME_BASE, VOLTS_A_UNIT, PlainDevice

AMPS_A_UNIT = 100e6 / (3 * VOLTS_A_UNIT)
FLOAT_PHASORS_AND_FREQUENCY = 0b1010
CFG3 = 0x52


class Meter(PlainDevice):
    def __init__(self, circuit, stations, rate, push=False, stream=None):
        self.circuit = circuit
        self.name = "SUB"
        self.hz = 60.0  # That of the grid, by which phasors turn.
        self.pmu_ids = {}  # By station, where they differ.
        self.claimed_hz = {}
        self.statuses = defaultdict(int)
        self.forge = lambda station, readings: readings
        self.forge_bits = lambda bits: bits
        self.valid_bits = 0xFFFF
        self.analogs = []  # Each is a whole number, and its unit in the configuration.
        self.behind = 0  # Frames by which its stamps are behind.
        self.silent = False
        self.describes = lambda streaming: True
        self.streams_unasked = False
        self.hangs_up = False
        self.extra = []  # Frames that go out with the next one.
        self.sent_late = set()
        super().__init__(stream or stations[0], stations, rate, push=push)

    def _run(self):
        with suppress(PermissionError):  # Nodes raise their own priority, and would make its frames late.
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -20)
        super()._run()

    def _configuration(self, number):
        if not self._clients and not self.describes(True):
            return b""
        body = struct.pack(">IH", TIME_BASE, len(self.stations))
        for station in self.stations:
            phasors = list(self.forge(station, self.circuit.readings(station)))
            bits = list(self.forge_bits(self.circuit.bits(station)))
            labels = phasors + [f"A{n}" for n in range(len(self.analogs))] + bits + [""] * (-len(bits) % 16)
            body += struct.pack(">16s5H", self.name.encode().ljust(16), self.pmu_ids.get(station, station),
                                FLOAT_PHASORS_AND_FREQUENCY, len(phasors), len(self.analogs), bool(bits))
            body += "".join(label.ljust(16) for label in labels).encode()
            body += b"".join(struct.pack(">BxH", label[0] != "V", 1) for label in phasors)
            body += b"".join(struct.pack(">I", unit) for _, unit in self.analogs)
            body += struct.pack(">HH", 0, self.valid_bits) * bool(bits) + bytes(4)
        return self._frame(CFG2, number, body + struct.pack(">h", self.rate))

    def turn(self, seconds):
        """A signed phasor that repeats isn't used, so where there are any, all vary in their last bits."""
        ripple = 3e-7 * (round(seconds * self.rate) % 61) if self.circuit.signed else 0
        return (1 + ripple) * cmath.exp(2j * math.pi * (self.hz - 60) * (seconds % 1000))

    def measure(self, number):
        body, circuit, turn = b"", self.circuit, self.turn(number / self.rate)
        for station in self.stations:
            body += struct.pack(">H", self.statuses[station])
            turned = {label: value * turn for label, value in circuit.readings(station).items()}
            for label, value in self.forge(station, turned).items():
                value *= VOLTS_A_UNIT if label[0] == "V" else AMPS_A_UNIT
                body += struct.pack(">ff", value.real, value.imag)
            body += struct.pack(">ff", self.claimed_hz.get(station, self.hz), 0)
            body += b"".join(struct.pack(">h", value) for value, _ in self.analogs)
            if bits := self.forge_bits(circuit.bits(station)):
                body += struct.pack(">H", sum(closed << place for place, closed in enumerate(bits.values())))
        return self._frame(DATA, number - self.behind, body)

    def _data(self, number):
        if time.time() - number / self.rate > 0.29:  # Its thread can stall while a site starts.
            self.sent_late.add(number)
        if self.hangs_up:
            self.hangs_up = False
            for client in list(self._clients):
                self._drop(client)
        extra, self.extra = self.extra, []
        return b"" if self.silent else b"".join(extra) + self.measure(number)

    def _serve(self, ready, number):
        if ready is self._socket:
            known = set(self._clients)
            super()._serve(ready, number)
            self._clients.update(dict.fromkeys(self._clients.keys() - known, self.streams_unasked))
            return
        try:
            if ready.recv(18, socket.MSG_PEEK)[15:16] == bytes([SEND_CFG2]):
                if not self.describes(self._clients[ready]):
                    ready.recv(18)
                    return
        except OSError:
            pass  # The base class drops the client.
        super()._serve(ready, number)


class KilovoltMeter(Meter):
    """Sends its floats in kV and kA, and says so in a CFG-3."""

    def _configuration(self, number):
        body = struct.pack(">HIH", 0, TIME_BASE, len(self.stations))
        for station in self.stations:
            labels = list(self.circuit.readings(station))
            body += b"\3SUB" + struct.pack(">H16x4H", station, FLOAT_PHASORS_AND_FREQUENCY, len(labels), 0, 0)
            body += b"".join(bytes([len(label)]) + label.encode() for label in labels)
            body += b"".join(struct.pack(">2xBxff", 1 if label == "V" else 9, 1000, 0) for label in labels)
            body += struct.pack(">12xc12x", b"P")
        return self._frame(CFG3, number, body + struct.pack(">h", self.rate))

    def turn(self, seconds):
        return super().turn(seconds) / 1000


def command(stream, code):
    frame = struct.pack(">HHH8xH", 0xAA41, 18, stream, code)
    return frame + struct.pack(">H", binascii.crc_hqx(frame, 0xFFFF))


def split_frames(data):
    while data:
        size = int.from_bytes(data[2:4], "big")
        yield data[:size]
        data = data[size:]


def next_frame(reader):
    head = reader.read(4)
    assert len(head) == 4, "the stream ended"
    return head + reader.read(int.from_bytes(head[2:], "big") - 4)
