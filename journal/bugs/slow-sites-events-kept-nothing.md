# At a low rate, an event kept no frames

**Found by** a model that tried the suspected losses of release 0.4.

**How it showed.** At 2 or 3 frames a second, retention deleted all frames of the day's only event.

**Cause.** An event was charged for whole windows, and two of those were more than the day's five minutes.

**Fix.** An event pays for no more than its own 90 s, less what the one before has paid for. Charging only the time inside new windows was rejected, as a chain of forged events could then buy each window for one timestamp.

**Tests.** `EventSpans.ThreeEventsADayKeepTheirFramesAtEveryRate`.

**Cost.** Whole windows are still kept, so events take more disk than their budget, above all at low rates.
