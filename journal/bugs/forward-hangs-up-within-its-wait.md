# `forward` gave up a stalled link whose frames it would still have waited for

**Who found it.** A model testing the connectors, as a lead.

**How it showed.** With a wait of 8 s, a pause of the concentrators for 2.8 s left a gap in the stream.

**Cause.** A link was closed after 2 s of silence, whatever the wait, and a new one gets only later frames.

**Fix.** The wait is added to those 2 s.

**Cost.** A dead link is replaced later by the wait.

**Test.** `test_a_stall_of_its_links_that_is_shorter_than_its_wait_costs_a_stream_nothing`.
