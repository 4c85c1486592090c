# Stations that returned frozen together were trusted

**Found by** the developer of [the earlier fix](unmoved-reading-left-its-bus-trusted.md).

**How it showed.** Both signed stations of a grid hung, and came back with old values. Their buses were `unchecked` and nearly 2 pu off.

**Cause.** If most signed stations were `not seen to move`, that was taken to mean that the estimator had just started.

**Fix.** The estimator tells a gap from a start by its own earlier frames, of which it now always keeps one. A station that hasn't moved since a gap isn't excused. `replay` has only the findings, so those name it `back from a gap`.

**Considered.** `frozen value` or `quarantined` would have needed no new reason, but each accuses a station that is most likely sound, and opens an incident.

**Tests.** `Unmoved.StationsThatReturnFrozenTogetherLeaveNoBusTrusted` and `IntegersThatReturnTogetherFromALongGapAreTrustedOnceTheyMove` fail without the fix.

**Cost.** After such a gap, each estimator's first estimate contests the buses of sound stations that no neighbour bears out. With a gap before each of 27 timestamps at 11,000 buses, that was no more buses in calm, and six more in the storm. No more estimates were unusable.

**What is left.** An estimator that has just started still excuses them all, and an unsigned neighbour that froze too still bears a station out.
