# Two looks a slot, and each frame packed once

## The problem

At 11,000 buses the 40 concentrators of release 0.3 took 5.8 cores. A probe with the same sockets, seals and receipts and no other logic takes 2.8, and the aim was 3.3. **It was missed.**

We had expected our own code to be the cost. A profile at 1,100 buses, where each concentrator has its full load, gave it 30%, and no function over 2%. The largest item that could be cut was the messages to replicas and stores: 14% in the kernel and 8% in TLS.
A concentrator looked at its sockets five or six times a slot, and sent two replicas a batch nearly every time.

## What changed

- **Two looks a slot.** One is when the last frame has usually come, and one 6 ms before that. With lab links the first has about 97% of the stations' first copies, by the simulator's delays, so few signatures are left for the end.
  The usual time used to be missed by one slot in three, and now by one in six. A further look then follows in 0.6 ms, not 1 ms.
- **A feed of 16 stations or fewer** sends one batch a slot.
- **A frame is packed once for the replicas**, into its slot's buffer. It had been copied there, copied for each replica, and packed for each. A replica is now owed only a slot and an offset, and only the first frame after a batch looks at the replicas.
- **A frame is packed once for the stores**, and a saved parcel isn't read again. One flat table replaces four look-ups.
- A link's usual range of sequence numbers is kept in place, and a station's metrics are published twice a second, not twenty times.
- Batches leave before a look's receipts are sent. They had waited behind them.

## Figures

`age_bench --buses 1100`, on a shared 32-core guest. The steps were built together and not timed one by one.

| Before, then after | Concentrators, cores | Median age, ms | Acknowledgement p99, ms |
|---|---|---|---|
| Field links, one after the other | 0.48, 0.37 | 81.5, 81.2 | 82, 85 |
| Lab links, side by side. The stations were starved, so all three runs are void. | 0.52, 0.46 | 51, 52 | |
| | 0.52, 0.48 | 34, 34 | |
| | 0.50, 0.40 | 22.8, 24.7 | |
| Lab links, after only, five runs | 0.43 to 0.52 | 23.2 to 27.0 | 65 to 82 |

In the storm at 11,000 buses on a quiet machine they then took 4.1 cores, with other changes to the event loop as well.

| Share of a concentrator's time | Before | After |
|---|---|---|
| Sending to replicas and stores, in the kernel | 14% | 10% |
| Our own code | 30% | 26% |
| Receiving datagrams, sending receipts, and their seals | 25% | 35% |

## What is left

Half of the time is the kernel's, mostly for each datagram and each receipt. Fewer receipts need a longer tick, and at 67 ms one failing store would take acknowledgements past 100 ms. Our own share is cache misses, spread evenly.
One ticket for a whole parcel, and parcels that allocate nothing, would each save about 2% by the profile, and weren't built.

An idle link to a replica still carries an empty batch every 40 ms. A replica stops waiting for a concentrator after 120 ms of silence, so fewer would slow that or make it hasty.

**Plain devices cost twice as much**: 1.01 cores against 0.52, both under the profiler. Reading one TCP socket for each frame is a third of that.

## Two wrong verdicts that the new timing exposed

The seeded tests of device clocks had passed by the luck of their timing.

- A spare gave credit for backfill with its greeting. It then judged a hundred frames before it had seen the station's clock, or allowed for a pause of its own from before the link began. Frames of a clock that was a second slow passed for good.
- A station that tells no ages resent frames that were 4 s ahead until they were due, and could do so to a spare after its device had stopped. They now wait at the concentrators that saw them early.

Such a station's frames can still pass for good if they only ever reach a concentrator that saw none of its live frames. Nothing there tells them from frames of a right clock.
