# A query went by one model or roster for its whole span

**Found by** a model testing ordinary devices and files, and one testing the core.

**How it showed.** A COMTRADE record lacked a channel that was added in its span. After `roster remove`, history called the concentrator `node 14`, and the list of frames gave it no name.

**Cause.** The record took the channels of its first frame, and names came from today's roster.

**Fix.** The record has the channels of every model in the span. The site's history keeps the names of removed nodes.

**Tests.** `test_a_comtrade_record_has_a_channel_that_was_added_in_its_span`, `test_history_keeps_the_name_of_a_removed_concentrator`.

**Cost.** None measured.
