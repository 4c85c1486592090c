# Python's `Archive` waited for a silent name server past its timeout

**Found by** a model writing tests of the known bugs.

**How it showed.** With a timeout of 1 s it waited the resolver's 5 s before it tried the next gateway.

**Cause.** `http.client` looks the name up itself, and the socket's timeout doesn't cover that.

**Fix.** It uses the subscription's look-up, which runs on a thread and remembers the last address.

**Test.** `test_a_silent_name_server[archive]`, with a real name server that never answers. It replaces a test that patched `getaddrinfo`, which the client no longer calls.
