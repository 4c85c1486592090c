# A model that respelt a device's address lost 3 s of its frames

**Found by** a model testing the clients and connectors.

**How it showed.** Adding `cfg=3` to a pushing device's address lost about 200 frames from the model's time on, on every path.

**Cause.** Each spelling has its own reader, and a port gave a stream to only one. The old reader kept it for 2 s past the model's time, when it served no station.

**Fix.** Readers of one device share its datagrams, and one that leaves doesn't stop a stream that another reads.

One reader that changes its preference was ruled out: frames after the model's time would go under the old kind until the next configuration.

**What is left.** A TCP device with one client turns the second reader away, so respelling its address still costs about 3 s.

**Tests.** `TwoSpellingsOfAnAddressShareItsPort` in `tests/devices/reader_test.cpp`.

**Cost.** None known.
