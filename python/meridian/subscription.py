"""Follows the feed from whichever gateways deliver."""

from __future__ import annotations

import selectors
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from .equipment import with_numbers
from .feed import Feed
from .records import Estimate, Skipped
from .site import Site
from .stripe import LINKS_IN_CALM, TICK_S, Stripe
from .wire import ALL_CELLS, NO_CELL, Filter

FIRST_RECORD_WAIT_S = 2.0
STEERING_PAUSE_MAX_S = 0.08
CREDENTIAL_LOOK_S = 0.25
BUNDLE_LOOK_S = 1.0


class Subscription:
    """Iterates over exactly one first record for each timestamp, in order: an Estimate or a Skipped.

    It takes the feed from one gateway, while another stands by and says when it has each timestamp. If the
    first is then behind, the second is asked too, and whichever completes a record becomes the active one.
    If neither has estimates, it goes through the rest.
    On a site with groups of cells, it does all that for each group's cells, with that group's gateways.
    With `two_gateways` it always takes the first of two copies.

    Later versions, and first ones that come after a skip, go only to `on_correction`. All work but looking up
    names is done in the thread that iterates.
    """

    def __init__(
        self,
        site: Site,
        wanted: Filter = Filter(),
        *,
        on_correction: Callable[[Estimate], object] | None = None,
        two_gateways: bool = False,
        first_gateway: str | None = None,
    ) -> None:
        if not site.gateways or first_gateway not in (None, *(gateway.name for gateway in site.gateways)):
            raise ValueError(f"the site has no gateway {first_gateway or ''}".strip())
        self._feed = Feed(site, with_numbers(wanted, site), on_correction, two_gateways, first_gateway)
        self._merger = self._feed.merger
        self._stripes: dict[int, Stripe] = {}
        self._reading: set[Stripe] = set()  # Those whose records may be on their way.
        self._started: float | None = None
        self._steered = self._next_credential_look = self._last_bundle_look = 0.0
        self._returned = 0.0  # When the caller was last given a record.

    @property
    def missed_corrections(self) -> int:
        """At least so many won't come: they were read too slowly, or the gateway missed them itself."""
        return self._merger.missed_corrections

    def __enter__(self) -> Subscription:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Subscription:
        return self

    def __next__(self) -> Estimate | Skipped:
        """Raises Refused if the filter names a bus or area that the model lacks."""
        if self._started is None:
            self._started = time.monotonic()
            self._keep_stripes(self._first_stripes())
        for stripe in self._stripes.values():
            stripe.note_return(time.monotonic() - self._returned)
        # The caller may have been away for long, so nothing is given up before the sockets have been read.
        wait_s = 0.0
        while not (record := self._release(may_give_up=wait_s > 0)):
            if wait_s:  # Not before the sockets have been read, or the active gateway would seem behind.
                wait_s = min(wait_s, self._steer(time.monotonic() - self._started))
            self._serve_links(wait_s)
            wait_s = TICK_S
            self._reading = {stripe for stripe in self._stripes.values() if stripe.awaits_records()}
        for stripe in self._stripes.values():
            stripe.take_stock()
        # A slow reader never waits. And a race must not go on while the caller is away.
        is_racing = any(stripe.is_racing for stripe in self._stripes.values())
        if time.monotonic() - self._steered > STEERING_PAUSE_MAX_S or is_racing:
            self._steer(time.monotonic() - self._started)
        self._returned = time.monotonic()
        is_overdue = self._feed.latest_s() > record.time.timestamp() + self._feed.site.deadline_s
        return replace(record, overdue=True) if is_overdue and isinstance(record, Estimate) else record

    def close(self) -> None:
        for stripe in self._stripes.values():
            stripe.close()

    def _release(self, may_give_up: bool) -> Estimate | Skipped | None:
        self._feed.leave_a_false_start()
        return self._merger.release(self._feed.now_s(), may_give_up, self._prospects)

    def _prospects(self, cell: int) -> tuple[bool, int]:
        carrier = self._stripes.get(self._feed.stripe_of(cell))
        if carrier is None:
            return bool(self._reading), LINKS_IN_CALM
        return carrier in self._reading, carrier.sources_of_next()

    def _serve_links(self, wait_s: float) -> None:
        with selectors.PollSelector() as selector:
            for stripe in self._stripes.values():
                stripe.register(selector)
            self._feed.polled = time.monotonic()
            ready = selector.select(wait_s)
        for key, _ in ready:
            stripe, source = key.data
            stripe.serve(source)

    def _first_stripes(self) -> set[int]:
        """Any gateway can say which cells have a list of buses."""
        wanted = self._feed.wanted
        if not self._feed.is_striped:
            return {ALL_CELLS}
        groups = [gateway.cells for gateway in self._feed.site.gateways if gateway.cells]
        if wanted.cells:
            groups = [cells for cells in groups if not cells.isdisjoint(wanted.cells)]
        elif wanted.buses or wanted.areas:
            groups = []
        return {min(cells) for cells in groups} or {NO_CELL}

    def _stripes_needed(self, steady: float) -> set[int]:
        if not self._feed.is_striped:
            return {ALL_CELLS}
        heeded = {stripe for stripe, until in self._feed.heeded_until.items() if until > steady}
        needed = (heeded | set(map(self._feed.stripe_of, self._merger.cells_needed()))) - {ALL_CELLS}
        return needed or set(self._stripes)

    def _keep_stripes(self, needed: set[int]) -> None:
        for number in self._stripes.keys() - needed:
            self._stripes.pop(number).leave()
        for number in needed - self._stripes.keys():
            self._stripes[number] = Stripe(self._feed, number)

    def _may_start(self, number: int) -> bool:
        """One stripe chooses the first timestamp, once all are ready to be asked for it."""
        if number in (ALL_CELLS, NO_CELL) or self._merger.next_slot is not None:
            return number != NO_CELL
        is_lead = number == self._feed.stripe_of(self._merger.cells[0])
        return is_lead and all(stripe.has_plan for stripe in self._stripes.values())

    def _look_into_the_bundle(self, steady: float) -> None:
        """After a restore, no gateway that it knows may be left to tell it of the others."""
        last_news = min(stripe.last_news for stripe in self._stripes.values())
        if steady < max(last_news, self._last_bundle_look) + BUNDLE_LOOK_S:
            return
        self._last_bundle_look = steady
        with suppress(OSError, ValueError):  # A new bundle may be half copied.
            if (site := self._feed.site.refreshed()).changes > self._feed.roster.changes_known:
                self._feed.learn_gateways(site.changes, site.gateways, list(site.revoked_serials))

    def _steer(self, running_s: float) -> float:
        """Returns how long it is until a standby is due to be asked."""
        steady = self._steered = time.monotonic()
        self._feed.return_from_the_future()
        if running_s > FIRST_RECORD_WAIT_S and self._merger.next_slot is None:
            self._feed.begin_alone()
        self._keep_stripes(self._stripes_needed(steady))
        if steady >= self._next_credential_look:
            self._next_credential_look = steady + CREDENTIAL_LOOK_S
            for stripe in self._stripes.values():
                stripe.renew_a_standby()
        self._look_into_the_bundle(steady)
        for number, stripe in self._stripes.items():
            if self._feed.shedding_stripes - {number}:
                stripe.warn_of_crowding()
        self._feed.shedding_stripes.clear()
        return min(stripe.steer(self._may_start(number)) for number, stripe in self._stripes.items())
