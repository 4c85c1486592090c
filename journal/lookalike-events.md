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

## What is left

- On 4 of those 1,600 grids, all at ten frames a second, a `disturbance` was dated 0.3 to 1.1 s late.
- On one of them, a trip gave no event but for any limit that it passed. On one of the fresh 1,000, a lost load at ten frames a second with skipped estimates gave none either. We traced neither.
- The estimates still call a line open if its flow falls to nothing just as another opens near it. No value depends on that.
