# `forward` passed on an unverified lone copy as good

**Who found it.** A model that compared the manual with the code. Another showed it with a proxy that raised a voltage by a fifth.

**Cause.** Without the MAC secret, the aligner waited for a second path, but sent what it had at the deadline.

**Fix.** Such a frame goes on with its status word's "invalid" bit, and so with `BadData` in STTP.

**Cost.** Where `forward` lacks the secret, a MAC station is marked whenever it has only one path.

**Test.** `Forwarding.ALoneCopyWhoseMacCannotBeCheckedIsNotGood`.
