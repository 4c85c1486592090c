# `forward` sent filler for a station that took up a new key at once

**Found by** a model testing the clients and connectors, once, and then by a drill of `forward` under changes.

**How it showed.** After `key rotate`, 4 frames that the archive had were filler.

**Cause.** `forward` asks for changes once a second. A station that reads the site's own folder can sign with the new key sooner, and those frames counted as forged.

**Fix.** A frame that names a newer key than any known is kept for as long as its timestamp waits, and the site is asked for at once. So that forgeries can't keep it asking, it hurries five times, and then once a second.

Over a slow link the frames' wait ended before that answer: with 0.6 s for a connection and a wait of 0.3 s, three rotations of 29 stations' keys gave 4 frames with filler. So `key rotate` now hands the keys out 3 s after the nodes have them, by when `forward` has asked anyway.

**What is left.** A link on which one request takes over a second, as `test_forward_on_a_very_slow_link_sends_no_filler_at_a_new_key` shows. Such frames are counted as having a bad signature. Holding a timestamp until the answer would break `--wait-ms`, and let any forger delay the stream.

**Test.** `AFrameWaitsForAKeyThatIsNewerThanTheSite` in `tests/output/forwarding_test.cpp`, seen to fail without the fix. It doesn't cover the quicker asking. `test_forward_on_a_slow_link_sends_no_filler_at_a_new_key` was seen to fail without the 3 s.

**Cost.** Up to 4,096 such frames in memory, and `key rotate` takes 3 s longer.
