# Estimates as differences, and what a subscriber costs

## The problem

On separate machines the subscribers' tail [was bytes](continental.md#where-the-time-goes-at-11000-buses). At 82,000 buses a whole feed also took 0.5 to 0.7 of its subscriber's core.
