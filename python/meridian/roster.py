"""The site's gateways as they are now: a subscription outlives the roster that it started with."""

from __future__ import annotations

import random

from .site import Gateway, Site


class Roster:
    def __init__(self, site: Site, first_gateway: str | None) -> None:
        self._changes = site.changes
        self._revoked_serials = set(site.revoked_serials)
        self._in_turn = random.sample(site.gateways, len(site.gateways))
        self._in_turn.sort(key=lambda gateway: gateway.name != first_gateway)

    def __len__(self) -> int:
        return len(self._in_turn)

    def learn(self, changes: int, gateways: list[Gateway], revoked_serials: list[str]) -> None:
        """A gateway may be behind, so an older list is ignored. Nothing undoes a revocation."""
        self._revoked_serials.update(revoked_serials)
        if changes < self._changes or not gateways:
            return
        self._changes = changes
        added = [gateway for gateway in gateways if gateway not in self._in_turn]
        self._in_turn = added + [gateway for gateway in self._in_turn if gateway in gateways]

    def admits(self, gateway: Gateway, serial: str | None) -> bool:
        return gateway in self._in_turn and serial not in self._revoked_serials

    def next_apart_from(self, taken: list[Gateway]) -> Gateway | None:
        gateway = next((gateway for gateway in self._in_turn if gateway not in taken), None)
        if gateway:
            self._in_turn.remove(gateway)
            self._in_turn.append(gateway)
        return gateway
