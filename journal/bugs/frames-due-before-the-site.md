# Time before the site existed counted as frames lost

**Found by** a model testing the console.

**How it showed.** On a site that was minutes old, the last hour's "Frames saved" was a few percent, and `completeness` had a gap of most of an hour.

**Cause.** The first model holds from slot 0, and a frame was due wherever a model had its station.

**Fix.** Nothing is due before the site's first authority was made. Every machine has that certificate, on sites of 0.1 and 0.2 too, so no format changes. A station with older backfill in the span is due from that frame on.

**Considered.** The archive's oldest window: it would hide a loss of the oldest frames, and a site whose stations were silent at first.

**Tests.** `test_nothing_is_due_from_before_the_site_existed` and `test_backfill_from_before_the_site_existed_is_due`; both fail without the fix.

**What is left.** The time from `init` until the stations first send does count. A clock that was ahead at `init` [hid gaps](completeness-by-wrong-dates.md).
