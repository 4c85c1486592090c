"""The links by which a subscription gets the cells of one group, or all its cells."""

from __future__ import annotations

import logging
import math
import selectors
import ssl
import time
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import wire
from .feed import Clock, Feed
from .grace import Grace
from .link import Link
from .merger import Within
from .patience import Patience
from .pieces import Part, PieceReader
from .site import Gateway
from .wire import ALL_CELLS, NO_CELL, Kind

LINKS_IN_CALM = 2
LINKS_MAX = 4
SILENCE_MAX_S = 1.5  # A gateway speaks four times a second.
FIRST_CHOICE_GRACE_S = 0.3
READING_SPAN_S = 0.008  # Records may still be on their way this long after the last one.
CATCHING_UP_SPAN_S = 0.5  # And this long while it works off a backlog that a gateway has said it holds.
STUCK_MAX_S = 2.0  # Later records alone don't keep it waiting for longer: gateways have dropped that one.
CLOCK_SAMPLE_LIFE_S = 2.0
TRIAL_S = 1.0  # What a gateway is given to show that it has estimates.
HANDSHAKE_TRIAL_S = 4.0  # In a crowd, giving up a handshake wastes what the gateway has spent on it.
HANDSHAKE_MAX_S = 10.0  # Also for the welcome: to dial a busy gateway again would add to its work.
CONNECT_MAX_S = 1.5  # A fresh attempt gets through a healed network sooner than TCP's retries do.
SHARING_S = 2.0  # Two gateways that each lack other cells are both taken, or every record would need a race.
RETURN_INTERVAL_S = 2.0  # Between steps back from gateways of the whole grid to its group's.
ELSEWHERE_HEEDED_S = 20.0  # By then a new cut has come, and the old cells' last corrections.
STALL_MAX_S = 0.1
# Past the deadline it is most likely we who are behind, and a second copy would add to that.
LATE_GRACE_LEAST_S = 1.0
LATE_STALL_S = 0.4
HOME_PAUSE_LEAST_S, HOME_PAUSE_MAX_S, SHORT_STAY_S = 0.1, 32.0, 0.5
FUTURE_MAX_S = 2.0
REPORTS_MAX = 64
# The first to answer may have missed a change. By the last of these, the others have said what they know.
REFUSALS_TO_END = 3
SECOND_OPINION_WAIT_S = 5.0  # For one that has been dialled and is slow to answer.
TICK_S = 0.004

log = logging.getLogger("meridian")


class Report(NamedTuple):
    """What a standby has of a slot."""

    estimates: int  # Of how many cells.
    skipped_cells: list[int]  # If it has only some, and has said which.
    heard: float


@dataclass(eq=False)
class Source:
    """One of the links, and what has been said on it."""

    link: Link | None = None
    on_trial_since: float = 0  # When it last had news, or was first in a position to.
    reasons: list[str] | None = None  # None until the welcome.
    has_offered: bool = False
    subscribed: bool = False
    reader: PieceReader = field(default_factory=lambda: PieceReader(True))
    reports: dict[int, Report] = field(default_factory=dict)  # By slot.
    offered: int = 0  # The newest slot that it has said it has an estimate for.
    skipped_cells: list[int] = field(default_factory=list)  # For its next report.
    shares_until: float = 0
    is_prompt: bool = False  # Its last word met no long queue, so our own link has room.
    named_missed: bool = False  # Its next count of missed corrections is of those.
    bus: NDArray[np.int32] = field(default_factory=lambda: np.empty(0, np.int32))
    clock: Clock = field(default_factory=Clock)
    tls: ssl.SSLContext | None = None  # As it was dialled.
    changes_known: int | None = None
    of_groups: list[Gateway] = field(default_factory=list)  # For its next list of gateways.

    @property
    def is_of_a_group(self) -> bool:
        return self.link is not None and bool(self.link.gateway.cells)


