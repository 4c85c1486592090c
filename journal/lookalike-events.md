# Events that look like others

## The problem

In 3 of 1,200 drawn changes, a line near the true change was told as tripped. We drew 1,600 more grids with twelve changes each, and traced each false name. Sixteen grids gave a false event, and there were seven causes of false names.

| What was told | What had happened | Now |
|---|---|---|
| An unmetered line tripped, "to judge by the flows" | A doubted line beside it had tripped. Or a plant was lost at one end, and a stiff one at the other made up for it. | It isn't named if either rival fits. |
| A doubted line tripped, as its ends had parted | A lost plant parted them. | No more flow may go round it than it carried. |
| A doubted spur tripped | Its load was lost, and machines among dark buses hid most of that. | A lasting doubt is a trip only in a mesh. |
| A metered line tripped | Another event had brought its flow to nothing. | It isn't named if its ends came together by just its own drop. An opening parts them. |
| Generation was lost | The plant gave way to a trip at its own bus, and noise passed for a turn of its angle. | An opened line of a mesh counts as a cause there too. |
| A small load was lost among dark buses | A line tripped in there, and the loads sagged. | No flow at the border may change by over three times the loss. |
| A large load was lost | A spur had died, and its dead bus was missing from the last, thin estimate. | The window's median counts. |

One loss was outside its `mw_error`, because the other loads among its dark buses rose with the voltage. The error now covers that.

| Seeds | Changes | False events | Changes with their own name |
|---|---|---|---|
| 10,000 to 10,799, before | 9,600 | 14 | 8,758 |
| The same, after | 9,600 | 0 | 8,758 |
| 12,000 to 12,999, fresh | 12,000 | 8, on two grids | |

Those eight were the doubted spur. After its fix, we ran four of the twelve kinds again on those seeds, with no false event and as many names. We didn't grade ANDES's dynamics again.

## Two oscillations that beat

We had thought that 25 s can't part two oscillations under 0.04 Hz apart. That holds for a spectrum. But the matrix pencil already gave each frequency to 0.001 Hz when they were 0.01 Hz apart, and the search threw the second away. The tracing then mixed the two, so an event's source went to and fro between them.

The search now keeps the second wave if both are steady and it stands clear of the noise. Each is traced with the other projected out, and the errors grow by what that takes. The event's text gives the second one's frequency, size and source. On 40 drawn pairs, 0.012 to 0.04 Hz apart, both sources were told, and from 30 s on no event had the other's.

Judging the second wave by the leading branch alone missed three of those pairs, since it can have a node there. Any of the fitted branches now counts. A longer record wasn't needed, and would have cost memory for every branch.

## Late, untold and falsely open

Seeds 10,000 to 12,999, with 14 changes each, had nine grids with an event that was missing or wrongly dated. All but one had skipped or thin estimates. We had put these down to the slow rate, and that was only a part of it.

| Seeds | What had happened | Now |
|---|---|---|
| 11,294 | A voltage's alarm accounted for a step of 266 MW, of which it says nothing. | It accounts only for what its buses' loads shed as they follow the voltage. |
| 11,797 | One thin estimate called the line open. That accounted for the step, and was too short to be told as a trip. | An opening counts only if it holds in most of the last ticks. |
| 12,794 | The only meter was unheard for 0.6 s, so nothing showed that the step was sudden. | A change between two steady levels is a disturbance, with `time_earliest`. A loss still has to be sudden. |
| 11,528 and 11,604 | The event was dated by the first tick that showed it, with no `time_earliest`. | A disturbance goes back to the last tick with its meter, and a trip by the flows to the tick before the gap. |
| 11,226, 11,531 and 11,846 | A later half cycle of the machines' swing passed for a step, as medians hid the earlier peaks. | It is no step if the flow has been at that level since another step of the last 2 s. |
| 11,005 | The event was right. The test didn't allow `time_earliest` at a reclosing. | |

The drawn changes now also assert that no estimate calls a closed line open. Seeds 31, 10,760 and 10,917 failed that. A flow that fell to nothing between live buses was taken for a trip if another branch had opened nearby, since branches open together as an island parts.

| Option | Result |
|---|---|
| Drop that guess | No line was falsely open, but one of an island's 56 stayed in doubt for its first frames. |
| Drop it where the lost flow had kept the ends visibly apart | Five of the six false cases stayed. Their flows were small, or swinging. |
| **Keep it only where no closed branches join the two ends** | Both tests pass. An island's border is a cut, and a line that has only ebbed is still in its mesh. |

## What is left

Seeds 20,000 to 21,499 had no part in those changes. None of their grids had a late or untold step, or a line that was falsely called open. But five had a false name. We ran four of them on the code from before these changes, with the same result.

- In seeds 20,743 and 21,308, a stiff plant answers a trip, and noise turns its bus by just over the 0.05° that shows a loss. We tried asking for three times the turn's own noise as well. True losses on the test's ring then lost their names, so that was withdrawn.
- In seed 20,283, an unmetered line trips beside a dark bus. It is told as a loss there "or else an unseen branch", and the event's buses lack one of the line's ends.
- In seed 20,036, an unmetered line that had tripped with no name is closed again, and that is told as a lost load.
- In seed 20,688, the final code tells a false `disturbance` of 12 MW. The last change to what a voltage's alarm accounts for probably caused it.
- In seed 20,422, a plant is lost and goes dark, and an unmetered line near it is told as tripped.
