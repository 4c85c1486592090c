# A simulated grid whose taps move

## The problem

The simulator's taps, shunts and dispatch stood where the case had them. So no benchmark showed that release 0.3 fails on a grid in operation. With the Polish peak as its model and the off-peak snapshot as the truth, all 24 of its estimates were unusable, with 3 buses outside their bounds.

The world must stay a pure function of the slot, with no start to count from. It must be exact, and cost the stations' threads nothing.

## Options

| Option | Verdict |
|---|---|
| A tap as one more mode of the [mixture](simulated-world.md) | Not built. A ratio multiplies the current, so sums of solutions break the zero injection at the tap's end. |
| A cycle of flows, solved at the start | Not built. Every event would multiply by the cycle's length, at 8 MB a flow. |
| Newton's method at every step | Not built. It can fail to converge in the middle of a run. |
| One power flow for where things stand, and one linear solve for every two seconds of steps | Chosen. Loads act as impedances and machines as sources behind a reactance, as they do just after a step. |

At 11,000 buses a step takes 27 to 29 ms, which is 0.015 of a core, and the main thread works it out two seconds ahead. A frame costs what it did. The profile of the stations' threads is flat, with no function over 3%, so a cheaper simulator needs fewer packets.

Generated grids got stated ranges and no new branches. So `--still` gives release 0.3's truth to the bit, which was checked on 1,500 buses in the storm.

## What went wrong

Banks of a quarter of a shunt's range took a weak bus of ACTIVSg10k to 1.24 pu, and a new dispatch took one of WECC's to 0.79. Banks are now sized by the bus's admittance, and a draw that lets a bus sink is scaled back. Those grids then kept within 0.90 to 1.17 and 0.89 to 1.15 pu.

## A second case

Matching the Polish snapshots by row is wrong for about 37 branches. By ends and impedance, 12 branch ends have moved, 32 branches are switched, and 8 empty buses have a load. These need a change of model, where taps don't, so they are taken only on request. With them all 72 estimates were still usable and within their bounds, but one `unchecked` bus was wrong throughout.
