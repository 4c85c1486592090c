# Repair skipped windows that a store had copied and given up

**Found by** a model testing the stores. Two stores restarted a few seconds apart. When one of them was later destroyed, hundreds of blocks stayed at two
copies while every store said `three_copies`. Two more losses took about 7,000 acknowledged frames, and `export` exited with 0.

**Cause.** Repair noted, for a window that it had compared, a fingerprint of what the *others* held. The fourth store copied the window, noted that, and gave
the copy up as surplus when the first store was back. When the first was away again the others held just what the note said, and the window was skipped.

**Fix.** A note now names the contents of every store, this one included, and is made only when the comparison brought nothing new. It is then a fact about
those contents, and no event has to remember to erase it. The other notes of past work:

| Note | Could it outlive its subject? |
|---|---|
| The fingerprint in a note | Yes: it came from the survey, and the conclusion from a later listing. A copy that came between the two and went again left a false note. It now comes from the listing. |
| `compared` | It had the store's own contents already. It gets the listing's fingerprint too. |
| `Absorbed` | It allowed for drops and damage, but not for retention. It does now. |
| `whole_among` | Yes: a member that went and came back empty found the others still vouching for the same five. A broken link now withdraws it. |
| The catalogue | It is believed only for segments that keep their names. One that has been cut short is found by a read or the scrubber, as any rot is. |

The bad notes were only in memory, so an archive that was left at two copies is repaired by the restart that upgrades it.

**What failed.** My first test failed for a wrong reason: it counted copies in the second before a dead machine's links time out. Corrected, it passed on the old
code, because with no live frames the page isn't surveyed, which erases its notes. The oracle now keeps a trickle of frames going.
Adding the store's own fingerprint alone would not have done: "I held nothing, and copied it all" matches again after the drop.

**Tests.** `Copies.AStandInCopiesAgainWhatItHasGivenUp`, and `Copies.AreThreeWheneverClaimedThroughRestartsOutagesAndRepairs`, which draws sequences of faults and
counts the copies on the disks whenever all stores claim three (tests/store/oracle.hpp). Both fail without the fix, the second at its 14th seed.

**Cost.** A window in which stand-ins hold parts is listed once more after it has been copied, and those parts are fetched again. Not measured.
