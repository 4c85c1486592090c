# At one or two frames a second, a reading that once froze stayed flagged

**Found by** a model that tried to break the fix for frozen readings, which had caused it.

**How it showed.** A station froze for 8 s and recovered. Every later estimate still said `frozen value`, and its bus stayed `contested`.

**Cause.** A solver let a remembered channel go only if it had solved a timestamp under 500 ms before. At these rates none has, and each estimate that named the channel renewed
the memory.

**Fix.** It also lets it go if it last read the channel while that stood still, and now reads something else. An older reading still shows nothing, as it may be from before the freeze.

**Test.** The end of `Triangle.AFrozenReadingStaysFlaggedForASolverThatHasNotWatchedIt`.
