# A large PDC's held frames were lost as they were released

**Found by** a model testing the clients and connectors.

**How it showed.** A pushing PDC of 100 stations announced a change, and described itself 55 s later: 226,139 of 330,000 frames were lost. With 200 PMUs, the first 14 s of an unannounced change had no mark.

**Cause.** All were split by station and handed on at once, and the backlog to the stores takes about 100,000. And the frames since the last configuration were capped at 16 MB.

**Fix.** Frames that aren't live wait whole, with the split that they were released under, until the backlog is under a quarter full. The caps go by time, up to 128 MB.

The first version still lacked 23,080 frames 35 s after the release, on a crowded machine, with none logged as lost. The pace of backfill went by the number of stations with links, and now counts plain ones too.

**What is left.** The tester's case now loses none. But of five minutes of 80 stations, one station still lost 62 of 3,000 frames, where it had lost 1,097. The cause isn't confirmed: a plain device's frame is dropped when the stores answer `try_later`, and nothing offers it again. Those that wait die with their concentrator, so it takes the second path to save them.

**Tests.** `test_a_large_pdc_loses_none_of_its_held_frames` is expected to fail. With 40 stations it passed without the fix too, so no passing test covers the wait for room. The caps have `ALargeStreamKeepsAMinuteOfFramesToo` in `tests/devices/session_test.cpp`.

**Cost.** Memory: up to 128 MB held and as much unconfirmed for a stream, and 256 MB that wait.
