"""One connection to a gateway. Nothing here blocks."""

from __future__ import annotations

import socket
import ssl
import struct
import time

from .names import Lookup
from .site import Gateway, holder_of

MESSAGE_BYTES_MAX = 32 << 20
READ_BYTES_MAX = 1 << 20  # At a time, so that a backlog stays in the gateway, which bounds it.
WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Link:
    """Every method raises OSError once the link is of no more use."""

    def __init__(self, gateway: Gateway, tls: ssl.SSLContext) -> None:
        self.gateway = gateway
        self.serial: str | None = None  # Of its certificate, once that has been checked.
        self.last_heard = time.monotonic()
        self._tls = tls
        self._incoming = bytearray()
        self._outgoing = bytearray()
        self._lookup: Lookup | None = Lookup(gateway.host)
        self.socket = socket.socket()
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def try_to_dial(self) -> bool:
        """False while the gateway's address is not known. The socket is not to be served until then."""
        if self._lookup and (address := self._lookup.address()):
            self._lookup = None
            self.socket.connect_ex((address, self.gateway.port))
        return self._lookup is None

    def is_connected(self) -> bool:
        return isinstance(self.socket, ssl.SSLSocket)

    def wants_to_write(self) -> bool:
        return not self.is_connected() or bool(self._outgoing)

    def send(self, message: bytes) -> None:
        self._outgoing += struct.pack("<I", len(message)) + message

    def serve(self) -> list[bytes]:
        """To be called when the socket is ready. Returns the messages that are complete."""
        try:
            if self.serial is None:
                self._shake_hands()
            while self._outgoing:
                del self._outgoing[: self.socket.send(self._outgoing)]
            limit = len(self._incoming) + READ_BYTES_MAX
            while len(self._incoming) < limit:
                chunk = self.socket.recv(1 << 16)
                if not chunk:
                    raise ConnectionError("closed by the other end")
                self._incoming += chunk
                self.last_heard = time.monotonic()
        except WOULD_BLOCK:
            pass
        return self._split()

    def _shake_hands(self) -> None:
        if not isinstance(self.socket, ssl.SSLSocket):
            self.socket.getpeername()  # Raises if connecting failed.
            self.socket = self._tls.wrap_socket(self.socket, do_handshake_on_connect=False)
        self.socket.do_handshake()
        holder = holder_of(self.socket)
        if (holder.role, holder.name) != ("gateway", self.gateway.name):
            raise ConnectionError("the certificate is not this gateway's")
        self.serial = holder.serial
        self.last_heard = time.monotonic()

    def _split(self) -> list[bytes]:
        messages = []
        while len(self._incoming) >= 4:
            end = 4 + int.from_bytes(self._incoming[:4], "little")
            if end > MESSAGE_BYTES_MAX:
                raise ConnectionError("a message is too long")
            if end > len(self._incoming):
                break
            messages.append(bytes(self._incoming[4:end]))
            del self._incoming[:end]
        return messages
