"""An STTP publisher of a circuit's stations, with the habits that tests give it."""

import cmath
import gzip
import math
import socket
import struct
import threading
import time
import uuid
from contextlib import suppress

from meter import AMPS_A_UNIT
from plain_device import VOLTS_A_UNIT
from sttp_client import DATA, FAILED, INDEX, METADATA, MODES, SUBSCRIBE, SUCCEEDED, UNIX_EPOCH_TICKS

CONFIRM_INDEX, CHANGED = 0x0A, 0x8A
COMPACT, SECOND_INDEX = 0x02, 0x10


def guid(*words):
    return uuid.uuid5(uuid.NAMESPACE_URL, str(words))


def element(name, **fields):
    return f"<{name}>" + "".join(f"<{key}>{text}</{key}>" for key, text in fields.items()) + f"</{name}>"


class Source:
    """`signals` has each one's kind and value by (station, suffix). `lags` are counted in frames."""

    def __init__(self, circuit, rate=10):
        self.rate = self.stated_rate = rate
        self.signals, self.lags = {}, {}
        self.strides = {}  # Signals that come only with every nth frame.
        self.sent_twice = set()
        self.more_metadata, self.metadata_s = "", 0
        self.greets, self.awaits_confirmation = True, True
        self.refuses_metadata = self.refuses_refreshes = False
        self.tls = None
        self._senders, self._links = [], []
        self.become(circuit)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self._aside(self._accept)

    def become(self, circuit):
        """Announces a change of the metadata, before the first new value."""
        self.circuit = circuit
        for send in self._senders:
            with suppress(OSError):
                send(CHANGED, SUBSCRIBE)
        for station in circuit.meters:
            self.signals |= {(station, "SF"): ("FLAG", 0), (station, "FQ"): ("FREQ", 60)}
            for place, (label, value) in enumerate(circuit.readings(station).items(), 1):
                size, angle = cmath.polar(value * (VOLTS_A_UNIT if label == "V" else AMPS_A_UNIT))
                self.signals[station, f"PM{place}"] = f"{label[0]}PHM", size
                self.signals[station, f"PA{place}"] = f"{label[0]}PHA", math.degrees(angle)

    def hang_up(self):
        for link in list(self._links):
            with suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)

    def address(self, station):
        return f"sttp://127.0.0.1:{self.listener.getsockname()[1]}?device=S{station}"

    @staticmethod
    def _aside(work, *arguments):
        def run():
            with suppress(OSError):
                work(*arguments)

        threading.Thread(target=run, daemon=True).start()

    def _accept(self):
        while True:
            self._aside(self._serve, self.listener.accept()[0])

    def _metadata(self):
        text = self.more_metadata
        stated = {"FramesPerSecond": self.stated_rate} if self.stated_rate else {}
        for station in self.circuit.meters:
            text += element("DeviceDetail", UniqueID=guid(station), Acronym=f"S{station}", AccessID=station,
                            Enabled="true", **stated)
            for place, label in enumerate(self.circuit.readings(station), 1):
                text += element("PhasorDetail", DeviceAcronym=f"S{station}", Label=label, Type=label[0],
                                Phase="+", SourceIndex=place)
        for number, ((station, suffix), (kind, _)) in enumerate(self.signals.items()):
            text += element("MeasurementDetail", DeviceAcronym=f"S{station}", ID=f"LAB:{number}",
                            SignalID=guid(station, suffix), SignalReference=f"S{station}-{suffix}",
                            SignalAcronym=kind, Enabled="true",
                            **({"PhasorSourceIndex": suffix[2:]} if suffix[0] == "P" else {}))
        return gzip.compress(f"<DataSet>{text}</DataSet>".encode())

    def _index(self):
        entries = b"".join(struct.pack(">I16sI3sQ", number, guid(*key).bytes, 3, b"LAB", number)
                           for number, key in enumerate(self.signals))
        head = struct.pack(">I16xI", len(entries) + 28, len(self.signals))
        return b"\0" + gzip.compress(head + entries + bytes(4))

    def _serve(self, link):
        def send(response, command, payload=b""):
            link.sendall(struct.pack(">IBBI", len(payload) + 6, response, command, len(payload)) + payload)

        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.tls:
            link = self.tls.wrap_socket(link, server_side=True)
        self._links.append(link)
        is_old = False
        with link, link.makefile("rb") as stream:
            while size := stream.read(4):
                command = stream.read(int.from_bytes(size, "big"))[0]
                if command == MODES and self.greets:
                    send(SUCCEEDED, MODES)
                elif command == METADATA and (self.refuses_metadata or is_old and self.refuses_refreshes):
                    send(FAILED, METADATA, b"the database is busy")
                elif command == METADATA:
                    time.sleep(self.metadata_s)
                    send(SUCCEEDED, METADATA, self._metadata())
                elif command == SUBSCRIBE:
                    is_old = True
                    send(INDEX, SUBSCRIBE, self._index())
                    send(SUCCEEDED, SUBSCRIBE)
                    if not self.awaits_confirmation:
                        send(DATA, SUBSCRIBE, self._packet(int(time.time() * self.rate), SECOND_INDEX))
                elif command == CONFIRM_INDEX:
                    self._aside(self._publish, send)

    def _packet(self, frame, flags=0):
        values = [(number, key, value, (frame * 10**7 - round(self.lags.get(key, 0) * 10**7)) // self.rate)
                  for number, (key, (_, value)) in enumerate(self.signals.items())
                  if frame % self.strides.get(key, 1) == 0]
        values += [one for one in values if one[1] in self.sent_twice]
        return struct.pack(">BI", COMPACT | flags, len(values)) + b"".join(
            struct.pack(">xIfQ", number, value, UNIX_EPOCH_TICKS + ticks)
            for number, _, value, ticks in values)

    def _publish(self, send):
        self._senders.append(send)
        frame = int(time.time() * self.rate)
        while frame := frame + 1:
            time.sleep(max(0, frame / self.rate - time.time()))
            send(DATA, SUBSCRIBE, self._packet(frame))
