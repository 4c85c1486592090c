# A bus's allowance rounded to less than nothing

**Found by** the sanitized tests in CI, three of which aborted in `std::clamp`.

**Cause.** The test for short circuits takes unmetered branches out of a bus's balance again, with their allowances. With all of them out, rounding could leave a negative one. Around a usual injection with no error, the range's ends then crossed. Only a build with the library's assertions notices.

**Fix.** An allowance is never less than zero.

**Tests.** `Storm.LosesFewHonestChannelsAndLeavesNoTrustedBusWrong` and two others, under `make test-sanitized`.
