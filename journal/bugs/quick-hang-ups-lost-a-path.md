# A device that hung up in quick succession was left with one path for a day

**Found by** a model writing tests of the known bugs.

**How it showed.** A device hung up ten times, 0.4 s apart. When the first concentrator died later, 20 of 120 frames were lost.

**Cause.** Any connection that lasted under a second counted as an eviction, and the verdict stood for a day.

**Fix.** An evicted reader dials again after 0.1 s. So only a connection that lasted under 0.2 s and four round trips makes the verdict stand for a day. Without one the reader still gives way, but tries again after 4 s, and eight times later after each failure.

**Considered and dropped.** Trying again soon in every case. That would close the bug, but each try is a short fight, which costs frames of every device that does serve only its newest client.

**What is left.** A device that hangs up about five times a second looks just like that fight to each reader. `test_a_device_that_has_hung_up_at_a_rivals_pace_keeps_both_paths` shows it. To tell them apart, concentrators would have to tell each other when they dial, which takes a new message.

**Tests.** `test_a_device_that_has_hung_up_more_than_once_a_second_keeps_both_paths`, and `test_a_device_that_has_hung_up_in_quick_succession_keeps_both_paths`, which has 0.1 s to spare and so needs an idle machine. Both fail without the fix.

**Wrong guess.** Two hang-ups alone don't show the bug: the third concentrator then stands in for the second.

**Cost.** A device that serves its newest client, and whose readers are slow to dial again, can be fought over five more times before the verdict stands for a day.
