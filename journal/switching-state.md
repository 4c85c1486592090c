# The switching state's way through the system

## The problem

Every switch or tap was a signed change that made a new whole model. Each replica of each cell then built its solvers again, and each gateway its catalogue and every subscriber's plan. A review entered 300 taps: the estimators stayed on stale models for 40 s, and half a second of that history took over 12 s to read. A dozen entered trips cost 201 skips at 11,000 buses. A control centre's switches move thousands of times a day.

## How an estimate names its state

Reports are late and come in any order, so an estimator can hold any subset of them.

| Option | Why not, or why |
|---|---|
| A lineage, as models have | Solving for the subset works for 224 unknown steps, which is 22 s of a busy feed. A reader needs every batch since a snapshot. |
| A digest, with the states in the archive | The state must be saved before each estimate that names it, by each replica. Retention, holds and backups must then keep it, and a reader makes a second read. |
| **The estimate carries it** | Only what differs from the model is listed: 1,000 switches of 50,000 take 2 KB. Nothing can be missing, and retention needs no rule. |

Only the third was built; the others were argued. Its cost grows with the distance between the grid and its last export, and every subscriber pays it. SCADA's taps and shunts are left out, since each solve has them as unknowns. They would have been most of the bytes.

## What a split does to the published buses

The first plan was a model for each layout, known by its hash. A gateway would have had to build that model and its catalogue when the first estimate named it, on the estimate's path, and released clients could never have built it. Cells that don't see the split would have named another model than those that do.

So the published rows never change. Sections are an extra list, and findings with the verdict `missing` tell older readers which flows not to trust. Gateways, filters, history and summaries needed no change.

## Three copies

The archive's blocks hold a stream, so a start would need snapshots, and those a writer. The logbook already had catch-up and followers, and only needed a second volume. An entry for each point would take 12 MB and 50,000 messages for a scan. So points share 1,024 entries by a hash of their mRID, and entries merge point by point, by source time. The book is then its own snapshot: 21 bytes a point, however often they change. The price is that only the newest source time of a point is kept.

A store shows only what it has synced, and an estimator takes the third newest of the five stores' reports. So "saved before it takes effect" needs no second round, and a gateway's death in between changes nothing.

Dropping the reports of a scan that repeat a point's value would save nearly all the traffic. It is wrong: a change that is older than the scan, and comes later, would then win.

## Operators' orders stay site changes

They need a signature, the audit record, a time of effect, and the rules by which a setting follows its circuit into a later model. Site changes have all four, so orders are new kinds of action that make no model. Programs of release 0.3 pass over those kinds, and so still build the models that estimates name. Orders therefore still count toward a site's 200,000 changes.

A tap beyond its range stays a change of the model, as no estimate has a setting for it, and subscribers' flows would be wrong.

## A replica that is behind

Release 0.6 [replaced this design](reports-hold-from-a-timestamp.md).

Replicas take turns, and each reads the reports by itself. With one cut off from the stores, every fifth estimate went back to the old state. With the workers that plan a state held up, all stayed old and said nothing.

**Freshness.** A saved report is on one of any three stores. So a state lacks nothing from before a time if it has all that three stores had later. An estimate whose evidence is 1.5 s older than its timestamp says `model unconfirmed`.

| Evidence while there is no news | Result |
|---|---|
| An empty page from each store every 200 ms | Built first. It took the simulation's messages from stores to estimators to 6.7 a timestamp, over the budget of 6.2. |
| The store's place in its book, added to its confirmation of the model | Chosen. It adds 16 bytes and no message. |

Only stores that have caught up count. With two down, a third that restarts then leaves every estimate unconfirmed, so for a while we let it count too. That was wrong. In a drill, reports were saved on three stores while the estimators stood still. Two of those were killed, the third lost its disk, and about 23 estimates lacked five saved reports with no mark.

**Order.** An estimate carries the sum of its points' newest source times, in 8 bytes. A replica that sees a greater sum decided takes that estimate's reports. The time of the evidence was argued as the order, but two replicas can have it the wrong way round just as a report is saved. A replica publishes only its own sum, so a state that the stores have lost dies with the last replica that remembers it.

