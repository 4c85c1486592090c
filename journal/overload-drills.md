# Finding overload's loops

**The problem.** Release 0.3 collapsed when it was short of cores, because most roles answered lateness with more work. Ten such loops were found by profiling and by reading, and no test could have shown any of them.
In the seeded simulation a node's own thread took no time, so a message cost nothing. The age benchmark could kill or freeze nodes, and nothing else.

**The decision.** Three tools, each for what only it can see.

| Tool | Sees | Doesn't see |
|---|---|---|
| [`overload_bench`](../docs/develop/overload-benchmark.md) | Real ages, real scheduling and the whole archive | Anything reliably on a busy machine |
| `Shortage.*` in the simulation | Each route's messages, exactly, in 3 to 5 s a test | The real mesh, sockets and the kernel's priorities |
| The history checker's `starved-losses` and `paused-losses` | Wrong answers and losses when overload meets other faults | Speed |

## Options

The first column's were argued and not built, unless the third has figures.

| Considered | Built instead | Why |
|---|---|---|
| A control group's quota, for a fraction of a core | Affinity, in whole cores | It needs no privilege. A quota also stops all threads together, which is a pause and not a shortage. |
| Only the real nodes' sends | Also the messages, in the simulation | On 1 of the 1.6 cores that they needed, real concentrators sent 0.31 times as often as in calm, as many messages then share a write. On half the cores, the simulation showed 1.25 times the messages from concentrators to estimators. |
| A processor in every simulated test | Only where a test asks for one | Every seed's history would have changed, while other work rested on those. |
| Fewer cores for the history checker's site | Each node stands still for half of the time | That overloads a site of any size, and unevenly. Three small sites on two cores starved only `meridian status`, as nodes raise their own priority. |

## What the simulation found at once

These are messages as a multiple of calm, before any loop was broken. Eight of the nine tests failed.

| Shortage | Route | |
|---|---|---|
| Stores have two thirds of their bandwidth | Concentrator to store; estimator to store; store to store | 2.0; 1.7; 2.4 |
| Estimators have | Estimator to estimator | 2.2 |
| Concentrators have | Concentrator to store; estimator to estimator; store to store | 2.2; 2.1; 3.0 |
| All stores pause | Concentrator to store; station to concentrator | 1.6; 1.3 |
| Any role pauses | Handshakes, of which calm has none | 43 to 60 in all |
| Half the cores | Concentrator to estimator | 1.25 |

The one that passed had a tenth of the cores. Nodes that starved send little of anything, so a mild shortage is the harder test.

Once the loops had been broken, the same tests found a new one: gateways fetched 250 to 570 values a second from throttled estimators. That fell from 5.6 a timestamp to 0.3.

## At full size

One run each of commit `9f74c550`, at 11,000 buses with seed 5, on 32 cores. Calm had a median age of 31 ms, on 12.5 cores. `two-thirds` and `stations-return` weren't among them.

| Trouble | Result |
|---|---|
| `stores-pause` | Held, with p99.9 of 47 ms |
| `concentrator-dies` | Held, with two paths again after 0.22 s |
| `half-cores` | Missed: 9.3% were usable. Sends fell to 0.43 to 0.75 of calm. |
| `background` | Missed: 3 unusable, p99.9 of 200 ms, and a query of 2.7 s. None was skipped, and the store was rebuilt in 9 s. |
| `grid-trouble` | Missed: 25 skips, 3 unusable, and p99.9 of 1,152 ms. The run was also void or broke a promise, and which wasn't kept. |
| `reconnect` | Missed: served after 4.0 s. With the usual mix of filters, the 1,000 overloaded the machine even in calm. They now take up to ten buses each. |

One overloaded `grid-trouble` run at 3,000 buses had 150 values that didn't follow from their findings. Three more, one with random stalls, had none in 572,675. The judge learnt of the operator's changes from the site's folder, which can lag under overload, and took the first model in place of one that it couldn't find. That alone gives the symptom: a sound estimate of 600 buses with entered trips has 0 such values on its own model, and 407 on the first. The size fits too, as 150 is about one sample's share of the 1,590 below. That run's model hashes weren't kept, so this is a shown cause and not a trace. An estimate can now be worked out again only on the model that it names. A sample whose model is unknown waits for the end of the run, and fails the run if it is unknown still.

## Wrong guesses

- The first tests compared the shortage with only 4 s of calm, which lacked the stores' work for each window. So the table overstates the rise between stores. Both spans are now one window.
  They also allowed nothing for sending again the frames that a pause turns away, although data depends on that.
  Repair then got an allowance too, which a review rejected: no disk is lost in these tests, so no repair should be owed. That rise is a known issue.
- A small site passed `half-cores` on one whole core, of the 0.7 that it needed. Such a run is now refused.
- Early runs were void, as half of the frames left their stations late. We suspected the simulator's power flows for moving taps, but a grid that stood still was no better. The machine was busy, and one thread played all stations: at 400 buses, three threads took the p99 of their lateness from 6.9 ms to 2.4.
- The first `grid-trouble` run found 1,590 values that didn't follow from their findings. The fault was the judge's, which worked every estimate out again on the site's first model. It now takes the model that the estimate names.
- Two drills on a starved machine said that 5 and 20 delivered corrections were missing from history. They were of timestamps from before the record began, which the checker hadn't read. With the wider span, the same records lack none.
