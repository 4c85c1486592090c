# A new cut forgot an open breaker, if it was undone soon or came in an outage

**Found by** a model testing the core.

**How it showed.** A breaker opened and its station fell silent. A new cut moved it to another cell. The bus behind it was then `unchecked`, 0.13 pu off, with nothing named, for good, in two cases:

| Trigger | Cause | Fix |
|---|---|---|
| `model rollback` within about 14 s | The cell that lost the branch ended its memory. An ended one is kept for 15 s, and kept the stores' answer out when the branch came back. | A memory that ended only because its branch left is taken up again from the stores. |
| Three stores were down from before the trip until after the cut | The first answers ended the inquiry. They had only estimates from before the outage, as the old cell still kept the rest. | It asks until each other cell's estimates reach to 0.1 s before the cut, or none newer has come for 30 s. |

**Considered.** Erasing the memory as the branch leaves: corrections of the last 10 s still need it. Asking without end: a cell that was down at the cut has no such estimate, and the doubts would never stop.

**Wrong guess.** The first test of the outage passed without the fix, as simulated estimators hand over their backlog before the stores answer. It now freezes the old cell for 5 s.

**Tests.** The two of `MovingBranch`. Each fails without its fix.

**What is left.** The old cell's estimates are missed if they reach the stores over 30 s after those are back.

**Cost.** If another cell had no estimate just before a cut, a cell that gains branches doubts those at silent stations for 30 s more.

## The longer inquiry then revived a breaker that had closed

**Found by** a model testing the fix. Each round took up a dead cell's last names again, also after the new cell had seen them end. A round with no newer estimate is now passed over: `IsNotTakenForOpenAgainFromTheLastEstimatesOfACellThatIsDown`.
