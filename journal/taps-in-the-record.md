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
