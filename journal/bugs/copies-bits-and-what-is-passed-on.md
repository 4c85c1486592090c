# Equal copies were called different, breaker bits were ignored, and outputs changed what came

**Found by** models testing ordinary devices, the values, the clients, and what the code assumes of other programs.

| How it showed | Cause | Fix |
|---|---|---|
| A CFG-2 on one path and a CFG-3 on the other, or a new position, excluded an honest station for good and accused its concentrators. `forward` sent filler. | Copies were compared by their configurations' hashes | A copy with the same checksum that decodes to exactly the same readings is the same. `forward` compares the bytes, and what the configurations make of them. |
| A breaker bit with another label, or in a word that calls no bit valid, was ignored and not named | The decoder dropped both kinds | The second is used. The first is named `channel not in frame`, once the site is upgraded: an older replica would take a named bit for an open one. |
| A client of `forward` that asked for CFG-3 read 425 as 0 or 425,000 | A CFG-2's analog unit went out as a CFG-3's scale | That scale is 1 |
| `output --status contested` sent a contested frequency | Its default followed `--status` | It is `unchecked`, as the manual says |
| Eight vanished clients shut all others out of `output` | No keep-alives | A place is free again in 15 s |
| A `c37118` export gave one device's frames as another's with the same stream id | Configurations were announced by station | They are announced by stream id, so again at each switch between the two |

**What is left.** Integer phasors whose CFG-2 and CFG-3 round their scale differently still count as differing: a tolerance would make the estimate depend on which came first.
Two devices whose configurations are the same in every byte can't be told apart in a `c37118` export.

**Tests.** `tests/replica/slot_readings_test.cpp`, `tests/output/forwarding_test.cpp`, `tests/frames/frames_test.cpp`, and `tests/lab/devices/test_devices.py`.

**Cost.** Where the configurations differ, the second copy is decoded too. `replay` of an older archive uses bits that the published estimate ignored, and names those that it couldn't read.
