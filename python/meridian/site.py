"""Where the gateways are, and the credential to show them."""

from __future__ import annotations

import json
import os
import ssl
import tomllib
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, NamedTuple

GATEWAYS_FORMAT = 1
NODE_MARK = "4E4F4445"  # It follows the epoch in the serial number of a restored site's node.


class Gateway(NamedTuple):
    name: str
    host: str
    port: int  # Its link port.
    cells: frozenset[int] = frozenset()  # If it serves only a group.


class Holder(NamedTuple):
    role: str | None
    name: str | None
    serial: str


def holder_of(link: ssl.SSLSocket) -> Holder:
    """Concentrators and stations have certificates from the same authority, and are not trusted."""
    certificate: Any = link.getpeercert()
    subject = dict(part[0] for part in certificate["subject"])
    role, name = subject.get("organizationalUnitName"), subject.get("commonName")
    return Holder(role, name, certificate["serialNumber"])


def is_revoked(serial: str, listed: Collection[str]) -> bool:
    """A restored site also lists "before-" and its epoch, which stands for every older certificate."""
    own = "before-" + (serial[:8] if serial[8:16] == NODE_MARK else "00000000")
    return serial in listed or any(one.startswith("before-") and one > own for one in listed)


@dataclass(frozen=True)
class Site:
    gateways: list[Gateway]
    authority: Path
    credential: Path  # A user's certificate and key.
    frames_per_second: int
    deadline_s: float = 0.25
    revoked_serials: frozenset[str] = frozenset()  # Of gateways' certificates, in upper-case hexadecimal.
    changes: int = 0  # How many changes to the site the gateways and serials take in.
    http_urls: tuple[str, ...] = ()
    zones: dict[str, str] = field(default_factory=dict)  # Each gateway's data centre, by name.
    relays: frozenset[str] = frozenset()  # Gateways that serve only those who name them first.
    folder: Path | None = field(default=None, compare=False)  # If it was loaded from one.
    http_scheme: str = "https"

    @staticmethod
    def load(folder: str | Path, user: str | None = None) -> Site:
        """Reads a site or a user's bundle. `user` is a name or a .pem file; the default is $MERIDIAN_USER."""
        configuration = tomllib.loads((Path(folder) / "meridian.toml").read_text(encoding="utf-8-sig"))
        credentials = Path(folder) / "credentials"
        user = user or os.environ.get("MERIDIAN_USER") or (credentials / "default_user").read_text().strip()
        nodes, settings = configuration["node"], configuration["settings"]
        gateways = [node for node in nodes if node["role"] == "gateway"]
        cells = {number: frozenset(group["cells"])
                 for number, group in enumerate(configuration.get("group", []), 1)}
        scheme = "http" if configuration.get("trial") else "https"
        site = Site(
            [Gateway(node["name"], node["host"], node["link_port"], cells.get(node.get("group"), frozenset()))
             for node in gateways],
            credentials / "authority.crt",
            Path(user) if user.endswith(".pem") else credentials / f"{user}.pem",
            settings["rate"],
            settings.get("deadline_ms", 250) / 1e3,
            http_urls=tuple(f"{scheme}://{node['host']}:{node['http_port']}" for node in gateways
                            if "group" not in node),
            zones={n["name"]: n.get("zone", "") for n in nodes if n["role"] == "gateway"},
            relays=frozenset(n["name"] for n in nodes if n.get("relay")),
            folder=Path(folder),
            http_scheme=scheme,
        )
        return site.refreshed()

    def refreshed(self) -> Site:
        """With the gateways and revocations that its folder has now."""
        if self.folder is None or not (changed := self.folder / "gateways.json").exists():
            return self
        latest = json.loads(changed.read_text(encoding="utf-8-sig"))
        if latest["format"] != GATEWAYS_FORMAT:
            raise ValueError(f"{changed}: its format is {latest['format']}, not {GATEWAYS_FORMAT}")
        if 0 < self.changes == latest["changes"]:
            return self
        # Releases before 0.3 wrote no HTTP ports there.
        urls = [f"{self.http_scheme}://{one['host']}:{one['http_port']}" for one in latest["gateways"]
                if "http_port" in one]
        return replace(
            self,
            gateways=[Gateway(one["name"], one["host"], one["port"], frozenset(one.get("cells", ())))
                      for one in latest["gateways"] + latest.get("group_gateways", [])],
            revoked_serials=frozenset(latest["revoked_serials"]),
            changes=latest["changes"],
            http_urls=tuple(urls) or self.http_urls,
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
