# A report holds from a timestamp

## The problem

Each estimator applied a report of SCADA's when it happened to hear of it, and the estimators take turns. Release 0.5 patched that by copying reports out of decided estimates. That can't help a proposal that is already on its way. A review found that with 15 ms links and no fault at all, a switch went back at 15 of 903 reports.

The invariant is now that an unmarked estimate's switching state follows from its timestamp and the saved reports alone.

`tests/replica/switching_order_test.cpp` checks it. Reports count in a Gray code, so a state tells how many reports it has, and one bit splits a bus. Estimators freeze, restart, are cut off and build solvers slowly, while stores freeze, restart and sync slowly. Links take 1 or 15 ms.

| 20 seeds of each | Release 0.5's design | Now |
|---|---|---|
| Two machines fail at a time: states that went back | 113, in 11 seeds | 0 |
| The same: estimates that were marked | 37 | 0 |
| Three to five fail: states that went back among unmarked estimates | 280, in 14 seeds | 0 |

The last row's first figure is too high. That run's writer didn't offer its reports again to restarted stores, so some states were mixtures that the code misreads.

## The design

A gateway gives a report a time 0.6 to 0.7 s ahead. Each store promises the estimators that it will show nothing more that holds within the next 0.5 s, and raises the time of a report that it syncs too late for that. A report holds once it does so at three stores. An estimator is sure of a timestamp when three stores' promises cover it, and three agree on each report that any has shown.

The promise rides on the confirmation of the model, so it adds no message.

| Option | Result |
|---|---|
| Skip estimates that are out of order, at the gateways | The review measured that it drops 0.2 to 1.7% of them with 15 ms links. |
| The source's time plus 0.5 s, and each point's last 3 s of reports in the stored book | The review's prototype. It took 207 reversals among unmarked estimates to 0, and left 32 among marked ones. It changes the stored format, and a report that reaches a store late still changes the past. |
| The same with a time of arrival, fixed before the sync | Argued only. A stalled disk then holds back the store's promise, so one heartbeat would mark every estimate. |
| **A time that the store settles when the sync ends, and keeps only in memory** | Chosen. A stalled disk delays only the report, and nothing stored changes. A restarted store gives all that it has a new time, and promises nothing before that. |

No clock has to be right for this. A promise is a statement about the store's own later answers, and a wrong clock only makes it useless. A store whose clock steps back begins a new life.

## Marked estimates

The prototype's 32 reversals came from estimators that woke and proposed an old state. An estimator now says in its heartbeat whether it is sure of the next 120 ms.

| Rule | Result |
|---|---|
| It takes no slot while three others are sure | No reversal with two failures, in the first five seeds. But with one sure estimator of five, states went `OOOnOOOOn`, which release 0.5 didn't allow. |
| And it goes behind any that is sure | One reversal in 20 seeds, 11 timestamps after two estimators woke. We took it that their links came back one by one, so that they counted too few as sure. |
| And those count as sure that only the others hear | None in 20 seeds |

Late splits had the same race, since each estimator changed over when it heard that the others were ready. Each now names a slot from which it can serve a layout, and all take the third earliest. That replaced the wait for stragglers.

That left a reversal in 4 of 80 seeds. Two estimators that had slept through a split could vote with only one or two of the others, and so never saw three offers. Each now also passes on the slot that it has found, and 160 seeds have no reversal. The other option was to put an estimator that serves an old layout behind the rest. We didn't build it: at every late split each would see itself fall behind one heartbeat before the others, and nobody would take those turns.

Marked estimates can still go back when no estimator is sure and they hear the stores again at different moments, or when splits come faster than solvers are built. A correction keeps the state of the version before it, unless its maker is sure of another.

## What went wrong

- A slow store merged two versions of one entry in a sync, and gave that entry the later time. Another switch's later report then held before the earlier one, in a state that the grid never had. All versions of such a sync now hold from one time.
- Only stores that have caught up may promise, even on a site that has never had a report. Before, one old disk could hide a site's first report. But a site that is founded with a machine down never caught up, so four blank disks now count as caught up.

## Which clock may date a report

A tester found two ways for a wrong clock to hold a switch in a wrong position, unmarked. A gateway that booted alone, ten minutes ahead, kept a report that it couldn't save. The stores later put its date back to their present, so it outranked a newer one. And after all machines booted two hours ahead, one report outranked every other for two hours.

A gateway now dates nothing until three nodes have backed its time once, or it has had an estimate. Until then it takes only reports that bring a time which isn't ahead, and no heartbeat. We considered having the stores drop reports from the future, but that misses the second case, where their clocks are as wrong. At first a site that had never heard a station refused them too, which broke connecting SCADA before the PMUs. Waiting a few seconds for a station would have left a hole after a slow boot. So a gateway notes on its disk that it has once known the time, and only one that never has goes by its clock.

## When all stores lose reports

If all five stores came back on old disks, running estimators kept the lost reports, and one that restarted was sure of the old state. A switch then flipped 39 times in 10 s, unmarked. Dropping what the stores had lost would have made all five agree, but on a wrong position. So an estimator now compares each store's new life with what it knows, and hands back what is missing once that store has caught up. Handing back everything at each restart was simpler, but would send every store a whole scan from each estimator.

## What it costs

A report takes 0.6 to 0.7 s in place of about 0.1. A trip and its reclosing within one tenth of a second show only as closed.

Three stores that pause for about 0.3 s now cause a mark, where it took 1.3 s. A site without SCADA shouldn't pay that, so a store with no report promises 1.5 s ahead, and a site's first report takes that long.

With every store restarted and one still down, estimates are marked even if the site has no SCADA.

None of this was timed at 11,000 buses. A split took up to 0.7 s there, so its first estimates may be marked.
