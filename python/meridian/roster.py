"""The site's gateways as they are now: a subscription outlives the roster that it started with."""

from __future__ import annotations

import copy
import random
import time

from .site import Gateway, Site, is_revoked

# A gateway that failed is left alone for a random time up to a limit, which doubles with each failure in a
# row. The randomness spreads a crowd that lost it at the same moment.
REST_LEAST_S = 0.2
REST_MAX_S = 1.6
FAILURE_REMEMBERED_S = 10.0  # For so long after its rest, a group's gateway doesn't go first.
COUNT_BITS = 20  # Of a count of changes. A restored site's epoch stands above them.


class Roster:
    def __init__(self, site: Site, first_gateway: str | None) -> None:
        self._changes = site.changes
        self._revoked_serials = set(site.revoked_serials)
        self._zones = site.zones
        self._rests: dict[Gateway, tuple[float, float]] = {}  # Until when, and the next limit.
        self._serving: set[Gateway] = set()  # When they were last dialled.
        self._shunned = {name for name in site.relays if name != first_gateway}
        if first_gateway in site.relays and any(gateway.cells for gateway in site.gateways):
            self._shunned.clear()  # Relays carry most of such a site's whole feeds.
        self._in_turn = [gateway for gateway in site.gateways if gateway.name not in self._shunned]
        random.shuffle(self._in_turn)
        self._in_turn.sort(key=lambda gateway: gateway.name != first_gateway)
        self._first = first_gateway
        self._has_dialled = False
        self.needed: set[int] = set()  # Only gateways with all these cells are offered. 0 is the whole grid.

    def copy(self) -> Roster:
        """One that knows as much, and goes its own way."""
        return copy.deepcopy(self)

    def __len__(self) -> int:
        return len(self._covering())

    def _covering(self) -> list[Gateway]:
        return [one for one in self._in_turn if not one.cells or one.cells >= self.needed]

    def _goes_first(self, gateway: Gateway) -> bool:
        if not self._has_dialled and any(one.name == self._first for one in self._covering()):
            return gateway.name == self._first
        rest = self._rests.get(gateway)
        is_preferred = bool(gateway.cells) or gateway.name == self._first
        return is_preferred and (not rest or time.monotonic() > rest[0] + FAILURE_REMEMBERED_S)

    @property
    def changes_known(self) -> int:
        return self._changes

    def learn(self, changes: int, gateways: list[Gateway], revoked_serials: list[str]) -> None:
        """A gateway may be behind, so an older list is ignored. Only a restore undoes a revocation."""
        epoch, known_epoch = changes >> COUNT_BITS, self._changes >> COUNT_BITS
        if epoch < known_epoch:
            return
        if epoch > known_epoch:
            self._revoked_serials.clear()
        self._revoked_serials.update(revoked_serials)
        gateways = [gateway for gateway in gateways if gateway.name not in self._shunned]
        if changes < self._changes or not gateways:
            return
        self._changes = changes
        added = [gateway for gateway in gateways if gateway not in self._in_turn]
        self._in_turn = added + [gateway for gateway in self._in_turn if gateway in gateways]

    def is_of_an_earlier_epoch(self, changes: int) -> bool:
        return changes >> COUNT_BITS < self._changes >> COUNT_BITS

    def admits(self, gateway: Gateway, serial: str | None) -> bool:
        return gateway in self._in_turn and not is_revoked(serial or "", self._revoked_serials)

    def next_apart_from(self, taken: list[Gateway], searching: bool = False) -> Gateway | None:
        """It comes from the data centre with the fewest of those taken, so that one loss spares some.

        With no link left, one that was serving gets one try at once: all hang up together when the
        subscriber's own certificate is retired. A group's gateways go first, to spare the few that have
        every cell, unless the subscriber is `searching`.
        """
        steady = time.monotonic()
        zones = [self._zones.get(one.name) for one in taken]
        resting = [one for one, (until, _) in self._rests.items() if until > steady
                   and (taken or one not in self._serving)]
        free = (one for one in self._covering() if one not in taken + resting)
        best = min(free, default=None, key=lambda one: (
            zones.count(self._zones.get(one.name)), searching or not self._goes_first(one)))
        return self._take(best)

    def next_preferred(self, taken: list[Gateway]) -> Gateway | None:
        free = (one for one in self._covering() if one not in taken and self._goes_first(one))
        return self._take(next(free, None))

    def _take(self, gateway: Gateway | None) -> Gateway | None:
        if gateway:
            self._has_dialled = True
            self._serving.discard(gateway)
            self._in_turn.remove(gateway)
            self._in_turn.append(gateway)
        return gateway

    def note_failure(self, gateway: Gateway) -> None:
        _, limit_s = self._rests.get(gateway, (0, REST_LEAST_S))
        until = time.monotonic() + random.uniform(limit_s / 4, limit_s)
        self._rests[gateway] = until, min(2 * limit_s, REST_MAX_S)

    def note_service(self, gateway: Gateway) -> None:
        self._rests.pop(gateway, None)
        self._serving.add(gateway)
