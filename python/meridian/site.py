"""Where the gateways are, and the credential to show them."""

from __future__ import annotations

import os
import ssl
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple


class Gateway(NamedTuple):
    name: str
    host: str
    port: int  # Its link port.


@dataclass(frozen=True)
class Site:
    gateways: list[Gateway]
    authority: Path
    credential: Path  # A user's certificate and key.
    frames_per_second: int
    deadline_s: float = 0.25

    @staticmethod
    def load(folder: str | Path, user: str | None = None) -> Site:
        """Reads a site or a user's bundle. `user` is a name or a .pem file; the default is $MERIDIAN_USER."""
        configuration = tomllib.loads((Path(folder) / "meridian.toml").read_text(encoding="utf-8-sig"))
        credentials = Path(folder) / "credentials"
        user = user or os.environ.get("MERIDIAN_USER") or (credentials / "default_user").read_text().strip()
        nodes, settings = configuration["node"], configuration["settings"]
        return Site(
            [Gateway(n["name"], n["host"], n["link_port"]) for n in nodes if n["role"] == "gateway"],
            credentials / "authority.crt",
            Path(user) if user.endswith(".pem") else credentials / f"{user}.pem",
            settings["rate"],
            settings.get("deadline_ms", 250) / 1e3,
        )

    def tls(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # A link checks the certificate's role and name instead.
        context.load_verify_locations(cadata=self.authority.read_text())
        if not self.credential.is_file():
            raise FileNotFoundError(f"{self.credential}: there is no such credential")
        context.load_cert_chain(self.credential)
        return context
