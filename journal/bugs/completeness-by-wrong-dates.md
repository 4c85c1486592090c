# `completeness` hid a silent station, and HTTP's counted the future

**Found by** the project's own list of known issues, and a model that read the code.

**How it showed.** After `init` with its clock 8 hours ahead, a silent station had 0 frames due. And `/completeness` of a span that ends in an hour had 36,010 frames due at 10 a second.

**Cause.** The site's beginning was the date of its first authority, which is by `init`'s clock. Only the command ended a span at the present.

**Fix.** If a span starts before that date, the archive is searched from a day earlier, when the certificates become valid, for the first frame of any station that came within a second. The site began then at the latest.
The command and HTTP end a span with one function.

**Considered.** Ignoring a date that is still to come: the same span would read differently once that date had passed. The first estimate: it comes 4 s after the first frames.

**Tests.** `test_completeness_shows_a_silent_station_though_inits_clock_was_ahead` and `test_no_frame_of_the_future_is_due`. Both fail without the fix.

**Cost.** A span that starts before the authority's date takes one more listing from the stores, and reads the first window if that date was wrong.
With such a date, the time from `init` until any station first sends isn't counted.

## A gateway whose clock was behind then had nothing due

**Found by** a model testing the fix. With its machine 10 minutes behind, a gateway gave a silent station 0 frames due and no gap.

**Cause.** The span was ended at the machine's clock.

**Fix.** It ends at the time of the gateway's own subscription, which goes by the gateways' clocks.

A relay has no such subscription until it is asked for incidents or timeliness, and the command has none. They take the median of the stores' cluster clocks, since a read needs the stores anyway.
With its clock 10 minutes ahead, the command had counted 6,020 frames of the future as missing.

**Considered.** Ending the span at the last frame of any station: for one silent station that reads every other's frames.

**Tests.** `test_frames_are_due_at_a_gateway_whose_clock_is_behind`, `test_frames_are_due_at_a_relay_whose_clock_is_behind` and `test_completeness_goes_by_the_stores_time_on_a_machine_with_a_wrong_clock`. Each fails without its fix.

**Cost.** One more question to each store, which waits 2 s for one that is frozen.

## `trend` had the same fault

A model testing the stores found that it still went by the asking machine's clock, and so hid a silent station or counted the future as missing. It now takes the same time as `completeness`. The test is `test_a_trend_goes_by_the_stores_time_on_a_machine_with_a_wrong_clock`.
