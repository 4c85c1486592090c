"""What the stripes of one subscription share: the merger, the time, and what is known of the gateways."""

from __future__ import annotations

import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from .merger import Merger
from .records import Estimate
from .roster import Roster
from .site import Gateway, Site
from .wire import ALL_CELLS, Filter

LOWER_CLOCK_SPAN_S = 1.0  # A clock that goes back is followed within two of these.
TRAVEL_MAX_S = 0.015  # A gateway's clock reads behind by as long as its messages take to come.
# A smaller step back of the cluster's time is waited out. Stations can't tell such an error from a delay.
STEP_BACK_WAITED_MAX_S = 12.0
WANTED_CELLS_HEEDED_S = 5.0  # A gateway names a coming model's cells up to 2 s ahead.


@dataclass(eq=False)
class Clock:
    """That of the gateway which was last heard on a link. It outlives the link."""

    gateway: str = ""
    offset_s: float | None = None  # The gateway's time less our steady clock.
    sampled: float = 0
    lower: tuple[float, float] | None = None  # The best offset since, and when the first came.

    def sample(self, gateway_us: int) -> None:
        """The sample that was delayed least is the largest."""
        steady = time.monotonic()
        offset_s = gateway_us / 1e6 - steady
        if self.offset_s is not None and offset_s < self.offset_s:
            # Messages that waited out our own pause look like a clock that went back, but are read at once.
            best_s, since = self.lower or (offset_s, steady)
            offset_s = max(offset_s, best_s)
            self.lower = offset_s, since
            if steady - since < LOWER_CLOCK_SPAN_S:
                return
        self.offset_s, self.sampled, self.lower = offset_s, steady, None


class Feed:
    def __init__(
        self,
        site: Site,
        wanted: Filter,
        on_correction: Callable[[Estimate], object] | None,
        two_gateways: bool,
        first_gateway: str | None,
    ) -> None:
        self.site = site
        self.wanted = wanted
        self.corrections = on_correction is not None
        self.two_gateways = two_gateways
        self.first_gateway = first_gateway
        self.merger = Merger(site.frames_per_second, site.deadline_s, wanted.every, on_correction)
        self.interval_s = wanted.every / site.frames_per_second
        self.roster = Roster(site, first_gateway)  # What a new stripe begins with.
        self.rosters = [self.roster]
        self.clocks: list[Clock] = []
        # One that has named a gateway of the whole grid stays with it: it may be the only one in reach.
        self.is_striped = any(one.cells and first_gateway in (None, one.name) for one in site.gateways)
        self.stripe_by_cell: dict[int, int] = {}
        self.heeded_until: dict[int, float] = {}  # For stripes whose cells a gateway has lately named.
        self.shedding_stripes: set[int] = set()  # Since the stripes last steered.
        self.polled = 0.0  # Silence counts only up to the last look at the sockets.
        # A gateway has taken the filter, so a bus that is unknown now is one that the model has lost.
        self.was_served = False
        self.fresh_starts = 0
        self._tls = site.tls()  # Raises if there is no credential.
        self._tls_written = self._files_written()
        self._unconfirmed_offset_s: float | None = None  # The time at which it began less the steady time.

    def stripe_of(self, cell: int) -> int:
        """The lowest cell of this one's group; or ALL_CELLS if it hasn't been told, or takes no stripes."""
        return self.stripe_by_cell.get(cell, ALL_CELLS)

    def learn_stripes(self, stripe_by_cell: dict[int, int]) -> None:
        if self.is_striped:
            self.stripe_by_cell |= stripe_by_cell
            until = time.monotonic() + WANTED_CELLS_HEEDED_S
            self.heeded_until |= dict.fromkeys(stripe_by_cell.values(), until)

    def learn_gateways(self, changes: int, gateways: list[Gateway], revoked_serials: list[str]) -> None:
        for roster in self.rosters:
            roster.learn(changes, gateways, revoked_serials)

    def _offsets_s(self) -> list[float]:
        """A gateway counts once, though several stripes may hear it."""
        by_age = sorted(self.clocks, key=lambda clock: clock.sampled)
        return list({one.gateway: one.offset_s for one in by_age if one.offset_s is not None}.values())

    def now_s(self) -> float:
        """This machine's clock, held to the median of it and the gateways': no one clock causes skips."""
        steady = time.monotonic()
        offsets = self._offsets_s()
        own = time.time() - steady
        median = sorted([own, *offsets])[len(offsets) // 2]
        return steady + min(max(own, median), median + TRAVEL_MAX_S)

    def latest_s(self) -> float:
        """Of two clocks the later: a gateway's seems behind to a subscriber that reads it late."""
        return max(time.time(), self.now_s()) if len(self._offsets_s()) < 2 else self.now_s()

    def _files_written(self) -> list[int]:
        return [file.stat().st_mtime_ns for file in (self.site.credential, self.site.authority)]

    def latest_tls(self) -> ssl.SSLContext:
        """While its files can't be loaded, as in the middle of a copy, it goes on with the one before."""
        with suppress(OSError, ValueError):
            if (written := self._files_written()) != self._tls_written:
                self._tls, self._tls_written = self.site.tls(), written
        return self._tls

    def begin_alone(self) -> None:
        self.merger.start_at(int(self.now_s() * self.site.frames_per_second))
        self._unconfirmed_offset_s = self.now_s() - time.monotonic()

    def note_estimate(self, slot: int) -> None:
        """It may come before any clock shows that the feed began in the past."""
        self.was_served = True
        time_s, offset_s = slot / self.site.frames_per_second, self._unconfirmed_offset_s
        if offset_s is not None and time_s > time.monotonic() + offset_s + STEP_BACK_WAITED_MAX_S:
            self._unconfirmed_offset_s = None
            self._start_over(time_s)

    def return_from_the_future(self) -> None:
        """After a clock that was far ahead has been put right, the next record would not be due for as long.

        Estimates are repeated only on the word of two clocks.
        """
        rate = self.site.frames_per_second
        limit_s = (self.merger.next_slot or 0) / rate - self.interval_s - STEP_BACK_WAITED_MAX_S
        # Gateways' clocks also seem to step back when their messages are read late. Our own doesn't.
        if max(self.now_s(), time.time()) >= limit_s:
            return
        if self.merger.last_estimate < int(self.now_s() * rate) or self._count_clocks_before(limit_s) > 1:
            self._start_over(self.now_s())

    def leave_a_false_start(self) -> None:
        """A feed that began with no gateway began on the word of this machine's clock, perhaps at a boot."""
        if self._unconfirmed_offset_s is None:
            return
        earliest_s = time.monotonic() + self._unconfirmed_offset_s - STEP_BACK_WAITED_MAX_S
        latest_s, behind = earliest_s + 2 * STEP_BACK_WAITED_MAX_S, self._count_clocks_before(earliest_s)
        if self.merger.last_estimate:
            self._unconfirmed_offset_s = None
        elif self.now_s() > latest_s or (self.now_s() < earliest_s and behind > 1):
            self._start_over(self.now_s())
        elif self._count_clocks_before(latest_s) - behind > 1:
            self._unconfirmed_offset_s = None

    def _count_clocks_before(self, time_s: float) -> int:
        steady = time.monotonic()
        clocks = [time.time(), *(steady + offset_s for offset_s in self._offsets_s())]
        return sum(clock < time_s for clock in clocks)

    def _start_over(self, time_s: float) -> None:
        self.merger.start_over(round(time_s * self.site.frames_per_second))
        if self._unconfirmed_offset_s is not None:
            self._unconfirmed_offset_s = self.now_s() - time.monotonic()
        self.fresh_starts += 1
