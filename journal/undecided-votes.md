# Votes whose outcome a replica never learns

## The problem

A gateway can count three votes, and publish, before any replica knows of the decision. So a replica that has voted and learns no outcome
records that version as unknown in history. Release 0.3 erred both ways.

- It recorded nothing while three replicas sat the slot out, since two votes decide nothing. But one of the three may have voted in its
  earlier life. If the two then stopped, or reached no gateway, history lacked a published estimate and didn't say so.
- Two replicas that were cut off for longer than the 16 s of voting recorded their last proposals for good, although nobody else had voted
  for them. `history` then exited with 3 for ever, after the faults of only two machines.

## Options

| | Result |
|---|---|
| Record every undecided vote | Closes the hidden loss. In a review's trial, a timestamp at a site's first start read as unknown in 2 of 8 seeds. |
| Also propose no new value while three replicas sit the slot out | All 8 seeds are whole. Such a vote could never have been decided. |
| Let a read pass over a version that fewer than three replicas recorded | Not built. It is wrong: a voter can die before it records anything. |
| Withdraw the record once three replicas deny having voted | The long cut reads as whole, in the seeded cluster and on running processes. |

All but the third were taken. A replica denies a vote only for a slot that lay in its own life's range and is now below its floor, so no other
life can have voted there and it never will. For that it keeps one byte a slot, for a day. A withdrawal is one more item in the stores, which
never delete anything; if it is lost, the version merely stays unknown.

## What it turned up

Proposing less at a start shifted the seeded world's random numbers, and `TheBackupOfAProposerThatHasFallenSilentLosesNoTime` failed by 0.4 ms.
My first guess was noise. Over 40 seeds the frozen proposer's turn was steadily late: the twin still gave its usual patience to a replica that
had been silent for 50 ms, and gathered promises only after that.

| The worst age after the freeze, less the worst before | The five worst of 40 seeds, in ms |
|---|---|
| As it was | 3.8, 3.4, 2.8, 2.5, 2.3 |
| No patience for a replica that has missed a heartbeat, while most others are prompt | 3.3, 2.6, 1.5, 0.7, 0.7 |
| Promises are also gathered during the solve | 2.5, 2.3, 2.0, 1.2, 0.9 |

The test allows 3 ms, and is unchanged.

## A voter that stops before it can ask

The questions lived in the voter's memory. Two replicas that recorded their votes during a cut, and were killed before it healed, left those
versions unknown for good. Keeping the questions on the voter's disk would have passed that test, and failed again with new disks. So the
replicas that can answer now also ask: when a peer has been away, each lists the stores' marks around the time that it left, once when voting
on them has closed and once when the peer returns. That works if the two never come back.
