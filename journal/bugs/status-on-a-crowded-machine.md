# `status` called running nodes down on a crowded machine

**Found by** the project's own cluster tests, which had come to ask three times.

**How it showed.** With 60 busy programs beside a site on two cores, it gave all 15 nodes as `down: no answer`.

**Cause.** The command was as starved as the nodes. Its second of patience ran out before its own first handshake was done, and the patience stretched only after some progress.

**Fix.** The patience also grows by four times what the asking thread has waited for a processor, as the kernel counts it, up to 30 s. A node on another machine that is too slow still
can't be told from a frozen one, by any wait. So the table no longer says `down` for silence, but `no answer: down, frozen or too slow`.

**What was dropped.** Scaling the patience by the ratio of waiting to running. A thread that has run for a millisecond has a wild ratio, and a frozen node would then hold up `status` on a machine that is hardly busy.

**Test.** `test_status_gives_up_on_no_running_node_of_a_crowded_machine`, unchanged. It was an expected failure. It judges time, so it runs with `MERIDIAN_TIMED=1`.

**Cost.** In that test, `status` takes 7 to 15 s.
