# `forward` sent filler for a station that took up a new key at once

**Found by** a model testing the clients and connectors, once, and then by a drill of `forward` under changes.

**How it showed.** After `key rotate`, 4 frames that the archive had were filler.

**Cause.** `forward` asks for changes once a second. A station that reads the site's own folder can sign with the new key sooner, and those frames counted as forged.

**Fix.** A frame that names a newer key than any known is kept for as long as its timestamp waits, and the site is asked for at once. So that forgeries can't keep it asking, it hurries five times, and then once a second.

**What is left.** Frames whose wait ends before that answer comes, as over a slow link. They are counted as having a bad signature.

**Test.** `AFrameWaitsForAKeyThatIsNewerThanTheSite` in `tests/output/forwarding_test.cpp`, seen to fail without the fix. It doesn't cover the quicker asking.

**Cost.** Up to 4,096 such frames in memory.
