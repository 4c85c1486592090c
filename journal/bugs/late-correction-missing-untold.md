# `history` lacked a late correction and didn't say so

**Found by** a model reading the fix for [estimates that waited unheard](history-whole-while-unsaved.md). A model fixing the stores reproduced it in the simulator.

**How it showed.** A station was 9 s late. The stores' disks filled, and 1.9 s later they lost touch with the estimators. Two others came and saved newer estimates. Reads of two timestamps lacked a published correction, and were called whole.

**Cause.** A store took a timestamp for whole 12 s after it, unless an account named it. But a version was named only once it had waited for 2 s, and one can be made 11 s after its timestamp.

**Fix.** An account names every unsaved version of a timestamp that is 11 s old. The stores allow half a second more for that account to come.

**Considered.** A lag of 14.5 s at the stores alone, which would put 2 s more in doubt at every outage.

**Test.** `History.SaysThatItLacksLateCorrectionsThatHadJustBegunToWait` fails without the fix.

**Cost.** With fewer than three estimators to ask, half a second more is in doubt.
