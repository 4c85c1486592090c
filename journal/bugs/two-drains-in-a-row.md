# Draining both of a device's concentrators lost a second of its frames

**Found by** a model testing the clients and connectors.

**How it showed.** A device took two clients, and both its readers were drained in a row. 9 to 11 frames at 10 a second were lost.

**Cause.** The third concentrator was turned away while both still read, and backed off to 1.6 s. Only the reader of a one-path device kept trying.

**Fix.** Every new reader of a TCP device dials each 0.1 s for its first 8 s.

**Test.** `test_draining_both_readers_of_a_device_loses_next_to_no_frame`, seen to fail without the fix.

**Cost.** Up to 80 dials of a device that is down or full when its reader starts.
