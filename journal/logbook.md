# Where events are kept

Events must have the same ids at every gateway, outlast any two machines, and be searchable over months. These options were argued. Only the chosen ones were built.

| Where | Verdict |
|---|---|
| A stream of the archive's blocks | A month's search would list 300,000 windows, an open alarm would need finding from any later time, and retention would delete it. |
| Changes of the site | Every node and subscriber keeps all of them for ever, and a forger can raise events. Acknowledgements do go there, since people make them. |
| A file at each gateway, as incidents have | Two gateways are not three machines, and borrowing took 1,100 lines. |
| **A small set that five stores keep whole** | Of two versions everybody keeps the same, so it needs no consensus. Stores follow one another exactly as readers follow them. |

alarms.csv is an entry too. As a site change it wouldn't fit: those of release 0.4 must hide in 124 bytes, so that older subscribers can pass over them. As a file on each machine, gateways could disagree, and end one another's alarms.

## One id

Detectors are pure, so the same estimates give the same id. We first took that to be enough. But gateways skip different timestamps, and one that restarts sees a standing alarm begin anew. In the test, skipping a quarter of a second changed both ids.

So each gateway holds a new event half a second longer than the one before, and adopts any logged event that is the same as its own. Adoption is also how an open alarm gets through a restart without being cleared by a dark input.

At first three gateways all detected, so that no failure had to be noticed. In the full-size storm that showed in the gateways' processor time, on a machine that had none to spare. Now the second and third only keep 15 estimates a second, unread, until
the first one's notes fail to cover them. A takeover costs about 5 s of delay and no span of the grid. A fault of under four cycles can fall between those estimates.

Two gateways that reach no store in common can still log one event under two ids.

## Saying what is missing

Gateways note every 2 s how far they have watched, so that an empty answer can't pass for a calm night. The first version called itself whole after all five disks were lost, because five empty stores catch up with one another at once. A store now vouches for its logbook only after the archive has judged whether disks were lost, and writes that verdict in it.

## The age

Three pairs of runs of 15 s, with 1,500 swinging buses on a busy machine, show no effect beyond their noise.

| Detectors | Median, ms | p99, ms |
|---|---|---|
| On | 27.6, 24.0, 23.0 | 39.1, 28.2, 24.2 |
| Off | 29.8, 23.4, 23.5 | 43.2, 25.1, 29.5 |

## What an independent test found

A model that hadn't written the code read it and struck it. The first two faults showed on running processes, and the others in scripted estimates.

| Fault | Result | Cure |
|---|---|---|
| The first gateway stands still for 11 s while lines trip | On waking it ended all 14 trips that the second had logged, 3 s before they began. It had judged them by the tick that it was building when it stopped. | That tick is finished before anything is adopted. |
| The first gateway is cut off for 45 s, and reaches the estimators again before the stores | It ended a loss again, and so moved its recorded end by 16 s. | Of two ends the earlier stands. |
| Two gateways tell one event while the stores are away, and date it differently | Each took the other's id, so the first's stayed open for ever once the second stood down. | Both keep the one that was raised first, and end the other. |
| A gateway restarts while two alarms of one limit share a bus | The second replaced the first, which stayed open for ever. | A logged event never replaces another logged one. |
| No estimates, or a dark branch, for 9 s | An oscillation was ended, and raised again under a new id. | It ends only if its branch's flow has had no gap of over 3 s in the history. |
| A value is back inside for a moment on each side of a gap in the estimates | The gap counted towards the delay, and the alarm was ended. | A gap of over 2 s starts that delay again. |
| The rest of the grid goes dark | An island was ended. | It is then `dark`. |
| The stores return after over 2 minutes | The webhook could move on before a gateway had logged what it kept. | It also waits for that gateway's note. |

## What lived in one gateway's memory

| Lost | Cure | Not chosen |
|---|---|---|
| Events that waited for the stores, at a restart | The gateway writes its outbox to its disk once an entry has waited 250 ms. | Writing every entry first would cost a sync every 2 s in calm. |
| The standby's estimates, when its rank changed: 1.1 s unwatched in the test | One object lasts through all ranks, and through none. | |
| Trips folded into an island, at a takeover | The island's event carries them. | Its border's names alone can't tell a trip from a branch that was open before. |

The demo then showed over 30 false trips as an island rejoined. In that one tick it still had its own frequency, but no open border. A held trip now stays held until the island ends.

A new fuzzer found at once that an unknown severity threw in whoever listed the event.

## Handing over

A roster change waited for three copies of the frames and summaries, and not of the logbook. The logbook is small and usually comes first, but nothing held it to that. A store now vouches for three copies only once it has synced the events and SCADA's reports that it caught up on.
Its `caught_up` is unchanged, since a restart takes no copy away.
