# `POST /changes` ignored keys that it didn't know

**Found by** a model testing the operator's tools, from reading.

**How it showed.** The commands say `--at` and the API says `time`. A change with `at`, or a drain with `time`, was made at once.

**Cause.** Only the parameters of a GET were checked against a list.

**Fix.** Each action lists its keys. Any other, and any parameter in the address, gets 400.

**Test.** `test_wrong_and_oversized_requests_are_refused_with_the_cause`.
