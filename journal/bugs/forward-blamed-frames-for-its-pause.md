# A pause of `forward` turned frames that had come in time into filler

**Found by** a model testing the clients and connectors.

**How it showed.** Six pauses of 0.5 s gave 24 frames of filler.

**Cause.** Its overdue timer closed the timestamps before the sockets were read. After 2 s it also took its links for silent.

**Fix.** When it is over 50 ms late, it first reads for 20 ms.

**Test.** `test_forward_sends_no_filler_for_a_pause_of_its_own`, seen to fail without the fix.

**Cost.** Those 20 ms. A backlog that takes longer to read, or that a concentrator has dropped, still gives filler.
