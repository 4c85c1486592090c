# Receipts

**The problem.** When all five stores of a shard answered, a read took that for proof that nothing was lost. Witnesses listed the exceptions, so a loss was hidden whenever a witness was away, late or itself restored.
Five tests showed that, and five empty stores exported no rows with exit code 0. The same witnesses also recorded losses where there were none.

**The decision.** A read is whole only on a positive record. [docs/develop/stores.md](../docs/develop/stores.md#receipts) describes the result. A receipt counts each slot, since backfill could make up a block's total. It counts only what three machines hold, since a frame that was never acknowledged is no loss.

## Options

The first column's were argued and not built.

| Considered | Built instead | Why |
|---|---|---|
| After any stop of three stores, the last 12 s and the outage are unknown for good | Estimators keep each store's latest marks, and the store's file holds its own inode and time of birth | A real fleet always has a silent station, so every power cut would have spoilt its span. A record of an orderly stop isn't enough either, as most backups contain one. |
| If all five stores go back, every earlier hole is in doubt | The marks carry the windows that backfill has reached, in 32 entries for each store | Restoring five backups would have put a month in doubt, where release 0.3 kept it whole |
| Compare receipts by digests of pages | Each store lists the windows that it owes, and takes over those that a peer has settled | One list then serves live windows, backfill, new disks and the upgrade |
| Compare only damaged or old spans with their receipts | Every read is compared | Segments can vanish without any store knowing. A block with the receipt's fingerprint isn't decoded for this. |

The first row has a price. Snapshots of three whole disks, from the last seconds before a power cut, can't be told from that power cut. [Breaks](breaks.md) later took the first column's way for crashes.

## What each part gained

| Part | Result |
|---|---|
| Receipts and marks, only adding doubt | The five tests of hidden losses pass |
| Receipts overrule a witness in windows that they have settled, and write off damage there | Two false losses went, and so did a scripted form of the window that read as damaged |
| A span with every due frame is whole | It replaced [a guess from files' times](bugs/kept-span-reads-as-deleted.md), which had hidden a deletion |

500 seeds of backups, snapshots and backfill hid no loss with the witnesses silenced, and 500 with two disks lost at a time raised no doubt. An earlier state of the code passed 800 further seeds of the whole cluster.
With the witnesses switched off, 12 tests of `losses_test.cpp` fail. Ten want `three_copies` or `lost_windows` to tell of the loss, which receipts don't do yet, and two run before the upgrade.

## Cost

In one run of 43 s at 1,000 buses, on an overloaded machine with its files in memory, the new threads of five stores and five estimators took 0.012 cores in all. The stores' part was 5% of their processor time.
Receipts were 3.5% of the segments' size. A receipt grows with the gaps in its frames, and a block without any takes 24 bytes. Nothing is done for each frame. A read takes one more round trip for each listing, which wasn't timed. Nothing was measured at 11,000 buses.

## What failed

- Estimators first wrote the marks down every 2 s. Seed 32 then hid backfill that came just before a total power cut. With a wait of 0.2 s after any saving, seed 155 did. The wait now counts only from the last saving of a late write.
- No receipt was to be settled for a window with a recorded loss. New disks then never finished taking over their peers' receipts. Now such losses become doubts once, when receipts begin.
- A store took over a window from a peer whose own receipt had just been found damaged, and settled it with none. It now goes by what the peer owes as it answers.
- While the estimators were away, even old history was in doubt after a restart of the stores. No estimate can be added before their last account, so that part is whole again.
- New messages moved every seed, which showed two older faults. Slow stores that had caught up called the roll so often that the last one never did, in 2 of 16 seeds without receipts and none of 16 after the fix. And the simulated disk could keep a rename while it lost the sync before it.

## Three faults found afterwards

| Fault | Cause | Cure |
|---|---|---|
| With all stores and three estimators put back, a loss stayed hidden although two estimators knew of it | Once it was sure, a store declared all its earlier runs irrelevant | It keeps the windows that it would have doubted, and its earlier runs, until it has heard every estimator. A mark that its disk lacked reopens the judgement, even after restarts. |
| A network that failed 10 s before the power left a doubt for good | A store that no estimator heard vouched for nothing | A store that gets no writes and reaches no two others counts as stopped |
| A witness recorded a loss where one old disk had caught up before two were replaced | A count says that a disk was old, but not when | A witness's loss counts only if the marks leave a doubt within it |

Waiting for all five estimators would have cured the first, but no read would then be whole after a power cut that destroys one machine. The second cure first looked only at the links between stores. That hid a loss if stores that were cut off from each other still took writes, and then went back to snapshots.
After these changes, 200 seeds of each random test of receipts and losses hid no loss and raised no false doubt.

Sealing in turns then showed a fourth. A start took every window in its log for a late write, and logs now last up to 1.6 s longer. So history from 12 s before a power cut could stay unjudged until the estimators were back. The store's file now names the log file up to which it has allowed for all writes.

## Retiring the witnesses

The witnesses and the marks then noticed the same losses twice, each with a file written every 2 s and a message to every store and estimator.

Deleting the witnesses outright was rejected. Receipts begin only when an upgrade is finished, so three disks that are lost before that would go unnoticed, and the first receipts would then vouch for what was left. So the witnesses now stop at the upgrade, and a new site never runs them. Their code went with release 0.6.

What did go is all that only *shortened* a loss: each disk's gains, the allowance for slow copies, and new vouchers, with their hooks in sealing and filing. A loss before the upgrade is finished now reaches back to the archive's start, even if backups return. Vouchers that release 0.3 recorded still count.

The marks took over two jobs. They tell repair which disks are new, and they set `three_copies`. For that they go by disks that are *known* to be old. Going by all doubts would have raised a critical alert for good after any restore.

| What failed | Cause | Cure |
|---|---|---|
| A last copy with nothing readable was written off | A new disk answered repair before it had sent its first statement | It sends that before its first answer |
| `doctor` missed three new disks on a site whose estimators were down | The loss was recorded only once the stores were sure, which takes three estimators | It is also reported while it stands |
