"""Works through a record on several cores, one span of slots at a time."""

from __future__ import annotations

import multiprocessing
from typing import Any, Callable, TypeVar

SPAN = 512  # A store's window, so that no block is decoded twice.

Result = TypeVar("Result")
_job: Callable[[range], Any]  # Forked workers inherit it, since a record is too large to send to each.


def _work(slots: range) -> Any:
    return _job(slots)


def over_spans(job: Callable[[range], Result], slots: range, workers: int) -> list[Result]:
    global _job
    _job = job
    starts = range(slots.start - slots.start % SPAN, slots.stop, SPAN)
    spans = [range(max(at, slots.start), min(at + SPAN, slots.stop)) for at in starts]
    with multiprocessing.get_context("fork").Pool(workers) as pool:
        results = pool.map(_work, spans, 1)
        pool.close()
        pool.join()
    return results
