"""Where a tap really stands, if its transformer's impedance changes with the step."""

from __future__ import annotations

import cmath
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

COMBINATIONS_MAX = 1 << 21  # Four tap changers of 33 steps have half as many.


class TapChanger(NamedTuple):
    lowest: int
    place: int  # Of the model's step, counted from the lowest.
    ratios: NDArray[np.float64]  # These three have an entry for each step, from the lowest up.
    shifts_rad: NDArray[np.float64]
    impedances: NDArray[np.complex128]


class TrueTap(NamedTuple):
    steps: tuple[int, ...]  # The nearest one of each of the transformer's tap changers.
    ratio: float  # With `shift`, it gives the flow with those steps' impedance.
    shift: float  # Degrees.


def find_true_tap(changers: Sequence[TapChanger], fitted: complex, across: complex) -> TrueTap | None:
    """`fitted` gives the flow with the model's impedance. `across` is the to end's voltage over the other's.

    The drop behind the tap is the current times the impedance, and the current is known.
    """
    if not changers or not cmath.isfinite(fitted * across):
        return None
    if math.prod(len(one.ratios) for one in changers) > COMBINATIONS_MAX:
        return None
    first = changers[0]
    modelled = cmath.rect(first.ratios[first.place], first.shifts_rad[first.place])
    stated, growth = np.array(modelled), np.array(1 + 0j)  # These get an axis for each tap changer.
    for one in changers:
        settings = one.ratios * np.exp(1j * one.shifts_rad)
        stated = np.multiply.outer(stated, settings / settings[one.place])
        growth = np.multiply.outer(growth, one.impedances / one.impedances[one.place])
    given = 1 / (across + (1 / fitted - across) * growth)
    best = np.unravel_index(np.argmin(np.abs(given - stated)), given.shape)
    steps = tuple(one.lowest + int(place) for one, place in zip(changers, best))
    shift_rad = first.shifts_rad[first.place] + cmath.phase(given[best] / modelled)
    return TrueTap(steps, float(abs(given[best])), math.degrees(shift_rad))
