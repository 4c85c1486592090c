# Names

## The problem

Tried on ENTSO-E's Svedala, an alarm read "The voltage at bus 839054270 reached 1.038 pu". That number is a hash of an mRID, and exists in no other system. Seven commands refused names, and a user filled in all 116 rows of 16 PMUs by hand.

## One resolver

`grid::Directory` already found nodes for users' tables. It now finds buses of any case too, and `site::Named` puts it behind every command and route. Python asks `/names`, so it has no rules of its own.

| Question | Options | Choice |
|---|---|---|
| Which model names a bus in a read of the past? | Today's; the span's first; all of the span's | All of the span's, and today's only if none has the name. With one model alone, a name that had passed to another bus gave the wrong bus in silence. Now it is refused as ambiguous. |
| Where do events get their names? | When shown, from today's model; when told | When told. A new RAW case can give a number to another bus, and the old event would then name that one. |
| How do texts get them? | Rewrite "bus 123" in the finished text; format each with `Captions` | Each by itself. Rewriting would have been ten lines, and would have reached old events, but it would also change a limit that a user had named "bus 7". |
| Do a case's own numbers stay in texts? | | Yes. Engineers know those, and scripts match them. Only numbers made from mRIDs give way. |
| Names of areas | | Not done. The model doesn't store them, and a new section would change the hash of a model that is read again from the same files. |

## Proposing a channel's place

The invariant is that a row with no doubt is right if its label is. Only labels can clear a doubt, since a reading's likeness to the case's flow means little on another day.

The test puts a device in every substation, with loads at 70 to 105% of the case's. A third of the currents have a label that the model knows nothing of, and voltages have only their level.

| Design | Right, of 1,014 rows of a generated grid | Of 8,412 of ACTIVSg2000 | With no doubt and wrong |
|---|---|---|---|
| The device's name and its labels add up to choose the substation | 724 | 6,062 | 2 |
| The name first, and labels only among equals. Settled rows choose before the rest. | 867 | 6,275 | 16 |
| And a word that the model has whole is no short form of another | 867 | 6,405 | 0 |

We had guessed that many labels would outvote one name. But a line's label fits its far end as well as its near one, so a large neighbour won. The 16 were devices such as HUNT and GORDON, taken for HUNTINGTON and GORDONVILLE cut short. Most rows that are still wrong are parallel circuits and buses of one level, which neither label nor reading tells apart.
