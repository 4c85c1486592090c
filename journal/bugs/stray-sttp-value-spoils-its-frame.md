# A stray STTP value put a sound frame in conflict

**Who found it.** A model testing the connectors, in three ways.

**How it showed.** An analog value lagged by 3 s, and one redial turned 72 saved frames into conflicts. A value that was stamped 7 ms after its frame, or was sent twice, kept its station out of the estimates.

**Cause.** Each such value became a frame of its own. That went to the estimators as a rival, and the archive's readers knew only of frames that lie wholly inside another.

**Fix.** Incomplete frames outlast a redial, so lagging values still join them. A part that repeats a stamp, or has no phasor while phasors are coming, goes only to the archive. Readers call a frame with no phasor a `fragment`, and no rival, if it contradicts nothing in the frame beside it.

With only that, the tester's script still had ten first estimates without the station, as the frame waited for the value that had come apart from it. It no longer does.

**Rejected.** Merging the two in the reader would export bytes that no store has.

**Cost.** A fragment's values are only in `export --format frames`.

**Tests.** `test_a_new_connection_puts_no_frame_in_conflict_with_its_lagging_signal` and `test_a_stray_value_spoils_no_frame`.