class Stripe:
    """Takes its cells from one gateway, while another stands by and says when it has each timestamp.

    If the first is then behind, the second is asked too, and whichever completes a record becomes the active
    one. If neither has estimates, it goes through the rest. It judges them only by its own cells.
    """

    def __init__(self, feed: Feed, number: int) -> None:
        self._feed = feed
        self._id = number
        self._site, self._wanted, self._merger = feed.site, feed.wanted, feed.merger
        self._interval_s = feed.interval_s
        self._roster = feed.roster.copy()
        if number == ALL_CELLS:  # Only a gateway can say which cells have a list of buses.
            is_a_list = feed.wanted.buses or feed.wanted.areas
            self._roster.needed = set(feed.wanted.cells or ([] if is_a_list else [0]))
        elif number != NO_CELL:
            self._roster.needed = {number}
        self._fresh_starts = feed.fresh_starts
        self._next_return = self._elsewhere_until = 0.0
        self._sources = [Source() for _ in range(LINKS_MAX)]
        self._active = self._sources[0]
        self._expected_age_s = feed.site.deadline_s
        self._patience = Patience()
        self._due: int | None = None  # The first slot that lacks one of its cells, when it last looked.
        self._sender: tuple[Source, int] | None = None  # The last to bring an estimate that this needed.
        self._last_read = self._warned_at = 0.0
        self._overdue = False
        self._before_search: list[Link | None] = []  # Until the next news.
        self._grace = Grace(self._interval_s)
        self._lacking_since = math.inf  # What a standby has; and no part of the due record has come since.
        self._raced_until: float | None = None  # While a race lasts: how far its copies are counted.
        self._home: Source | None = None  # Where it goes back to after a race.
        self._at_home = self._came_home = 0.0
        self._home_pause_s = HOME_PAUSE_LEAST_S
        self._started = self.last_news = time.monotonic()
        self._last_search = 0.0
        self._catching_up = False
        self._stuck_since = 0.0  # The record that is due has been late, and awaited, since then.
        self._refusers: set[str] = set()
        self._refused_at_changes: int | None = None  # How many the best informed of them knew of.
        self._refusals = 0  # By those that knew as many.
        self._first_refused = 0.0
        feed.rosters.append(self._roster)
        feed.clocks += [source.clock for source in self._sources]

    @property
    def has_plan(self) -> bool:
        return any(source.has_offered and source.reader.plans for source in self._sources)

    @property
    def is_idle(self) -> bool:
        """No record needs it now: it is there for a new cut."""
        return self._merger.next_slot is not None and self._due is None

    @property
    def is_racing(self) -> bool:
        return self._raced_until is not None

    def close(self) -> None:
        for source in self._sources:
            self._hang_up(source)

    def leave(self) -> None:
        self.close()
        self._feed.rosters = [one for one in self._feed.rosters if one is not self._roster]
        for source in self._sources:
            self._feed.clocks.remove(source.clock)

    def note_return(self, away_s: float) -> None:
        """The caller has come back for the next record."""
        self._stuck_since = time.monotonic()
        if self._catching_up:
            self._last_read = min(self._last_read + away_s, time.monotonic())

    def awaits_records(self) -> bool:
        """A timestamp that is past its deadline loses nothing by a longer wait, if a gateway has it."""
        slot = self._merger.next_slot or math.inf
        is_late = self._feed.now_s() > slot / self._site.frames_per_second + self._site.deadline_s
        if is_late and not self._catching_up and any(one.offered >= slot for one in self._linked()):
            self._catching_up, self._last_read = True, time.monotonic()
        self._catching_up &= is_late
        span_s = CATCHING_UP_SPAN_S if self._catching_up else READING_SPAN_S
        steady = time.monotonic()
        if not is_late:
            self._stuck_since = steady
        return steady - self._last_read <= span_s and steady - self._stuck_since < STUCK_MAX_S

    def register(self, selector: selectors.BaseSelector) -> None:
        for source in self._sources:
            if self._is_dialled(source) and source.link:
                writing = selectors.EVENT_WRITE if source.link.wants_to_write() else 0
                selector.register(source.link.socket, selectors.EVENT_READ | writing, (self, source))

    def serve(self, source: Source) -> None:
        """For a socket that is ready."""
        try:
            for message in source.link.serve() if source.link else ():
                if not source.link:
                    break
                self._require_admitted(source.link, source.changes_known)
                self.on_message(source, wire.Reader(message))
        except (OSError, *wire.MALFORMED) as error:
            self._hang_up(source, error)

    def take_stock(self) -> None:
        """After the merger has moved on."""
        self._find_due()
        if self._sender and self._sender[1] != self._due:
            self._note_completion(self._sender[1], self._sender[0], time.monotonic())
            self._sender = None

    def _find_due(self) -> int | None:
        if self._fresh_starts != self._feed.fresh_starts:
            self._fresh_starts, self._sender = self._feed.fresh_starts, None
            for source in self._sources:
                source.subscribed, source.offered = False, 0
                source.reports.clear()
        self._due = self._merger.first_lacking(self._carries)
        return self._due

    def _carries(self, cell: int) -> bool:
        """A cell that no gateway has placed yet may be any stripe's."""
        return self._feed.stripe_of(cell) in (self._id, ALL_CELLS)

    def _all_but(self, cells: list[int]) -> Within:
        return lambda cell: self._carries(cell) and cell not in cells

    def _is_overdue(self, steady: float) -> bool:
        if self.is_idle:
            self.last_news = steady
        if self._due is None:
            return not self.is_idle and steady - self._started > FIRST_CHOICE_GRACE_S
        # While records still come, it is we who are behind, and a second copy would only add to that.
        starved = steady - self._last_read > READING_SPAN_S
        age_s = self._feed.now_s() - self._due / self._site.frames_per_second
        return starved and age_s > self._expected_age_s

    def _linked(self) -> list[Source]:
        return [source for source in self._sources if source.link]

    def _hang_up(self, source: Source, cause: object = None) -> None:
        if source.link:
            source.link.socket.close()
            last_slot = math.ceil((self._feed.now_s() + FUTURE_MAX_S) * self._site.frames_per_second)
            self._merger.drop_skips_after(source.link.gateway.name, last_slot)
            if cause:
                self._roster.note_failure(source.link.gateway)
                log.warning("%s: %s", source.link.gateway.name, cause)
        source.link, source.reasons, source.has_offered, source.subscribed = None, None, False, False
        source.offered, source.skipped_cells, source.named_missed = 0, [], False
        source.changes_known, source.of_groups = None, []
        if source is self._home:
            self._home = None
        source.reports.clear()

    def _taken(self) -> list[Gateway]:
        return [source.link.gateway for source in self._sources if source.link]

    def _dial(self, source: Source, gateway: Gateway | None) -> None:
        source.on_trial_since = time.monotonic()
        if gateway is None:
            return
        try:
            source.tls = self._feed.latest_tls()
            source.link = Link(gateway, source.tls)
        except OSError as error:
            self._roster.note_failure(gateway)
            log.warning("%s: %s", gateway.name, error)

    def _is_dialled(self, source: Source) -> bool:
        try:
            return source.link is not None and source.link.try_to_dial()
        except OSError as error:
            self._hang_up(source, error)
            return False

    def _require_admitted(self, link: Link, changes_known: int | None) -> None:
        """Before each message, as the one before may have revoked it."""
        if not self._roster.admits(link.gateway, link.serial):
            raise ConnectionError("it has left the roster, or its certificate has been revoked")
        if changes_known is not None and self._roster.is_of_an_earlier_epoch(changes_known):
            raise ConnectionError("it is of the site as it was before a restore")

    def on_message(self, source: Source, read: wire.Reader) -> None:
        match read.kind:
            case Kind.WELCOME:
                protocol, rate, expected_age_us, _deadline_us, now_us = read.take("<IIqqq")
                if (protocol, rate) != (wire.PROTOCOL, self._site.frames_per_second):
                    raise wire.Refused(f"the gateway speaks protocol {protocol} at {rate} frames a second")
                source.reasons = [read.text() for _ in range(read.count())]
                source.on_trial_since = time.monotonic()
                self._expected_age_s = expected_age_us / 1e6
                source.clock.gateway = source.link.gateway.name if source.link else ""
                if time.monotonic() - source.clock.sampled > CLOCK_SAMPLE_LIFE_S:
                    source.clock.offset_s = None  # It may have been put right while it wasn't heard.
                source.clock.sample(now_us)
            case Kind.TIME:
                source.clock.sample(*read.take("<q"))
            case Kind.TIME_UNPROVEN:
                # Skips of the future can't be taken back. A feed that begins too early only jumps ahead.
                if read.take("<q")[0] / 1e6 >= time.time() + FUTURE_MAX_S:
                    source.clock.offset_s = None
                    raise ConnectionError("its clock is ahead of ours, and no station has borne it out")
            case Kind.OFFER:
                self._on_offer(source, read.count())
            case Kind.WANTED_CELLS:
                self._feed.learn_stripes(source.reader.add_wanted_cells(read))
            case Kind.PLAN:
                plan = source.reader.add_plan(read)
                if not self._merger.last_estimate:
                    self._merger.cells = list(plan.cells_wanted)
            case Kind.MODEL_USED:
                slot, model = read.take("<q32s")
                self._merger.await_cells_from(slot, list(source.reader.plans[model.hex()].cells_wanted))
            case Kind.TAP_PLAN:
                source.reader.add_taps(read)
            case Kind.TAP_STEPS:
                source.reader.add_tap_steps(read)
            case Kind.NAMES:
                source.reader.add_names(read)
            case Kind.PIECE:
                part = source.reader.read(read, self._site.frames_per_second, source.reasons or [])
                if part.estimate.version == 1:
                    self._merger.await_cells_from(part.estimate.slot, list(part.cells_wanted))
                self._on_estimate(source, part)
            case Kind.PROGRESS:
                slot, estimates = read.take("<qH")
                if estimates:
                    source.offered = slot
                    self._note_news(source, slot)
                age_s = self._feed.now_s() - slot / self._site.frames_per_second
                source.is_prompt = age_s < self._expected_age_s + self._stall_s() / 4
                if len(source.reports) < REPORTS_MAX:
                    source.reports[slot] = Report(estimates, source.skipped_cells, time.monotonic())
                source.skipped_cells = []
            case Kind.SKIPPED_CELLS:
                source.skipped_cells = read.array("<u2").tolist()
            case Kind.HOLDING:
                self._note_news(source, *read.take("<q"))
            case Kind.BUS_LIST:
                source.bus = read.array("<i4")
            case Kind.DELIVERY:
                estimate = read.estimate(self._site.frames_per_second, source.reasons or [], source.bus)
                self._on_estimate(source, Part(estimate))
            case Kind.SKIP | Kind.CELL_SKIP:
                cell = read.take("<H")[0] if read.kind == Kind.CELL_SKIP else 1
                slot, until_slot = read.take("<qq")
                self._feed.was_served = True
                self._note_reading(until_slot - 1)
                by, reason = read.text(), read.text()
                if reason in wire.SHEDDING_REASONS and source is self._active:
                    self._feed.shedding_stripes.add(self._id)
                self._merger.add(wire.Skip(slot, until_slot, by, reason, cell))
            case Kind.MISSED_VERSIONS:
                (cell,), source.named_missed = read.take("<H"), True
                for _ in range(read.count()):
                    self._merger.add_missed(cell, *read.take("<qI"))
            case Kind.MISSED_CORRECTIONS:
                self._merger.missed_corrections += 0 if source.named_missed else read.take("<Q")[0]
                source.named_missed = False
            case Kind.GATEWAYS:
                changes, gateways, revoked_serials = read.gateways()
                source.changes_known = changes
                self._feed.learn_gateways(changes, gateways + source.of_groups, revoked_serials)
                source.of_groups = []
            case Kind.GROUP_GATEWAYS:
                source.of_groups = read.group_gateways()
            case Kind.ELSEWHERE:
                earlier = self._roster.needed if time.monotonic() < self._elsewhere_until else set()
                if self._id == ALL_CELLS:
                    self._roster.needed = earlier | set(read.array("<u2").tolist())
                self._elsewhere_until = time.monotonic() + ELSEWHERE_HEEDED_S
                if source.link:
                    self._roster.note_failure(source.link.gateway)
                self._hang_up(source)
            case Kind.REFUSAL:
                cause = read.text()
                raise wire.Refused(cause) if self._is_last_word(source) else ConnectionError(cause)

    def _is_last_word(self, refuser: Source) -> bool:
        """A gateway that is cut off refuses by a former model."""
        if not refuser.link or not refuser.has_offered or refuser.changes_known is None:
            return True
        self._refusers.add(refuser.link.gateway.name)
        if len(self._refusers) >= len(self._roster):
            return True
        if refuser.changes_known < self._roster.changes_known:
            return False
        if self._refused_at_changes != refuser.changes_known:
            self._refused_at_changes, self._refusals = refuser.changes_known, 0
        self._refusals += 1
        if self._refusals == 1:
            self._first_refused = time.monotonic()
        is_awaited = any(one.changes_known is None for one in self._linked())
        has_waited = time.monotonic() - self._first_refused > SECOND_OPINION_WAIT_S
        return self._refusals >= REFUSALS_TO_END and (has_waited or not is_awaited)

    def warn_of_crowding(self) -> None:
        """Another stripe is being shed, and would otherwise yield all its room to this one."""
        if self._id == ALL_CELLS or time.monotonic() - self._warned_at < wire.CROWDED_INTERVAL_S:
            return
        self._warned_at = time.monotonic()
        for source in self._sources:
            if source.link and source.subscribed:
                source.link.send(bytes([Kind.CROWDED]))

    def _on_offer(self, source: Source, protocol: int) -> None:
        if protocol < wire.STRIPES_PROTOCOL and self._id != ALL_CELLS:
            self._feed.is_striped, self._feed.stripe_by_cell = False, {}
        elif source.link and source.reasons and not source.has_offered:
            source.has_offered, source.reader = True, PieceReader(self._wanted.findings)
            # While a refusal stands, the gateway that took the filter may be the one that is behind.
            resuming = self._feed.was_served and self._refused_at_changes != self._roster.changes_known
            source.link.send(wire.want(self._wanted, self._feed.corrections, resuming, self._id))

    def _on_estimate(self, source: Source, part: Part) -> None:
        slot = part.estimate.slot
        self._feed.note_estimate(slot)
        due = self._find_due()
        if part.estimate.version == 1:
            self._note_news(source, slot)
            # One that comes after our own skip shows a full link, to which other gateways would only add.
            if source.subscribed and slot <= (due or 0):
                self._lacking_since, self.last_news = math.inf, time.monotonic()
        self._note_reading(slot)
        held = self._merger.estimates_held(slot, self._carries)
        self._merger.add(part)
        is_new = self._merger.estimates_held(slot, self._carries) > held
        if source.subscribed and slot == (due or slot) and is_new:
            self._sender = source, slot

    def _note_news(self, source: Source, slot: int) -> None:
        """An estimate that another gateway has delivered first still shows that this one works."""
        age_s = self._feed.now_s() - slot / self._site.frames_per_second
        if slot < (self._merger.next_slot or 0) and age_s > self._site.deadline_s:
            return
        self.last_news = source.on_trial_since = time.monotonic()
        if source.link in self._before_search:
            self._patience.note_needless_search(self.last_news)
        self._before_search = []
        if source.link:
            self._roster.note_service(source.link.gateway)

    def _note_reading(self, slot: int) -> None:
        """Corrections and stragglers come in streams after a cut, and must not put off a skip that is due."""
        if slot >= (self._merger.next_slot or 0):
            self._last_read = time.monotonic()

    def sources_of_next(self) -> int:
        """How many gateways may have more of the next slot than we do, counting those that skipped it."""
        slot, linked = self._merger.next_slot or 0, self._linked()
        reports = [one.reports[slot] for one in linked if not one.subscribed and slot in one.reports]
        return max(len(linked), LINKS_IN_CALM) - sum(not self._offers_more(slot, one) for one in reports)

    def _offers_more(self, slot: int, report: Report) -> bool:
        if report.skipped_cells:
            return self._merger.lacks_a_cell(slot, self._all_but(report.skipped_cells))
        return report.estimates > self._merger.estimates_held(slot, self._carries)

    def _trial_end(self, source: Source) -> float:
        if source is self._active and not self._overdue:
            return math.inf
        if not self._is_a_refuge(source) and not self._overdue and len(self._linked()) > LINKS_IN_CALM:
            return time.monotonic() + HANDSHAKE_MAX_S if self._could_be_home(source) else 0
        return source.on_trial_since + (self._interval_s + TRIAL_S if source.reasons else HANDSHAKE_TRIAL_S)

    def _keep_links(self, steady: float) -> None:
        """While no gateway has news it holds more links, and gives the one that has done least to another."""
        # In a crowd the first handshakes take long, and more of them would take longer.
        is_joining = (self._merger.next_slot is None and len(self._linked()) == LINKS_IN_CALM
                      and not any(one.has_offered for one in self._sources))
        delay_s = self._interval_s + self._patience.search_delay_s(steady)
        searching = self._overdue and not is_joining and self._feed.polled - self.last_news > delay_s
        if searching:
            self._last_search = steady
        for source in self._sources:
            if link := source.link:
                patience_s = HANDSHAKE_MAX_S if link.is_connected() else CONNECT_MAX_S
                if self._feed.polled - link.last_heard > (SILENCE_MAX_S if source.reasons else patience_s):
                    self._hang_up(source, "it has gone silent")
        linked, wanted = self._linked(), LINKS_MAX if searching else LINKS_IN_CALM
        worst = min(linked, key=self._trial_end, default=self._active)
        surplus = len(linked) > LINKS_IN_CALM and steady - self._last_search > TRIAL_S
        failed = len(linked) == wanted < len(self._roster) and self._feed.polled > self._trial_end(worst)
        if (surplus or failed) and self._patience.allows_hanging_up(steady):
            self._patience.note_hanging_up(steady, len(self._roster) - wanted)
            self._hang_up(worst, None if surplus else "it brings no estimates")
            if surplus:
                worst.clock.offset_s = None
        for source in self._sources:
            if not source.link and len(self._linked()) < wanted:
                widely = searching and len(self._linked()) >= LINKS_IN_CALM
                self._dial(source, self._roster.next_apart_from(self._taken(), widely))
                if source.link and len(self._linked()) == LINKS_IN_CALM + 1:
                    self._before_search = [one.link for one in self._linked() if one is not source]

    def _is_a_refuge(self, source: Source) -> bool:
        link = source.link
        return link is not None and not link.gateway.cells and link.gateway.name != self._feed.first_gateway

    def _could_be_home(self, source: Source) -> bool:
        age_s = self._feed.now_s() - source.offered / self._site.frames_per_second
        works = source is self._active or age_s < self._interval_s + self._site.deadline_s
        return works and source.link is not None and not self._is_a_refuge(source)

    def _leave_a_refuge(self, steady: float) -> None:
        """Or every failure would leave more subscribers with the few gateways of the whole grid.

        It dials a third link, and _keep_links lets go of one once that has had its trial.
        """
        if steady < self._next_return or not self._merger.last_estimate:
            return
        self._next_return = steady + RETURN_INTERVAL_S
        if self._id == ALL_CELLS and steady > self._elsewhere_until:
            self._roster.needed = self._merger.cells_needed()
        for source in filter(self._could_be_home, self._sources):
            is_first = source.link and source.link.gateway.name == self._feed.first_gateway
            if is_first or (self._home and self._is_a_refuge(self._home)):
                self._home = source
        if len(self._linked()) == LINKS_IN_CALM and any(map(self._is_a_refuge, self._sources)):
            if gateway := self._roster.next_preferred(self._taken()):
                self._dial(next(source for source in self._sources if not source.link), gateway)
                self._last_search = steady + self._interval_s

    def renew_a_standby(self) -> None:
        """Gateways all hang up when a certificate is retired. By then one link must have its successor."""
        if not self._active.subscribed:
            return
        standbys = [source for source in self._linked() if source is not self._active]
        tls = self._feed.latest_tls()
        if standbys and all(source.tls is not tls for source in self._linked()):
            self._hang_up(standbys[0])

    def _note_completion(self, slot: int, sender: Source, steady: float) -> None:
        words = [one.reports[slot].heard for one in self._sources if slot in one.reports]
        self._grace.note_lag(steady - min(words, default=steady))
        self._home, self._active = self._home or self._active, sender
        self._return_home(self._home, slot, steady)

    def _return_home(self, home: Source, handed_over: int, steady: float) -> None:
        """Races alone would pile feeds up at the quickest gateway. After a short stay the pause doubles."""
        if home is self._active:
            self._at_home = steady
        if self._at_home - self._came_home > self._interval_s + SHORT_STAY_S:
            self._home_pause_s = HOME_PAUSE_LEAST_S
        if (steady - self._at_home >= self._home_pause_s and not self._grace.is_lengthened(steady)
                and home.offered >= handed_over - self._wanted.every):
            self._active, self._home_pause_s = home, min(2 * self._home_pause_s, HOME_PAUSE_MAX_S)
            self._at_home = self._came_home = steady

    def _stall_s(self) -> float:
        """Half of the time between a punctual record and its deadline is left for the standby."""
        return min(max((self._site.deadline_s - self._expected_age_s) / 2, TICK_S), STALL_MAX_S)

    def _race_time(self, source: Source, steady: float) -> float:
        """When a standby should be asked, because it has said that it has what we lack."""
        next_slot = self._due or math.inf
        source.reports = {slot: one for slot, one in source.reports.items() if slot >= next_slot}
        slot = next((slot for slot, one in source.reports.items() if self._offers_more(slot, one)), None)
        if slot is None:
            return math.inf
        better = source.reports[slot]
        is_late = self._feed.now_s() - next_slot / self._site.frames_per_second > self._site.deadline_s
        is_skipped = self._merger.has_skip_of_a_cell(slot, self._all_but(better.skipped_cells))
        if is_skipped and better.skipped_cells:
            source.shares_until = self._active.shares_until = steady + SHARING_S
        if source.subscribed or (is_skipped and not is_late):
            return better.heard
        # A gateway that brings nothing of the record that is due fills no link, so no debt delays this.
        self._lacking_since = min(self._lacking_since, steady)
        stall_s = self._stall_s() if source.is_prompt and not is_late else LATE_STALL_S
        grace_s = max(self._grace.at(steady), LATE_GRACE_LEAST_S if is_late else 0)
        return min(self._lacking_since + stall_s, better.heard + grace_s)

    def steer(self, may_start: bool) -> float:
        """Returns how long it is until a standby is due to be asked."""
        steady, started = time.monotonic(), self._merger.next_slot is not None
        self.take_stock()
        self._overdue = self._is_overdue(steady)
        self._leave_a_refuge(steady)
        self._keep_links(steady)
        if self._raced_until is not None:
            self._grace.note_copies(steady - self._raced_until, steady)
            self._raced_until = steady
        races = {}
        for source in (one for one in self._sources if one.has_offered):
            races[source] = self._race_time(source, steady)
            if started and not self._active.has_offered:
                self._active = source
            if races[source] <= steady and not source.subscribed and source is not self._active:
                self._grace.note_copies(len(source.reports) * self._interval_s, steady)
                self._lacking_since = self._raced_until = steady
        for source, race in races.items():
            blind = self._overdue and not started
            wanted = source is self._active or self._feed.two_gateways or race <= steady or blind
            wanted |= steady < source.shares_until
            # Before a plan it may take its buses to be in cell 1, and a group's gateway would send it away.
            wanted &= bool(source.reader.plans) or not source.is_of_a_group
            wanted &= may_start
            if source.link and wanted != source.subscribed:
                source.subscribed = wanted
                source.link.send(self._merger.request(self._carries) if wanted else bytes([Kind.UNSUBSCRIBE]))
                if wanted:
                    self._last_read = steady  # It gets a moment to answer.
        if sum(one.subscribed and steady >= one.shares_until for one in self._sources) < 2:
            self._raced_until = None
        return min((race - steady for race in races.values() if race > steady), default=math.inf)
