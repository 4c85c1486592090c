"""When to ask a standby gateway for what the active one hasn't brought."""

from __future__ import annotations

LEAST_S = 0.003
USUAL_MOST_S = 0.048  # With no debt.
COPIES_SHARE = 0.02
COPIES_FREE = 3  # Enough for two failures in a row.
COPIES_TO_DOUBLE = 0.5  # Steep, as the copies are themselves a queue.


class Grace:
    """How long the active gateway may be behind a standby's word. Times are of the steady clock.

    A few bytes always outrun an estimate, and by far on a full link, which a second copy would only fill
    further. So second copies are a debt, which is paid off at a small share of the feed's rate, and the grace
    grows with the debt without limit.
    """

    def __init__(self, interval_s: float) -> None:
        self._interval_s = interval_s
        self._high_lag_s = 0.0  # It rises quickly and falls slowly, so few lags are longer.
        self._paid_at = 0.0

    def at(self, steady: float) -> float:
        debt = COPIES_SHARE * (self._paid_at - steady) / self._interval_s
        return float(self._usual_s() * 2 ** min(max((debt - COPIES_FREE) / COPIES_TO_DOUBLE, 0), 20))

    def is_lengthened(self, steady: float) -> bool:
        return self.at(steady) > self._usual_s()

    def note_lag(self, lag_s: float) -> None:
        """A record was whole this long after a standby's word of it. A large one always takes a while."""
        step_s = min(lag_s, self._usual_s()) - self._high_lag_s
        self._high_lag_s += step_s / (8 if step_s > 0 else 256)

    def note_copies(self, span_s: float, steady: float) -> None:
        """A second gateway sends this span of the feed."""
        self._paid_at = max(self._paid_at, steady) + span_s / COPIES_SHARE

    def _usual_s(self) -> float:
        return min(max(2 * self._high_lag_s, LEAST_S), USUAL_MOST_S)
