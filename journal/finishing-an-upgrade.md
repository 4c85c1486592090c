# Finishing an upgrade

[One protocol between nodes](one-node-protocol.md) has replaced the mixed sites that this describes.

A node of 0.1 wedges on an estimate in a format that it doesn't know, so a site may change over only once all nodes are new.

## Where the switch lives

| Option | Verdict |
|---|---|
| `format = 2` in meridian.toml | Needs a copy to every machine and a second round of restarts. A machine restored from an old bundle would forget it. |
| Nodes agree by themselves, once all peers are new | No node hears every other, and it would close the way back unasked. |
| A signed change | Chosen. Changes are already durable, audited, and reach running nodes. 0.1 passes over the file with a warning, so its subscribers and stations go on. |

## Keeping an old node out

Raising the protocol in `Join` does it, as 0.1 hangs up on any other. But a new node with an empty disk and an old bundle doesn't know of the
upgrade either, and would be locked out of the links that could tell it. So a listener answers protocol 1 with protocol 2, and waits: new code
repeats it, and old code hangs up, which the listener logs. Nothing new is sent before the switch.

## `meridian up`

Its nodes die with it, so it can't be restarted without losing the machine for a moment. It replaces its own program in place instead, and
passes on its children's ids. Doing so as soon as the file changes was rejected: a broken package would then stop every machine at once.
It waits until all its nodes have run the new file for 3 s. The `up` of 0.1 can't do this, so nodes report it, and the operator restarts it.

## What the test showed

tests/cluster/test_upgrade.py, with 0.1's simulator and `watch`, at 60 frames/s, on 32 cores at a load of about 130:

| Buses | Site on | Frames made, and archived | Timestamps | Skipped |
|---|---|---|---|---|
| 600 | tmpfs | 1,006,075 | 5,749 | 0 |
| 1,500, with a new model while the nodes were mixed | tmpfs | 2,745,888 | 6,423 | 0 |
| 600 | A disk that other work stalled for about 40 s | Not known: the run ended with a backlog | 10,511 | 827 |

In the last, all five estimators stopped voting because their horizons didn't sync. The test now waits for the backlog.
On 21 MATPOWER and RAW cases, a site made by 0.1 gave the same model hash under both programs.
