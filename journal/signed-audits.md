# Signed audits

**The problem.** A station with one path had a second concentrator ask the stores whether its frames were saved, and took that one's word. With a single concentrator on its list it had nobody to ask, and a false acknowledgement lost 180 of 180 frames in a test.

**The decision.** The stores sign their answers, and the station checks those against the site's authority. The audit can then go through the liar itself, so the standing second connection went. [The link's reference](../docs/reference/acknowledged-link.md#audits) has the rules.

`Audits.LoseNoFrameToOneLyingConcentrator` lets the first concentrator switch among eight lies, with lists of one to three, and loses nothing in 60 seeds. It speaks the new messages, so it couldn't be run on the old code.

## Options

All but the second column were argued, and not built.

| Considered | Built instead | Why |
|---|---|---|
| Sign the audit's own fingerprints | Sign a SHA-256 of each frame | The liar now learns the salt before the stores do. With 32 bits, it could write a forgery that has the genuine frame's fingerprint. |
| Answer from memory only, as before | Search the segments too, on a worker | A second concentrator's acknowledgement used to end a failed audit. With only one, backfill that was sealed at once might never pass. |
| Let go on signatures and on nothing else | A second concentrator's answer also settles a frame that has failed its audit | No store can sign for a frame that is refused, or filed under another time. Two answers are what two paths rely on. |
| Send a failed frame again every second | Five more times in an hour, and on each new connection | A station whose frames can never pass would fill its link with them. |
| Check signers against the roster | Against their certificates | An agent's bundle may be older than a store. Only a shard's members answer, and those are on different machines. |
| A new kind of audit message | An offer, as a wish for 65,533 frames | A concentrator of 0.5 hangs up on a kind that it doesn't know, and so does an agent. |

A station pays for three checks of a signature each second, and receives three certificates. That wasn't measured on a large fleet.

## What failed

- A frame that the liar had acknowledged just before it was replaced kept its long wait, so seeds with a list of one ended with frames unsaved. A new connection now resets every frame's count of failures.
- The test on real processes still lost all 180 frames. The simulator had started a second attacker, which took the honest node's ports, so that test could never have passed.
