"""A C37.118.2 device for tests, written from the standard's layout and sharing nothing with the product."""

from __future__ import annotations

import binascii
import cmath
import math
import select
import socket
import struct
import threading
import time

DATA, CFG2 = 0x01, 0x31
STOP, START, SEND_CFG2 = 1, 2, 5
CONFIGURATION_CHANGING = 0x0400
TIME_BASE = 16_777_215
VOLTS_A_UNIT = 230e3 / math.sqrt(3)


class PlainDevice:
    """One stream, whose stations each measure a voltage "V" of 1.02 pu at 10 degrees, as polar integers.

    It serves TCP clients, or with `push` sends datagrams unasked to the ports in `push_to`.
    """

    def __init__(self, stream: int, stations: list[int], rate: int = 60, clients_max: int = 4,
                 push: bool = False, noisy: bool = False) -> None:
        self.noisy = noisy  # Otherwise it looks frozen, as it is off the nominal frequency and never changes.
        self.stream, self.stations, self.rate, self.clients_max = stream, stations, rate, clients_max
        self.status = 0
        self.clock_error_s = 0
        self.serves_newest = False  # Past `clients_max` it drops its oldest client, not the new one.
        self.connections = 0
        self.push_to: list[int] = []
        self.delivered: list[int] = []  # The frames that went to someone, counted from the epoch.
        self._scale = 500_000
        self._change_at: int | None = None
        self._socket = (socket.socket(type=socket.SOCK_DGRAM) if push
                        else socket.create_server(("127.0.0.1", 0)))
        place = "push://127.0.0.1" if push else f"tcp://127.0.0.1:{self._socket.getsockname()[1]}"
        self.address = f"{place}?id={stream}"
        self._clients: dict[socket.socket, bool] = {}
        self._closing = False
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def close(self) -> None:
        self._closing = True
        self._thread.join()
        for each in [self._socket, *self._clients]:
            each.close()

    def hang_up(self) -> None:
        for client in list(self._clients):
            client.shutdown(socket.SHUT_RDWR)

    def change_scale(self) -> None:
        """Announces it for half a second, as the standard does for a minute."""
        self._change_at = int((time.time() + 0.5) * self.rate)

    def _frame(self, kind: int, number: int, body: bytes) -> bytes:
        second, index = divmod(number, self.rate)
        frame = struct.pack(">BBHHII", 0xAA, kind, len(body) + 16, self.stream, second + self.clock_error_s,
                            round(index * TIME_BASE / self.rate)) + body
        return frame + struct.pack(">H", binascii.crc_hqx(frame, 0xFFFF))

    def _configuration(self, number: int) -> bytes:
        blocks = b"".join(struct.pack(">16s5H16sIHH", f"=Sub {id}".encode().ljust(16), id, 1, 1, 0, 0,
                                      b"V".ljust(16), self._scale, 0, 0) for id in self.stations)
        head = struct.pack(">IH", TIME_BASE, len(self.stations))
        return self._frame(CFG2, number, head + blocks + struct.pack(">h", self.rate))

    def _data(self, number: int) -> bytes:
        if number == self._change_at:
            self._scale, self._change_at = 2 * self._scale, None
        volts, angle = cmath.polar(cmath.rect(1.02 * VOLTS_A_UNIT, math.radians(10)))
        status = self.status | (CONFIGURATION_CHANGING if self._change_at else 0)
        magnitude = round(volts / self._scale * 1e5) + (number % 7 - 3 if self.noisy else 0)
        block = struct.pack(">HHhhh", status, magnitude, round(angle * 1e4), -20, 0)
        return self._frame(DATA, number, block * len(self.stations))

    def _drop(self, client: socket.socket) -> None:
        client.close()
        del self._clients[client]

    def _serve(self, ready: socket.socket, number: int) -> None:
        if ready is self._socket:
            client = self._socket.accept()[0]
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._clients[client] = False
            if len(self._clients) > self.clients_max:
                self._drop(next(iter(self._clients)) if self.serves_newest else client)
            self.connections += 1
            return
        try:
            _, _, stream, _, _, command, _ = struct.unpack(">HHHIIHH", ready.recv(18, socket.MSG_WAITALL))
            if stream == self.stream and command == SEND_CFG2:
                ready.sendall(self._configuration(number))
            elif stream == self.stream and command in (START, STOP):
                self._clients[ready] = command == START
        except (OSError, struct.error):
            self._drop(ready)

    def _run(self) -> None:
        number = int(time.time() * self.rate)
        while not self._closing:
            wait = number / self.rate + 0.005 - time.time()
            if wait > 0:
                for ready in select.select([self._socket, *self._clients], [], [], wait)[0]:
                    if ready is self._socket or ready in self._clients:
                        self._serve(ready, number)
                continue
            frame = self._data(number)
            for port in self.push_to:
                if number % self.rate == 0:
                    self._socket.sendto(self._configuration(number), ("127.0.0.1", port))
                self._socket.sendto(frame, ("127.0.0.1", port))
            for client in [client for client, streaming in self._clients.items() if streaming]:
                try:
                    client.sendall(frame)
                except OSError:
                    self._drop(client)
            if self.push_to or any(self._clients.values()):
                self.delivered.append(number)
            number += 1
