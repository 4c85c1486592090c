# A frame that is filed in two places

## The problem

A frame whose stamp is over a minute ahead is filed under the time when it was made. If its receipt is lost, the station resends it, perhaps after the stamp has come near. A concentrator that never saw the first copy then files it by its stamp, and exports gave it twice. [An earlier entry](a-frames-time-is-judged-once.md) closed the ways that one concentrator can see, and left two: a station that tells no times and resends to a spare or a restarted concentrator, and a spare whose own time nothing has borne out.

For that concentrator it is a true limit. A right clock's backlog and a wrong clock's resend are the same bytes. Only the stores have seen both copies.

## Options

| Option | Finding |
|---|---|
| File every frame by its stamp, even in the future | No retention could delete it for years, and a clock that is decades behind would still need a move. Not built. |
| Concentrators register their moves with three stores, and ask before they file a resend | It is a small consensus. A concentrator that was cut off files its copy second, so every resend would have to be registered too. A station's numbers also hold only within one connection. Not built. |
| A store drops the second copy | Any store that lacks the first copy takes the second, and repair spreads it. Two stores that see the copies in opposite orders keep different ones. Not built. |
| **A store that sees both copies marks the later place** | Chosen. |

The mark is one more item with the same content, like a second verdict on a frame's time. So the log, sealing, repair and backups needed no change. Two writes to three of five stores share a store, which makes the mark. It is always the later place that gets it, so stores agree whatever the order of arrival.

To find the other copy, a store keeps the shifts by which each station's frames were moved, with their spans. That is only a hint, and the block's content decides. A right frame with the same stamp is therefore never marked.

At first readers left a marked frame out, unless it had a good or late verdict. That was wrong. A compromised concentrator could file a genuine `time presumed` frame up to 30 days early, which hid it until a ban, and retention then deleted the only copy that could be read. A liar's copy and an honest first filing are the same bytes, so no rule can choose between them.

| Option | Finding |
|---|---|
| Hide only if one path filed both | A store notes only the path that came first, so the liar files the true place too. Not built. |
| Hide only a copy that is unusable | The liar adds its own verdict against the frame, and a ban can make such a frame usable again. Not built. |
| **Hide nothing, and give the later copy a remark** | Chosen. The price is that an honest resend is read twice again, though a moved copy is never usable. |

The mark names the concentrator of the earlier copy and lapses with its ban. It has no effect on a frame that any path has a good or late verdict on. A mark doesn't count against a concentrator's two versions for a slot, or it could get the right frame of that slot refused.

`MovedFrames.AreMarkedAtAllButTheEarliestOfTheirPlaces` draws the order, the path, a power cut of all stores and two absent stores. In all 12 seeds, only the earliest copy of each frame is unmarked.

## What is left

- A read can miss a mark until repair has spread it, if the two copies went to different stores and the one that has both is away.
- The list of shifts isn't rebuilt by repair. If every store that took the first copy has lost its disk or is away at the resend, no mark is made.
- Programs of release 0.5 pass the mark over, and show both copies with no remark. So a concentrator still repeats its own earlier verdict where it has one.

## A frozen reader cleared a slow clock

One drill had 14 frames of a clock that was 15 s behind with only the remark `late`. Their agent had been frozen, and its concentrators had just restarted. A frame that waited for a frozen reader was taken to have been made at any time since the freeze began. Five seconds into the freeze that allows a lateness of under 10 s, and a concentrator that hasn't seen the device's clock takes the least. A unit test showed `late` after a freeze of 7 s, and no remark at all after one of 19 s.

A device can't make frames faster than its rate, so the hundredth frame of a backlog was made at least a hundred periods after the freeze began, less a second for those that were on their way. With that bound all of them are `stamp far from now`, also if the clock steps during the freeze.

## An unrelated test that depends on its seed

The list of shifts was first read at every start of a store. That one more job changed the order of the simulation's random draws, and `Summaries.AreNotSpoiltByAStoreThatWakesAfterTheirFramesAreDeleted` then ended with a needless doubt about a summary. No frame is moved in that test. The list is now read when a frame first needs it, which only hid the doubt: 3 of 40 seeds had it.

A trace showed the cause. The test's frozen store wakes with part of a window that the others have summarised and deleted. Their horizon of deletion then goes back by several windows, most likely because the frames that waited for that store look like a slow clock's. So the window counted as kept again, and repair copied the remnant to two more stores. On three stores it passed for saved frames that the summary lacked. A store now copies no frames into a window that it has deleted and that is too old for new frames, unless it is protected or can be regained whole. All 40 seeds pass.

A first guess was that a deleted window waited for its summary along with the rest of its page. A change for that made no difference to any seed, and was dropped.

## Hiding the earlier copy

Leaving out the moved copy, in place of the later one, would let no liar hide a usable frame. But in the honest case it is the moved copy that has the true time, so reads would keep only the wrong one. A read of the earlier span would also lose a frame that it had given before. So both stay, and `test_a_resent_frame_whose_clock_is_far_ahead_is_read_once` holds the promise in its strict form.
