"""How soon a link that brings nothing may be given up for another."""

from __future__ import annotations

import math
import random

LEAST_S = 0.5
MOST_S = 8.0
SEARCH_DELAY_LEAST_S, SEARCH_DELAY_MOST_S = 0.08, 1.28
CALM_S = 20.0  # With no link given up for this long, it starts afresh.


class Patience:
    """Each gateway gets a quick try, since one may work.

    After that the fault is likely everyone's, and a crowd's handshakes and plans would prolong it, so the
    pause doubles. Times are of the steady clock.
    """

    def __init__(self) -> None:
        self._in_a_row = 0
        self._limit_s = self._pause_s = LEAST_S
        self._hung_up = self._searched_in_vain = -math.inf
        self._search_delay_s = SEARCH_DELAY_LEAST_S

    def search_delay_s(self, steady: float) -> float:
        """How long no gateway may have news before more are dialled."""
        return SEARCH_DELAY_LEAST_S if steady - self._searched_in_vain > CALM_S else self._search_delay_s

    def note_needless_search(self, steady: float) -> None:
        """A link that it already had brought the next news, so the silence was everyone's."""
        self._search_delay_s = min(4 * self.search_delay_s(steady), SEARCH_DELAY_MOST_S)
        self._searched_in_vain = steady

    def allows_hanging_up(self, steady: float) -> bool:
        return steady >= self._hung_up + self._pause_s

    def note_hanging_up(self, steady: float, spare_gateways: int) -> None:
        if steady - self._hung_up > CALM_S:
            self._in_a_row, self._limit_s = 0, LEAST_S
        self._hung_up = steady
        self._in_a_row += 1
        if self._in_a_row > spare_gateways:
            self._limit_s = min(2 * self._limit_s, MOST_S)
        self._pause_s = max(LEAST_S, random.uniform(self._limit_s / 2, self._limit_s))
