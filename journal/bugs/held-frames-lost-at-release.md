# A large PDC's held frames were lost as they were released

**Found by** a model testing the clients and connectors.

**How it showed.** A pushing PDC of 100 stations announced a change, and described itself 55 s later: 226,139 of 330,000 frames were lost. With 200 PMUs, the first 14 s of an unannounced change had no mark.

**Cause.** All were split by station and handed on at once, and the backlog to the stores takes about 100,000. And the frames since the last configuration were capped at 16 MB.

**Fix.** Frames that aren't live wait whole, with the split that they were released under, until the backlog is under a quarter full. The caps go by time, up to 128 MB.

The first version still lacked 23,080 frames 35 s after the release, on a crowded machine, with none logged as lost. The pace of backfill went by the number of stations with links, and now counts plain ones too.

**A second loss.** Of five minutes of 80 stations, the last station still lost 62 of 3,000 frames. The guess was that the stores answered `try_later`. It was wrong: with nothing offered again after that answer, the test passed.
Room is checked for each frame of the stream, and the limit of that check is the same 8 MB as the limit of backfill. So the last stations of the frame that crossed it were turned away.
`try_later` did lose frames too, as when many blocks of the past are opened at once: 336 of 400 in a unit test. A model testing the clients then lost a third of a fast device's held frames to it, at the stores' allowance of bytes.

**Its fix.** A plain device's frame that finds no room, or is told to try later, is offered again every 0.5 s. A refused frame comes back with its receipt, so saved ones are never copied. After 15 minutes of refusals it is given up and counted, as no store takes a removed station's frames for ever.

**What is left.** Released frames that wait for room die with their concentrator, so it takes the second path to save them. `restart` took both paths within seconds, and now waits for them; `test_restart_waits_for_held_frames_that_the_stores_have_yet_to_take` was seen to fail without that.

**Tests.** `NoneIsLostWhenAReleaseOverfillsTheBacklog` and `NoneIsLostWhenTheStoresSayToTryLater` in `tests/concentrator/plain_frames_test.cpp`; each was seen to fail without its half of the fix. `test_a_large_pdc_loses_none_of_its_held_frames` failed before it, and needs an idle machine.
`test_a_pdcs_held_frames_wait_for_room_on_their_way_to_the_stores` has 40 stations, and passes without either fix. The caps have `ALargeStreamKeepsAMinuteOfFramesToo` in `tests/devices/session_test.cpp`.

**Cost.** Memory: up to 128 MB held and as much unconfirmed for a stream, and 256 MB that wait.
