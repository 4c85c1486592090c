# A restart left an edited STTP device's misread frames good

**Who found it.** A model testing the connectors.

**How it showed.** A publisher exchanged two currents, and took 6 s over its metadata. The only reader was restarted meanwhile. 120 misread frames were exported with no remark.

**Cause.** They were saved as good, and the means to take that back was only in memory.

**Fix.** From a jump after the notice, frames are saved as guesses. They are saved again without the doubt if the metadata bears them out.

**A mistake.** A frame with a lagging signal has two versions, which was all that stores took, so they refused the copies without the doubt. A model that tested the fix found that. Stores now take two under each kind of doubt, which lets a forger store six. `test_guesses_leave_room_for_the_frames_that_bear_them_out` shows it.

**Cost.** A real event in those seconds stays `unknown configuration` if all its readers go before the metadata comes.

**What is left.** An edit that makes no value jump still depends on its reader's memory.

**Test.** `test_frames_that_jump_after_a_notice_are_good_only_once_the_metadata_bears_them_out`.
