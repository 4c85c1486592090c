# Breaks

**The problem.** The stores took their disks for the latest unless some witness knew better. Three disks that went back to snapshots of their last 3 s left no witness, and nor did a whole site that went back to an orderly stop, which hid 240 acknowledged frames. A site that was installed afresh read as empty and complete. No number of witnesses ends this, since a snapshot of a disk looks exactly like a stop at that moment.

**The decision.** A *break* is a moment through which no three of a shard's stores ran. The stores record each one in a set that only readers use. [The manual](../docs/develop/stores.md#when-stores-stop-together) has the rules.

## The property

`Breaks.HideNoLossUnderAnyFaultsOfDisks` stops machines together, three times a run, and brings them back on their own disks, on empty ones or on snapshots. A read of each lost frame must be in doubt. Only after a snapshot of an orderly stop, or for backfill, may it merely state its assumption. Its stations send one frame in thirty, so every read lacks a due frame, as that of a real fleet does.

| 100 seeds | Breaks switched off | With breaks |
|---|---|---|
| Seeds that hide a loss | 81 | 0 |
| Seconds in doubt, with a joint stop about every 40 s | 7% | 60% |
| Seconds in doubt, with only orderly restarts and two machines lost | Not measured | 0 of 8,666 |

The first column is this code with its breaks switched off, and not release 0.5. Its runs end at their first hidden loss, so they cover 7,801 s against 12,252 s.

## Options

| Option | Outcome |
|---|---|
| Doubt the owed windows at once, in the set that lost disks use | It mended the snapshots and the rollback in one line, and failed 30 of the 77 other tests of receipts and losses. That set also keeps `three_copies` false, and some young sites were doubted back to 1970. |
| Doubt the outage after an orderly stop too | Argued. It would turn the rollback into exit code 3, but so it would every restart of a fleet with one silent station. |
| Doubt only an orderly outage that is long | Argued. The threshold would be a guess, and a site that was switched off for a night would be in doubt. |
| State the assumption only where a due frame is missing | Argued. Every block before the break would have to be decoded twice, and a real fleet nearly always lacks some frame. |
| Let breaks doubt estimates too | Argued. A skipped timestamp looks like a lost one, so every crash of the stores would spoil history, although the estimators keep what is unsaved. Estimates get only the assumption. |
| Doubt every site's time before its first start | Built for sites that run from bundles. A trial site's first export of the last hour would exit with 3, so `init` vouches for those with a file that the first start removes. A bundle can't, as it may be installed twice. |

Breaks are kept in slots, since a window's precision would doubt up to 9 s after the stores are back.

## What stayed of the witnesses

Had orderly outages been doubted, the witnesses could all have gone. As they aren't, a mark is what turns a false assumption into exit code 3. Each part was switched off in turn, against the 78 tests of receipts, losses and breaks.

| Part | Without it | So |
|---|---|---|
| A crashed disk is intact only if three estimators were listening | Breaks doubt the same windows of frames. | It went. |
| A copied folder counts as a lost disk | No test fails. | It went. The inode now only tells a store when to look for receipts that a slow copy has missed. |
| The windows at risk, and the judgement in hindsight | A rollback to an orderly stop exits with 0, although the last two estimators to start know of it. | It stays. |
| The wait for three estimators | A sound archive is taken for lost, when an estimator's word of one old disk comes late. | It stays. |
| The gateways' marks, and `has_run` | These weren't switched off. Each is the only witness in one case of `test_one_kind_of_witness_shows_that_an_emptied_archive_had_a_past`, in which `doctor` must tell of the loss. | They stay. |

## What failed

- The first rule counted three members that vouch. A handover with two machines lost then left a doubt, as the newcomer isn't sure yet. It now counts those that don't vouch, among all six.
- Breaks first doubted summaries too. A trend was then incomplete for good once its frames were deleted, even if none had been missing. A summary's own label says that, so it now decides.
- 40 of the stores' tests failed at first, all by added doubt. In 16 of them only the test's own setup had killed the stores. The others crash three together, and now allow that doubt and no other.

## Clocks that are behind at the start

A tester put all machines back to a snapshot, and booted them with their clocks a minute behind. The break was recorded as ending before it began, and 600 lost frames read as complete. A store now keeps the break's end as a time since its own start, and moves it with every step forward until the stations have borne the time out. With such starts added, the property hid a loss in 10 of 20 seeds before, and in none of 40 after.

The tester then read while the clocks were still behind, and also set them during an orderly restart. Both hid the loss again. The first cure left the doubt without an end until a frame had come in time, but kept that only in memory, and did nothing for the assumption. Two holes stayed. After snapshots of an orderly stop, a read stated no assumption while the clocks were behind its span. That showed in 3 of 60 seeds, and it was a mistake to leave that case out of the property. And clocks that stayed behind for long let the stores settle the lost windows as empty, after which a restart forgot the doubt.

Both came from giving a break an end by a clock that nothing had confirmed. A break is now *undated* until a station has agreed with some store's time. Meanwhile every read states the assumption, and any doubt has no end. The stores keep it on their disks and tell each other of it, so the rule that no stop was orderly meanwhile has gone. Breaks are numbered, or an old snapshot of one disk would bring back a break that the others had dated. The property passes 60 of 60 seeds with the case put back. `Breaks.HideNoLossHoweverLongTheClocksStayBehind` failed 10 of its 16 checks for hidden losses before, and fails none now.

| Option | Why not |
|---|---|
| State the assumption only for a read that reaches past the stores' present | Argued. Slow clocks run through the lost span, which then lies in their past. |
| Let a store that ran through the break date it, with no station | Argued. It may have been cut off, with a slow clock of its own. |

The price is paid by a site that has had no live frame since a crash of its stores: its doubt now outlasts restarts and new disks, and ends at the latest joint start. One test of losses had counted on new disks forgetting it. It now asks for the doubt first, and for the same complete read once a frame has come.

Stores also used to tell each other their starts as timestamps, which stayed wrong for up to 2 s after the clocks were set. They now tell how long they have run. Clocks that are still ahead when the break is judged put its end too late, which only adds doubt. Recording the break only once the time is proven was rejected, since a site with no stations would then never record one.

## Can the doubt end sooner?

This was argued, and nothing was built. The doubt covers the outage, and the windows with no receipt. A frame of any of those slots may have been acknowledged in the last moment before the crash, and a snapshot from just before that moment leaves the same disks and the same marks. The stores may also have run unseen during the outage. So no store or estimator has evidence that would shorten it. The evidence that exists is already used: a span is whole if its stations have every frame that was due. The property's stations send one frame in thirty, so its 60% is the worst case. Only the writers know more, and they stop with the stores in most of its runs.
