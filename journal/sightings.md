# Which configuration a frame was made under

## The problem

A C37.118 data frame doesn't name its configuration. Release 0.3 took every frame for good unless a rule found it bad. When a new configuration came, the reader looked at jumps in the phasors,
edges of bit 10 and change counts, guessed when the change had happened, and marked the doubtful frames by sending them again.

We knew that this had failed from the README, which listed seven wrong or missing marks. Each was left over from a rule that had mended an earlier one. The marks also died with their reader,
so every reader wrote every frame to disk a second time, and a power cut still lost them.

A review by a model proposed the invariant that we kept: a frame is good only if the device gave the same configuration before it and after it, and no phasor's value has a say.

## Options

Only the last was built. The others were weighed against the code and the existing tests.

| Option | Why not, or what it gave |
|---|---|
| The same rule, with second copies as its marks | It needs no new format, but a dead reader still leaves misread frames with no remark. |
| Each reader stores *brackets*: from, until, and both configurations. This was the review's design. | A bracket needs one reader at both ends. Every failover of a one-path device, and every loss of two concentrators, would mark up to 5 s of good frames. |
| Records among the station's own frames, in every window that they cover | A block could be judged alone. But a pushing device would reopen about seven sealed blocks a minute, and have its frames written twice. |
| **Each reader stores *sightings*, and the archive's reader pairs them** | A reader needs no memory at all. A stand-in's first sighting closes a dead reader's last span. The rules are one pure function, which a later release can mend for frames that are already stored. |

A sighting is a C37.118 header frame under the configuration that was seen. So the spools, the link, the signatures and the replicator carry it unchanged, and there is no new message.
Stores file it in a stream of its own. A read fetches sightings only when it meets a frame whose configuration asks for them, so simulated stations and older agents cost nothing and get no remark.

## What we kept of the old way

The review dropped the second reading of a misread frame. Its right values would then be in no export, where 0.3 gave them. So a reader still keeps the frames since the last configuration in memory, and sends them again
if nothing dated the change. That is a guess, but it now decides only whether a second reading is offered. It is also all that marks frames between `restart` and `upgrade`, where it catches less than 0.3 did.

## What the seeded test found

`tests/devices/confirmation_test.cpp` runs an hour of random edits, restarts, events and dead readers. No misread row may lack a remark, and no row over three minutes from an edit or a device's restart may have one.

| Rules | Result |
|---|---|
| The review's table, with the block's offset compared too | Failed at seed 7 |
| A reader distrusts bit 10 for a minute after it has seen the blocks move | 8 of 1,000 seeds failed |
| That rule in the archive's reader instead; the ids ahead of a PMU are compared; two changes on both sides of it count | 1 of 1,000 |
| A change of the ids ahead starts that minute too | 4 of 3,000 |

Our first guess at seed 7, that a moved block was simply not compared, was wrong. Most failures were a PDC that reorders PMUs of unequal size and gives the new configuration early. Other bytes then lie where the status words should be, so bit 10 can't be read.
The last four pushed, and had also been edited or restarted between the same two configurations. The blocks had moved, and the early configuration moved them back, so it looked like no move.
In the last three runs no seed had a needless remark. The committed test runs 40 seeds.

We closed those by asking what shows that a configuration is in force. A PMU's own bit doesn't, since nothing says yet which block is its own. Now any PMU's bit 10 counts, which needs no history: up to the first block that
moves, the status words are where both layouts have them. A PDC may raise only a later block's bit, so where blocks differ in size, anything that can hide a change also starts the minute. That costs such a PDC a minute of
`configuration unconfirmed` after a restart.

A harsher generator (up to four uneven PMUs, an edit every 25 s, and often only one of the moved PMUs announcing) then failed 3 of 300 seeds. Each time two PMUs changed places around a third and changed back, while the readers
restarted. The rule for that lived in a reader's memory. Each sighting now carries the sums of the counts before and after its PMU, and the archive's reader applies the rule.
Seeds 632 and 1926 were another kind. One reader missed a configuration and cut its held frames by the next or the last, while the other reader's sightings confirmed that span. A frame's configuration now says where its block was cut from, and must match a sighting beside it.
The next 4,000 seeds had two failures, in which the first sighting had counted a resizing that was still to come. Both are fixed. The first generator passed 6,000 new seeds with no missing or needless remark, before that last rule.

Working through the first seeds also showed a loss: an early configuration of another frame size left the frames until the switch with none that fitted. Such a configuration now waits for its first frame.

## Costs

- An announced edit now marks that PMU's frames since the configuration before, where 0.3 marked none.
- A device with `cfg=3` and no CFG-3 is always `configuration unconfirmed`.
- Each reader saves 32 bytes for a station every 5 s, and no longer writes each frame to its own disk. A concentrator with a PDC of 40 stations at 60 frames a second took 3.03 s of processor time a minute, against 3.07 s for 0.3. That is one run each, on a very crowded machine.
- A read of such stations also fetches the sightings of at least 72 s before its span, over connections of its own. We have no sound figure for that, nor for their room in the stores.
- The review expected to delete 650 lines and add 350. With the smaller fixes that went with it, the change deleted 1,180 lines of source and added 1,677.

## PMU ids

A stream's only PMU used to count as the station with the stream's id. The last PMU of a PDC looks just the same, and was archived as another station. Stations are now matched by PMU id alone.
To drop the rule at once would have stopped lone devices in mid-upgrade, and they can't resend. So concentrators keep it until `upgrade`, which first writes `pmu=` wherever they report using it. An agent keeps it if its spool or bundle is from before.

## Three faults that a tester found

- **Held frames reached the disk every 10 s**, and killing both readers lost 3.6 s of them. They are now saved every 0.5 s, as far as 4 MB and 40 files a second allow, and every 10 s at worst. Those rates are chosen, not measured. A large PDC's long hold thus still risks 10 s. [An appended log](held-frames.md) has since closed that.
- **One frame stamped far ahead left a sighting in the future**, which confirmed frames after a later silent edit. The sighting made at a forward step now has `follows_two_signs`, so it opens a bracket and confirms none that it closes. The cost is that good frames between it and the sighting before read `configuration unconfirmed`.
- **A reader that missed an edit put confirmed frames in conflict**, by archiving them under its old configuration too. The archive's readers now take a contradicted copy for a repeat if the same bytes are confirmed under another configuration.
