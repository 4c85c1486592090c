# A banned concentrator kept a device that takes one client

**Found by** a model testing the clients and devices.

**How it showed.** After `ban` of its reader, 0 of 200 frames of such a device were archived, without end. A `udp://` device lost a third.

**Cause.** A concentrator that knows of its ban lets go. But its peers drop it as they apply the change, so it often never heard, and kept the only connection.

**Fix.** The command hands the ban to that concentrator itself, as it already does a user's removal. It says so if it can't.

**Considered.** Having any concentrator that is cut off let go now and then. In an ordinary cut or an outage of the site it keeps its frames for 15 minutes, and each try would lose some for good.

**Wrong guess.** The first test passed without the fix, as the concentrator overheard its ban. It now cuts that one off first.

**Test.** `test_a_banned_concentrator_lets_go_of_a_device_that_takes_one_client`, which fails without the fix.

**What is left.** A ban over HTTP, one that the command can't deliver, and a revocation. No gateway has a link to a concentrator.

**Cost.** `ban` takes a few seconds longer if the concentrator doesn't answer.

**A cut with no ban** loses the frames too: `test_a_concentrator_that_is_cut_off_lets_go_of_its_device`.
