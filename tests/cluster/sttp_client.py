"""A small STTP subscriber that shares no code with the program. It asks for no compression."""

import socket
import struct
import uuid
from xml.etree import ElementTree

from harness import PATIENCE_S

METADATA, SUBSCRIBE, MODES = 1, 2, 6
SUCCEEDED, FAILED, DATA, INDEX = 0x80, 0x81, 0x82, 0x83
DOUBTED, CALCULATED = 0x02, 0x10
UNIX_EPOCH_TICKS = 621_355_968_000_000_000


class Subscriber:
    def __init__(self, port, tls=None):
        link = socket.create_connection(("127.0.0.1", port), PATIENCE_S)
        self.link = tls.wrap_socket(link) if tls else link
        self.stream = self.link.makefile("rb")
        self.send(MODES, struct.pack(">I", 0x202))
        self.wait_for(SUCCEEDED)
        self.send(METADATA)
        self.metadata = ElementTree.fromstring(self.wait_for(SUCCEEDED))
        self.tags = {uuid.UUID(row.findtext("SignalID")).bytes: row.findtext("PointTag")
                     for row in self.metadata.iter("MeasurementDetail")}
        self.index = {}

    def send(self, command, payload=b""):
        self.link.sendall(struct.pack(">IB", len(payload) + 1, command) + payload)

    def wait_for(self, wanted):
        while len(head := self.stream.read(10)) == 10:
            _, response, _, size = struct.unpack(">IBBI", head)
            payload = self.stream.read(size)
            if response == FAILED:
                raise ValueError(payload.decode())
            if response == INDEX:
                entries = struct.iter_unpack(">I16sI8sQ", payload[25:-4])
                self.index = {number: self.tags[signal] for number, signal, *_ in entries}
            if response == wanted:
                return payload
        raise ConnectionError("the publisher hung up")

    def subscribe(self, expression):
        settings = f"filterExpression={{{expression}}}".encode()
        self.send(SUBSCRIBE, struct.pack(">BI", 2, len(settings)) + settings)
        self.wait_for(INDEX)

    def read(self, packets):
        """Gives {(slot, tag): (value, flags)}."""
        return {(round((ticks - UNIX_EPOCH_TICKS) * 6e-6), self.index[number]): (value, flags)
                for _ in range(packets)
                for flags, number, value, ticks in struct.iter_unpack(">BIfQ", self.wait_for(DATA)[5:])}
