# A pushed change at the rise of bit 10 was misread with no mark

**Found by** a model testing the clients and connectors.

**How it showed.** A `push://` device changed its units by 1.8%, and raised bit 10 in that frame, for 5 s. Its configuration came after the bit had fallen. All 100 frames in between were exported 0.018 pu wrong, with no remark.

**Cause.** Such a device is held only when the bit falls, and the change was taken to have come then, unless the data had jumped by 2%.

**Fix.** If the new configuration undoes a phasor's move of 0.2% or more at a rise, and none at the fall, the frames since that rise are archived under both.

**Considered and dropped.** Doing so whenever the fall doesn't show the change. A device that follows the standard would have a minute of good frames in conflict for each edit of an analog or a breaker bit.

**What is left.** A change that no phasor shows, or that noise or the turning off the nominal frequency hides: `test_a_pushed_change_at_the_rise_of_bit_10_is_marked_though_no_phasor_shows_it`.

**Test.** `SessionTest.APushedSmallChangeIsKeptUnderBothOnlyIfItCameAsBit10Rose`, which fails without the fix.

**Cost.** Noise can make a very small change at the fall look like one at the rise, and its good frames are then marked.
