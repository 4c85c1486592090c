# A restored site acknowledged frames that it then took for forged

**Found by** a model testing the operator's tools.

**How it showed.** Keys were rotated after the backup. The restored site saved those stations' frames, and `export` left them out for ever.

**Cause.** Live frames are saved without a check of their signatures, and the repeated rotation gave the lost key's number to another key.

**Fix.** A restored site's concentrators don't answer a signed station's frame that names an unknown key. A station's first key after a restore skips 16 to 47 numbers. An agent whose bundle has its present key, and lacks a waiting frame's earlier one, signs that frame again. The first idea was to skip hundreds of numbers, but the high byte of a MAC key's number names its secret.

**Tests.** `test_frames_under_keys_from_after_the_backup_wait`.

**Cost.** Until they get new keys, those stations count as missing, and their spools grow. Two restores of one backup choose the same number for a station once in 32 times.

**Two gaps that a model found on testing the fix.** A MAC secret that was renewed after the first rotation began at the lost key's number again, so the waiting frames were saved as forged. Now the first key under each secret skips numbers. After a second restore of one backup, an agent didn't sign again if the lost key's number was the higher. Now it does, if its bundle is of a restored site.
