# A flood of connections delayed new HTTP users

**Found by** the developers, who had listed it as a limit.

**How it showed.** After 3,000 connections that had all closed, a user waited for seconds: 3,000 at 32 every 50 ms take 4.7.

**Cause.** The port paced `accept`, so everyone waited in the kernel's one queue.

**Fix.** Up to 64 connections wait unread in the process, and their addresses take turns. One that has closed takes no turn. After a second of crowding the kernel's queue is drained at 5,000 a second, and the address with the most waiting loses its oldest.

**Rejected.** Dropping at once: a control room behind one address reconnects in a burst after a failover. A waiting room of 1,024: a test bounds a flood at 400 descriptors. `TCP_DEFER_ACCEPT` helps only against connections that send nothing.

**A bug of the fix.** A connection that came in the same turn as a round's end was counted with no round running, and 32 connections later the port was shut for good. A cluster test showed it once, and 460 requests in a row again. Whatever is counted now begins a round (`AConnectionThatComesAsARoundEndsLeavesTheDoorWorking`).

**Tests.** `HttpDoorTest.AUserDoesNotWaitForTheEndOfAFloodFromAnotherAddress`, which counts answers and not time, and `ABurstFromOneAddressIsAnsweredWhole`. The timed test that first showed it passed with the fix, and is replaced by these.

**Cost.** A burst of more than about 700 connections at once loses some, where they all waited.
