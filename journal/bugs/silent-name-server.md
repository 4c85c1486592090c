# A silent name server stalled every dial

**Found by** a model comparing the code with what outside libraries promise.

**How it showed.** One name that got no answer held up all of a process's connections, numeric ones too. An agent lost 35 s of 40 in the outage that its spool was for, concentrators lost their links
to all nodes, both client libraries waited beside a healthy gateway, and SIGTERM took 20 s.

**Cause.** `getaddrinfo` ran on a loop's one helper thread, which also makes its connections, and which is joined at the end. Each retry queued another look-up. Python looked names up in the thread that iterates.

**Fix.** `net::Lookup`, and `names.py` in Python, run the system's resolver on one thread for each name that is being asked for. Retries share it, and nobody joins it. A numeric address needs no thread.
If a fresh answer takes over 0.2 s, or the server doesn't answer, the last known address is used. Without that, a server that answers only after 5 s, as when the first of two is down, would outlast every dial's patience.
An answer that the name doesn't exist drops the address.

**What was ruled out**, without a trial. libevent's resolver knows only DNS and the hosts file, so names from other sources would have stopped working. `getaddrinfo_a` has 20 threads, so 20 silent names would stall the rest.

**Left as it is.** Python's `Archive` is a blocking call, and waits for a gateway's name as it does for a dead gateway before it tries the next.

**Test.** `tests/cluster/test_names.py`.

**Cost.** One sleeping thread for each silent name.
