# Trends guessed what was deleted

**Found by** models that tested the stores of release 0.4.

**How it showed.** Past the retention time, `trend` and `completeness` of a held span answered for whole windows, with a voltage dip from outside the span. After the retention time was lengthened, a trend of deleted time had no rows, though its summaries were there.

**Cause.** The reader worked out from the retention time which windows had only summaries. Holds, events and changes of that time all make it wrong.

**Fix.** The reader asks the stores which windows are deleted and summarized, and widens the span or its intervals only for those. A trend whose intervals are whole windows asks only about its two ends.

**Tests.** `test_a_held_span_past_the_retention_time_is_counted_from_its_frames`, `Summaries.OfADeletedSpanStillAnswerAfterRetentionIsLengthened`.

**Cost.** One more round trip for each shard or cell in a query. A window that is deleted during the query makes it exit with 3.
