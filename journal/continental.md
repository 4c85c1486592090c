# Continental size

The aim was 82,000 buses at 60 frames/s with an age of 100 ms. It is not met. The figures are in [docs/scale.md](../docs/scale.md).

## Measuring it

We first ran the whole site on one 32-core machine at 5 and 10 frames/s, reasoning that one timestamp costs the same at any rate. That failed three times: the simulator ran out of open files, 298 concentrators took 10 to 15 cores with almost no frames, and even with 40 the stations' 48,000 handshakes never finished. So `feed_bench` stands in for both, and only replicas and gateways are real.

With it, at 12 frames/s on one machine, the code of a little before `d038345` had a median age of 191 ms at 82,000 buses, and skipped 17 of 180 timestamps. The machine was busier than for [the current figures](../docs/scale.md#growth-with-size).

## What was in the way, and was fixed

| Symptom | Cause | Change |
|---|---|---|
| Replicas lost their links to concentrators thousands of times a minute | Each of 48,000 decoders scanned every breaker of the model: a quarter of a replica's time. The stall dropped links, and each new link sent its configurations again. | The model lists breakers by station |
| 27 new rounds of agreement a second, for 12 timestamps | Retries came after a few round trips, and gateways fetched after 3 ms. A dozen copies of 1 MB take longer, and each retry or fetch adds more. | Those timeouts grow with the estimate. There was then about one a second, though with 40 feeds in place of 298 and on a quieter machine. |
| By count, 12,000 messages a second into each store | Every concentrator writes to all 30 stores at each tick | A site with many shards ticks up to three times less often. Not timed. |
| By reading, a replica that was behind fell further behind | Every 2 ms of overtime it scanned every station of every feed | It stops once the answer is known. Not timed alone. |

## The wrong guess

With 8-core replicas at 20 frames/s, a timestamp waited 83 ms between its time to close and its solve, and Ed25519 was half of a replica's work. So we blamed signatures, and tried the site with MACs. The wait stayed at 83 ms, and the node thread went from 0.55 of a core to 0.83, as it checks MACs itself. Backups then stood in for late proposers, and it was worse overall.

A profile of that thread is flat: 37% our code, of which decoding is the largest part at 8%; 29% the kernel; 15% TLS; 10% copying and allocation. No tuning gets a factor of four out of that.

Signature threads also idle while the node thread reads its sockets, as each gets its next job from it. Queueing jobs ahead made that wait 80 ms against 44, but the machine had 29 cores busy against 20, and the solve slowed as much. One such pair shows nothing either way, so it stays out.

## What it would take

None of these is built.

| Design | Would remove | Leaves |
|---|---|---|
| Several intake threads in a replica, each with its own links and stations | The first limit, given the cores | About 4 cores of signatures and 2 of solving on the same machine, so replicas need 16 cores or more |
| Digests for second copies | Up to half of the bytes | Every message and all decoding, as second copies are only hashed even now. A lost first copy would cost a round trip. |
| Another tier of concentration | Most of the messages | The bytes and the decoding, and it adds a crossing. The tier would have to be trusted, or doubled. |
| A site for each unsynchronised grid | 35%: the grids are 65, 25 and 10% of the buses | A largest grid of 53,000 buses |
| Gateways that relay to further gateways | The proposer's copy for each gateway, which limits how many there can be | A crossing more |

The first is the one to build. It changes the rule that a node is one thread, which the seeded simulation rests on, so the intake threads would have to be workers that own sockets.

Under overload it also fails badly, not gracefully: at 60 frames/s every replica asked for more turns' frames than its own, took in 2.7 Gbit/s, and dropped over half of them as too late. Giving up timestamps early would let some estimates through.