**Changing over together.** A replica that must follow a split without its solver loses its turns. So each tells the others when its own is built. It then waits for all that it hears, for at most 200 ms once three have theirs, and 1 s otherwise. The test of the hand-over also showed that a solver built on demand inherited no history.

On a site of 400 buses, 12 changes of layout cost no skip, and no estimate went back or was marked. This was not timed at 11,000 buses.

## Why `replay` differed

The difference of 0.00008 pu that was seen once is of the size of the record's rounding, so the search was for sigmas. Seeded runs with splits, trips, late reports and gaps gave 4 differences in 8,820 estimates, all in sigmas. None came from a split. The signed solve doubted a tripped line, and an unsigned meter settled it as open. `replay` applied the doubt first, and doubt is final. It now takes the full solve's selection from the findings alone, and 19,984 estimates gave no difference. The original run was not kept, so that it had this cause is an inference.

## Released clients' flows

Release 0.3 calls a flow with no sound meter `unchecked`. Beside splits that were still to be reported, 916 of its 1.26 million trusted flows were off by over 25 MVA and 18%, and 1,892 with gaps. This release called every one `contested`. In a model with switches such branches now get a finding that only older readers keep, and none of 2.7 million is wrong. Bus-branch models get none: there the old clients answer as they always did, and the findings would cost every estimate bytes.

## What was measured

All but the first row are from a crowded machine, where times vary twofold.

| Trial | Result |
|---|---|
| `overload_bench switching` at 11,000 buses, once, on a quiet machine | The scan took effect in 0.73 s, changes within 0.64 s, and splits within 0.69 s. No timestamp was skipped. p99.9 was 97.7 ms, which misses the limit, and two estimates were unusable. Both came as the estimator was killed, when the stations also sent 130 ms late. Otherwise the worst age was 48 ms. |
| `overload_bench switching --buses 3000`, on 11 shared cores | A scan of 13,006 points took effect in 0.26 s, changes in 0.10 s at the median, and splits within 0.33 s. No timestamp was skipped. p99.9 was 69 ms against 48 in calm, which misses the limit. |
| The same again | Void, as the stations sent late. It had 14 skips, and a split took 1.2 s. |
| 300 taps in a row at 600 buses and 20 frames a second, on 3 cores | No estimate was skipped or lacked a tap that was due. Half a second of that history took 0.17 s to read, and `replay` confirmed a second of it. |
| 170 reports, while two machines and a gateway at a time were killed, frozen or wiped, 16 times in 70 s | None was lost, and no timestamp was skipped. No estimate lacked a report that had been saved over 20 ms before its timestamp. |
| Taking a slot's state when its frames are first read, and then at its own time | From a report to the first timestamp that has it: 120 to 195 ms, and then 60 to 100, at 20 frames a second |

A split's analysis runs below live priority, and its new solver does one solve before it serves. Those two were not measured by themselves on a cluster.

## Wrong guesses

- An order is stored inside an acknowledgement, for the sake of older programs, and one was unwrapped only if a user had signed it. So an order through a gateway was saved, and did nothing. Every test of an order's effect had used the command.
- A starting estimator first took three stores that showed no report as proof that there is none. Two new disks and a store that was down do just that. It now wants three that have caught up, or three that have shown none for 2 s, by when they have read their peers.
- Stores were let vouch for the reports after reading only two peers, for a site that is founded with a machine down. Stores never catch up in that case, so the rule did nothing for it, and is gone.
- Only the gateway put back reports that were dated ahead. A writer with a wrong clock that goes straight to the stores would have fixed a point for years. The stores now do it too.
- The new messages shifted the seeded simulation's random stream, and a test of overload failed: gateways sent 52 fetches after a pause, against a limit of 51. Twelve seeds gave 14 to 52, one fetch for each estimate that was decided before the gateway had dialled again. A backlog is now asked for six at a time.
