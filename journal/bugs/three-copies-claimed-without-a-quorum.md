# `three_copies` was claimed while the only copy was away

**Found by** the seeded test of handovers, when another change shifted its timing. Two stores came back empty while the third holder was down. After 15 s they
repaired among those present, found nothing to copy, and every running store said `three_copies`.

**Cause.** The claim asked whether the first three working stores lacked anything that those present had, and not whether those present had everything.

**Fix.** A pass vouches, and a store claims, only if those present cover all that was saved, by the rule that reads use.

**Test.** `Copies.AreNotClaimedWhileTheOnlyOneIsAway`.

**Cost.** With two stores gone, the claim ends when a third restarts, until they are replaced. Reads were already in doubt then.
