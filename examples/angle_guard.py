#!/usr/bin/env python3
"""Trips a tie when the angle across it is surely past a limit, and holds whenever it can't be sure.

    PYTHONPATH=python examples/angle_guard.py SITE BUS OTHER_BUS LIMIT_DEGREES

It acts only on anchored buses and allows for their bounds, so forged unsigned readings can't make it trip.
"""

import math
import sys

from meridian import Estimate, Filter, Site, Skipped, Status, Subscription

AGE_MAX_S = 0.25
CONFIRMATIONS = 3  # Timestamps in a row.


def least_angle_degrees(record: Estimate | Skipped) -> float | None:
    """The smallest that the true angle between the two buses can be. None if that isn't known."""
    if isinstance(record, Skipped) or not 0 <= record.age_s() <= AGE_MAX_S:
        return None
    if len(record.bus) != 2 or (record.status != Status.ANCHORED).any():
        return None
    # The true phasor lies in a circle of radius `bound` around the estimate, which may take in the origin.
    if not (record.bound < record.vm).all():
        return None
    doubt = sum(math.degrees(math.asin(share)) for share in record.bound / record.vm)
    return max(0.0, abs(math.remainder(record.va[0] - record.va[1], 360)) - doubt)


def main(folder: str, bus: str, other_bus: str, limit_degrees: str) -> None:
    wanted = Filter(buses=[int(bus), int(other_bus)], findings=False)
    beyond, last_state = 0, ""
    with Subscription(Site.load(folder), wanted, two_gateways=True) as feed:
        for record in feed:
            angle = least_angle_degrees(record)
            beyond = beyond + 1 if angle is not None and angle > float(limit_degrees) else 0
            if beyond == CONFIRMATIONS:
                print(f"{record.time} TRIP: the angle is at least {angle:.2f} degrees")
                return
            state = "holding: no fresh, anchored state" if angle is None else "watching"
            if state != last_state:
                print(record.time, state, flush=True)
            last_state = state


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    main(*sys.argv[1:])
