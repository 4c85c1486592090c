# Carrying taps to subscribers, old and new

**The problem.** Once taps are unknowns, a flow from two voltages and the model's tap is wrong. `format_bench` shows errors of up to 2,253 MVA at 11,000 generated buses, and 8,049 on case_ACTIVSg10k.
Even with no tap moved it is 50 MVA, because nothing ties the errors of the two ends together any more. Released clients work flows out in just that way, and refuse a record whose first byte isn't 2.

| Option | Outcome |
|---|---|
| A new first byte, and gateways that recode for old clients | Not built. One timestamp would have two contents or two digests, and gateways would do more for each estimate. |
| P and Q of each transformer, and its ratio | Not built. By our count that is 27 to 34 bits a tap, and the far end's flow still needs the model. |
| The ratio and shift, in more sections after format 2's | Chosen. Released clients check each section's hash when they don't get them all, and ignore bytes that their plan doesn't list. |

Ratio and shift say the same as the inner voltage, and a user can put them straight into any branch model. They take 2.9 to 3.4 bytes a tap on four grids, and 2.1 on a still one. That includes the finding which makes old clients say `contested`.
The worst flow error is 0.75 MVA.

The head can't grow, so its new fields stand in the hashes of empty sections. Release 0.3 reads grid.m without the ranges, and so computes another hash for the model. The head gives that hash in the old field, since otherwise its `output` and its flows would stop.
For the same reason a staged model has its ranges in a frame that zstd skips.

**What was seen.** On a running site of 1,000 buses in two cells, a program built on release 0.3's library called 92% of the estimated taps' flows `contested`. Every flow that it trusted was within 2% and 0.6 MVA of the right one.

**What went wrong.**
- The first encoder found the taps' moves before it started its threads, and added 150 to 230 µs at 11,000 buses. With that work among the other tasks it adds 20 to 100. Decoding differs by less than the noise of a crowded machine.
- The Python client looked a plan up by the new hash, and dropped every link on a model with ranges. Its tests had last run before generated grids had any.

**Ranges from RAW.** A winding with `COD` 0 keeps the default range, even if others in the file regulate. Dispatchers move such taps by hand, and a tap that is wrongly taken as fixed breaks bounds, while one that is wrongly free only widens them.

## The true tap

Where the impedance changes with the step, the published setting was 0.02 and 2.5° from the real one at twelve steps. Flows need it so, and released programs compute them from it.

| Option | Outcome |
|---|---|
| The estimator adds the step and setting to each record | Not built. That is about 11 bytes a tap on top of 3, and work on the estimate's path. Stored estimates would lack it. |
| **The plan carries each step's impedance, and the reader works it out** | Chosen. It costs nothing until someone asks, and the topology's view shares the code. |

Moving one tap changer at a time stuck at a wrong pair of steps on a transformer with two, so all combinations are tried.

## One wrong flow in the storm

Offline, 4 million flows on 198 grids showed four transformers with a wrong one.

| Case | Cause | Outcome |
|---|---|---|
| 0.83 pu off | Its meters were excluded, and zero injections then gave it from the same accused station's other currents. | No setting is given. |
| 0.28 pu off | Its station came only through a concentrator that was caught lying. That counted as no accusation. | No setting is given. That withholds under 1% more. |
| 0.08 and 0.20 pu off | One unsigned station that nobody had accused read both ends, and its lie balanced. | A limit. An honest station gives the same frames if load shifts between its own buses. The flow is `unchecked`. |

The benchmark counted such flows under attack without saying which, so the one that it saw can't be assigned. It now logs each.

## A moved tap that goes unnamed

The sweep said that 15 of 88 moves of 1.25% left a trace and weren't named. It summed the trace over the whole grid, so the other tap changers added 15 to a threshold of 25. And it left out the noise, so a move at the threshold was a toss of a coin. It now scores the very readings with a test that knows the move's direction. None of those 15 reaches five sigmas. On twelve more grids, 2 of 1,060 moves reach it and go unnamed, both with a score under 26. A smaller trace is what the sensor's stated error gives with no move at all.
