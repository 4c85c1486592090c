# A cell owns its data plane

## The problem

No run at 82,000 buses had delivered an estimate ([continental.md](continental.md)). Cells had divided the solving, and nothing else. Counts on release 0.3 showed what still grew with the grid:

- Regions were cut by the map and cells by METIS, so 17 cells had 1,086 *feeds*, each being one concentrator sending to one cell.
- A cell's estimates went round all 30 shards, so estimators had 2,550 links to stores. Each new link began a round with all of that writer's stores.
- Every store surveyed every other, and the loss of any one ended a repair pass. Deleting, and confirming a model, each needed all but two of all the stores.
- An idle link was never quiet. 30,000 buses with no stations filled six cores, and dropped over 3,300 links in 51 s.

## Paths

| Layout at 82,000 buses | Feeds | The most for one cell |
|---|---|---|
| Release 0.3 | 1,086 | 115 |
| Each cell has its own concentrators | 1,156 | 106 |
| And its border's stations have some of those to themselves | 633 | 54 |

I expected the second row to give about 660, and it was worse than before. A region's second paths go to six partners, so with 17 concentrators in a cell, nearly every one had some station in each neighbour's halo.
What counts is which cells use a station, and not which owns it. So each cell has two pools, and a station's whole list lies in one.

A pool has at least five concentrators. In three zones, that is the least for which each has three partners in other zones than its own.

A neighbour sees only the halo's part of a pool, and so fewer partners. On a site of 240 buses, the owned concentrator came to share the few stations that one cell saw with a single partner. That cell could not tell
which of the two lied, named both and used neither copy, for 12 s. No answer was wrong, but 4% of its readings were left out, so those estimates weren't usable.

## Stores

A group is a list of cells and a list of shards. Its stores follow from its shards. So one definition serves a new site, where each group has five stores to itself, and an older one, where neighbouring runs of shards share four.

Moving an older site's frames too would have made a station's shard depend on time, in every writer and reader, and release 0.3's readers would have looked in the wrong shard and called the answer complete. Estimates can move, because those readers ask every shard for them.
The same reasoning left stations that are added later in the shard that their id gives.

My first way of dealing an older site's shards gave each group those with most of its stations. They were scattered, and the estimators stayed linked to all 14 stores of the test. Each group now gets a run.

## Quorums

| Option | Why not |
|---|---|
| Five stores keep the changes for the whole site | Every estimator asks them five times a second, so their links and work grow with the grid. |
| The gateways of the whole grid judge changes, as they hear every node | With those lost, nobody could replace them. |
| The command asks each group in turn | Release 0.3's commands would call a change saved on one group's word. |
| **Each group saves every change as a site of its own would** | Chosen. The price is that no change is called saved while three of any group's stores are lost. |

| Quorum | Why it is safe |
|---|---|
| Leave to delete; a model's confirmation; a start's recall; a judge's roll call | A saved change is on three machines of every group. So all but two of one group's stores include a holder, as all but two of the site's did before. |
| A gateway is in touch | A saved change is also on three estimators in at least half of each group's cells, and three in over half of them meet those. |
| The floor, for changes that may be rivals | Most of the first group's stores give it. Two such majorities meet, and no change is saved without that group anyway. |
| Saved | Each store counts its own group's holders, and the list of groups that have the change is passed round. The list states only what has happened, so delay can't make it false. |
| A change reaches every node | Nodes pull what any linked store, estimator or gateway holds. Each store is linked to two of the next group's and two of the last's. A ring outlives one group's loss, and the second link outlives a shift of ranks when a store leaves. |
| The spare ledger | Three of the five stores of the group's first shard, for writing and for reading. |

A running site takes two steps, because two rules of hearing can't be in force at once. From the first, changes are saved by the new rule, which implies the old one, and ledgers go to the old shard and the new.
The second ends the links, and lets a node hear only its group. The command takes it only when every store, estimator and gateway has all the changes on disk, and no estimator has an earlier estimate left to save.
A store refuses an estimate that is sent to another shard than its own rule gives.

I missed one quorum at first: a store's recall still waited for every store of the site. Tests passed, since a new site is founded without it. One now restarts every node.

## Messages

`tests/world/groups_test.cpp` counts at each role's busiest node, with seven stations in a cell at 2 frames/s. Pings aren't simulated. The larger two sites have a group of four cells.

| Links; messages a second | 3 cells | 10 | 52 |
|---|---|---|---|
| Concentrator | 25; 501 | 25; 502 | 25; 542 |
| Store | 30; 232 | 43; 289 | 43; 289 |
| Estimator | 20; 822 | 21; 841 | 21; 842 |
| Gateway, of a group where there are several | 21; 297 | 25; 388 | 25; 388 |

That was before three further changes, which hold only with several groups. Their gains in cores weren't measured one by one, as the machine's noise was twofold.

| Change | Messages a second |
|---|---|
| A feed with no stations beats every 200 ms, and no slot waits for it | From 23 batches to 5, on each link |
| A node that isn't an estimator asks each estimator the time once a second | From 4 pings and 4 answers to 1 and 1, on each busy link |
| Writes and receipts every 100 ms | Half as many. Acknowledgements' p99 was 131 ms on a small site. |

Idle links to stores still ping four times a second. One a second would need a longer limit on silence, and the stores' accounts and the cutting off of readers both count on that limit being one second.

## Checks

- A site of release 0.3 with two cells and 14 stores was upgraded node by node and moved to two groups, at 30 frames/s. All 137,025 frames were exported once, and all 7,830 estimates were delivered to a client of 0.3, and found in history.
- 45 seeds of the simulation with three cells in two groups kept every promise.
- The history checker ran all its faults on 240 buses in three cells and two groups, with an owned concentrator. All 205,058 acknowledged frames were archived once, and every rule on an estimate's content held. It counted 360 slots as acknowledged
  without three stores, as that concentrator acknowledges what it doesn't save. About 1% of first records came after 250 ms, on three crowded cores.
  A second run had three faults and no owned concentrator. It kept every rule but those on time, that one included. The machine's load average was 250, and 43% of the timestamps that should not have been skipped were.
- Five attacks ran on 1,500 buses in three cells and two groups. No bus left its bound. A treacherous concentrator was named in 36 ms, and made no bus wrong. The machine was overloaded, so the stations were too late for most runs' ages and skips to count. In one such run, a replay at 20 stations
  left a `checked` bus 0.096 pu off, and in a second run none was wrong. Every run missed the target that honest channels be back within 5 s. I didn't find out whether late stations alone explain that.

## At full size

[The past runs](past-runs-at-scale.md#slices-of-82000-buses-on-one-machine) have the slices. The idle site takes 9.5 cores against a target of 8, with 199,000 packets a second. An idle estimator's profile is flat: half is the kernel, a fifth is TLS, and no function of ours passes 2%.
So a dark estimate isn't what costs; messages are. On a small idle site, an estimator sends 300 a second to the other four, 150 to concentrators, 110 to gateways and 70 to stores.

A store, gateway or estimator spends about 2.5 processor-seconds loading the model, mostly in parsing it. That is about ten seconds for the whole site on 32 cores, so I left it.

Three cells then ran on 37 machines. Estimates flowed from 6 s, but lacked most readings until 18 s, while the simulators were busy shaking hands. The first usable ones came at 18 to 21 s. Afterwards 359 of the graded timestamps were unusable,
and only 61 would have been if a frame were allowed 5 ms more. So the hop of 2 ms is probably too short for those machines.
