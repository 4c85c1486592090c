"""A bare connection to a node of a test's own cluster, to see what the node lets a credential say."""

from __future__ import annotations

import socket
import ssl
import struct
from pathlib import Path

from harness import PATIENCE_S, Cluster

JOIN, PING, PONG, GRADED_PONG = 0x01, 0x02, 0x03, 0x07


def counted(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


class Link:
    def __init__(
        self, cluster: Cluster, node: str, credential: str | Path | None, join: bool = False,
        host: str = "127.0.0.1",
    ) -> None:
        """`credential` is a holder's name or a file. With `join` it greets as a node does."""
        credentials = cluster.folder / "credentials"
        context = ssl.create_default_context(cafile=credentials / "authority.crt")
        if credential:
            context.load_cert_chain(
                credential if isinstance(credential, Path) else credentials / f"{credential}.pem"
            )
        plain = socket.create_connection((host, cluster.ports[node]), timeout=PATIENCE_S)
        self._socket = context.wrap_socket(plain, server_hostname=host)
        self._input = self._socket.makefile("rb")
        if join:
            self.send(JOIN, struct.pack("<I", 6))

    def __enter__(self) -> Link:
        return self

    def __exit__(self, *_: object) -> None:
        self._input.close()
        self._socket.close()

    def send(self, kind: int, fields: bytes = b"") -> None:
        try:
            self._socket.sendall(counted(bytes([kind]) + fields))
        except (ConnectionError, ssl.SSLError):
            pass  # The next receive finds the link closed.

    def receive(self, *kinds: int) -> bytes | None:
        """The fields of the next message of such a kind, or None if the node closes the link first."""
        try:
            while len(length := self._input.read(4)) == 4:
                message = self._input.read(struct.unpack("<I", length)[0])
                if message[0] in kinds:
                    return message[1:]
        except (ConnectionError, ssl.SSLError):
            pass
        return None

    def is_heard(self) -> bool:
        """Whether the link is still open once the node has handled all that was sent."""
        self.send(GRADED_PONG, bytes(25))  # An estimator that has just started asks for the time first.
        self.send(PING, bytes(8))
        return self.receive(PONG, GRADED_PONG) is not None
