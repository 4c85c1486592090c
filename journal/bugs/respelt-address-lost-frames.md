# A model that respelt a device's address lost 3 s of its frames

**Found by** a model testing the clients and connectors.

**How it showed.** Adding `cfg=3` to a pushing device's address lost about 200 frames from the model's time on, on every path.

**Cause.** Each spelling has its own reader, and a port gave a stream to only one. The old reader kept it for 2 s past the model's time, when it served no station.

**Fix.** Readers of one device share its datagrams, and one that leaves doesn't stop a stream that another reads.

One reader that changes its preference was ruled out: frames after the model's time would go under the old kind until the next configuration.

A TCP device with one client still turned the second reader away, which cost about 3 s. Readers whose addresses resolve to one host, port and stream id now share the connection too, each with its own session. At first a reader that gave up on a silent connection left it to the other, and was then shut out for good, as a model testing the fix showed. It now closes it for both (`AConnectionThatOneReaderGivesUpOnIsClosedForAll`).

**Tests.** `TwoSpellingsOfAnAddressShareItsPort` and `TwoSpellingsOfAnAddressShareItsConnection` in `tests/devices/reader_test.cpp`; `test_respelling_the_address_of_a_device_with_one_client_loses_no_frame`.

**Cost.** None known.
