# An agent's reload was blamed on its device

**Found by** a model testing the connectors. After SIGUSR2 on a slow disk, prompt frames were exported as `late` or `stamp far from now`.

**Cause.** Frames waited in the socket while the old process synced, and the new process knew nothing of that pause.

**Fix.** The sockets are handed over with the time since which they are unread, and the new reader's watch for pauses starts from it. Programs before 0.5 give no such time, so a reload from one of them is as before.

**Test.** tests/lab/devices/test_hand_overs.py.

**Cost.** None is known.
