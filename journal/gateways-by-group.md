# Gateways by group

**The problem.** Every gateway learned every cell on one thread: 0.7 of a core at six cells, so 17 could not fit. Each decision also walked all subscribers, and a subscriber of the whole grid got 34 writes a timestamp. Twenty whole feeds of 160 Mbit/s need about twenty gateways, and each of those cost every cell two more copies of every estimate.

## How a client finds its gateways

A client doesn't know which cells hold its buses, and a new cut can change that.

| Option | Why not |
|---|---|
| The client reads the cut from its files | They go stale, and Python reads no model changes. |
| It asks a gateway of the whole grid first | A cold start would put 2,000 handshakes and plans on the few busiest gateways. That is how the first continental run failed. |
| A group's gateway fetches other cells on demand | Its work would grow with the grid again. |
| **It asks any group's gateway, which names the cells if it lacks one** | Chosen. It costs most clients two more handshakes. |

One rule covers the first request, a resumption and a new cut: whenever a plan or a place names a cell that the gateway lacks, it says so and falls silent. It can then never deliver part of a record as if it were all. A coming cut's plans are sent up to 2 s ahead, at a different moment on each link, so a client's two links seldom move together.

Preferring a group's gateways outright looked right, but on paper it starves failover: a failed gateway rests for 1.6 s at most and a handshake gets 4 s, so three unreachable ones would take turns for ever. One that has failed loses its preference for 10 s. A client also has to return, or each failure would leave more of them on the whole grid's gateways.

Relays already existed, and a relay is a client, so it now takes each cell from that cell's group. More whole-grid gateways therefore need no new mechanism. The few that still hear the estimators get one copy of an estimate in place of two, since two would be 320 Mbit/s. They still count five votes; words of decision in their place were not built.

## Events

We expected to run the detectors for each group. Reading them ended that. An island is judged against a mainland that may be in another group, a limit can name an angle between two groups, and an inter-area oscillation would be told by every group. So they still see the whole grid, on one of its gateways, and four independent detectors and the cells' states share a thread for each 25,000 buses.

## Costs

`bench/scale/gateways.py` with 30,000 buses, 120 subscribers and the storm, with a correction of every estimate. The machine was heavily loaded by other work; the groups' gateways, which hardly changed, show by how much runs differ.

| Busiest thread, cores | Two runs before | After, one run |
|---|---|---|
| A group's gateway | 0.34, 0.36 | 0.39 |
| A gateway of the whole grid | 0.47, 0.54 | 0.50 |
| A relay | 0.33, 0.38 | 0.32 |
| Events | 0.46, 0.54 | 0.40 |

"After" has three changes, which were not timed apart: the detectors' threads, counting stations' verdicts only at the groups' gateways (12% of a relay's profile), and reading a correction's findings only for a taker (3%).

We had taken a gateway's cost to be messages. In the storm the kernel is about a quarter of it. The rest is findings, allocation, and decoding chunks for those who take lists of buses. So a whole-grid gateway's thread still grows with the grid, and it misses half a core at 82,000 buses.

## 82,000 buses

One calm run on a quiet 32-core machine, with 500 subscribers, failed: 1,784 of 1,800 timestamps were skipped for someone. The groups' gateways took 0.25 of a core. The four of the whole grid, which shared ten whole feeds, took 0.85, and events 0.71. One took in 625 Mbit/s where 150 were due, and sent 1,617.

The likely cause of the bytes in is fetching: a gateway that is behind reads votes before values, and asked two replicas again after 5 ms. Beside groups it now waits 30. The benchmark also now has the planned relays, as four gateways were past the limit of bytes from the start. Neither change has been tried at that size.

The run also reported 163 timestamps without exactly one record for each subscriber. No subscriber's records had a gap or a repeat. The benchmark had counted a second after the last deadline, whether or not its own threads had read that far. It now waits, and says how far behind they were.

## Full links

With three cells on 37 machines the gateways sent 2,760 Mbit/s, where the plan had 1,100. The last subscriber's ages stood near 220 ms, and fell to between 50 and 90 near the end. Our guess is second copies: a queue makes the active gateway seem late, the standby is asked too, and that lengthens the queue. [A later count](full-links.md) bore that out.

We tried [a grace of up to 192 ms](../experiments/longer-grace), with 24 subscribers behind a link that was held to 60% of their traffic for 3 s and then given 140%. Of 900 timestamps, 228 and 845 were skipped without it, and 832 and 255 with it. The machine was overloaded and the measured traffic unsteady, so that settles nothing, and the change stays out.

## 82,000 buses again

The bytes that a gateway of the whole grid took in had a second likely source. The search for oscillations held its events thread for a large part of each second, and that thread's subscription then asked a standby for its backlog. These changes were made together, and not timed apart:

- [Second copies are rationed](full-links.md).
- The search reads its ticks in order. It had taken 13% and 27% of that gateway's time, and `unrest_of` 8% more.
- A gateway keeps decoded rows only for each cell's two newest estimates. Two seconds of them were about 250 MB.

| One run of 20 s each, at `6298ca85` | 22 gateways, four of the whole grid | The plan's 28, with seven relays |
|---|---|---|
| Seconds that the machine's cores waited for their host | 5 | 295 |
| Skipped for someone, of 1,200 | 0 | 1,200 |
| Last subscriber: median, p99.9, ms | 46, 106 | |
| First versions, Mbit/s: needed, of all | 3,425 of 3,457 | 2,058 of 2,591 |
| A gateway of the whole grid, Mbit/s: in, out | 181, 685 | 401, 228 |
| Its own thread; events; a group's gateway, in cores | 0.84; 0.65; 0.25 | 0.54; 0.48; 0.26 |

The second run had a stalled host, and so had two runs before the changes, whose subscribers' program failed. It still suggested that fetches multiply, so such a gateway now waits longer after each needless one. The search was also shared among the detectors' threads afterwards, and small pieces now wait for the rest of their record.

Half a core is missed. The profile is flat: decoding for lists of buses that span groups is the largest part, at about a sixth. On separate machines these gateways and all relays took in twice a feed's bytes, probably because they get every correction whether or not anybody wants it. The next steps are to send corrections only on demand, and to let clients join the groups' feeds themselves.
