# A killed agent forgot which frames were unconfirmed

**Found by** a model testing the clients and connectors.

**How it showed.** A pushing device changed its scale unannounced, and its agent was killed before the next configuration. 600 signed frames were exported 0.09 pu wrong with no remark.

**Cause.** The frames since the last configuration were saved only at a clean stop.

**Fix.** `UnconfirmedLog` appends each to one of two files, with the count of unconfirmed frames before it. A successor recalls them, and assumes that the data may have stepped among them.

Rewriting `session` every second was ruled out: it is 65 times the writing, and still misses the last second.

**What is left.** A concentrator has no disk. If every concentrator that read those frames restarts before the next configuration, they stay unmarked.

**Tests.** `tests/agent/unconfirmed_log_test.cpp`, and `test_a_killed_agents_successor_marks_what_it_misread` in `tests/lab/devices/test_devices.py`.

**Cost.** An agent writes each frame of its stream a second time, with 38 bytes more, and syncs one more file a second.
