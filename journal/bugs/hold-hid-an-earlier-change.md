# A hang-up or an event hid an unannounced change that came before it

**Found by** a model testing the clients and connectors.

**How it showed.** A dialled device changed its scale by 1.5% with no sign. Before the next routine request it hung up, or the grid had an event, or its agent was stopped or reloaded. All 24 rows of that span were exported wrong, with no remark.

**Cause.** If frames were being held when a new configuration came, the change was taken to have come with the first of them. But every new connection holds frames, and so does every jump.

**Fix.** After a new connection, the earlier frames are spared only if bit 10 was up, or the scale changed by so much that they would show it. After a jump, only if the new configuration undoes it. An agent now asks once more as it stops, as a concentrator does, or a change while it is down would mark its last good frames.

**What is left.** Of two changes between two configurations, one with a sign hides an earlier one with none: `test_a_change_with_a_sign_hides_no_earlier_one`.

**Tests.** `AHoldForAnotherReasonHidesNoEarlierChange` in `tests/devices/session_test.cpp`, seen to fail without the fix. The test after it holds what must stay unmarked, and so does `test_an_agent_that_was_stopped_puts_no_good_frame_in_conflict`. The tester's four cases passed afterwards.

**Cost.** A device that hangs up to make an unannounced change, other than one of frame size or of scale by 5%, has the good frames since its last configuration put in conflict: usually up to 5 s. An agent's stop takes up to 0.5 s longer.
