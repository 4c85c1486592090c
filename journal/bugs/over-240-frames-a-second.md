# A device of over 240 frames a second lost those between timestamps

**Found by** a model listing the known bugs.

**How it showed.** Of 250 frames a second, 10 were archived.

**Cause.** A store's cap on a slot's frames went by a limit on the rate, so concentrators refused what was past it.

**Fix.** The cap follows any rate at which frames can fit the limit of 4 KB a timestamp. A first version capped every rate at 240 frames a slot, and a store's test of absurd rates failed on it. From 500 frames a second, several can lie within 1 ms of a timestamp, and only the nearest is now that timestamp's own.

**What is left.** Past 4 KB a timestamp the others are refused, logged and counted: that is what a block and a message have room for. The `rate` column still ends at 240, as older nodes would refuse a model with more.

**Tests.** `test_a_device_of_over_240_frames_a_second_loses_none`, and `AVeryFastStationsFramesEachHaveATimeOfTheirOwn` in `tests/concentrator/intake_test.cpp`. Both were seen to fail without the fix.

**Cost.** It begins with the upgrade. At 1,000 frames a second or more, 0.2 filed a frame that came just before a timestamp at that timestamp, as a conflict. That frame now reads as undecodable, and the timestamp's own as good.
