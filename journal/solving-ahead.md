# Where the age went, and solving before a timestamp closes

## The problem

With lab links the median usable state age was 35 to 38 ms, against a target of 30. The last frame leaves at 19 ms. To see
the rest, a throwaway build wrote the time of each step of each timestamp to shared memory, in every process. All runs here are
`age_bench` at 11,000 buses for 8 to 15 s, one run each, on 32-core guests with nothing else on them. Guests differ by about
1.5 ms, so only rows of one table compare. Times are medians, in ms after the timestamp.

| Step | Before | After |
|---|---|---|
| The signed solve starts | 22.6 | 19.4 |
| The full solve starts | 22.6 | 20.3 |
| The timestamp closes | 22.3 | 22.1 |
| Both solves and their tests are done | 29.5 | 23.9 |
| History and statuses | 31.1 | 26.6 |
| Packed, hashed and proposed | 32.2 | 27.3 |
| The last gateway has three votes | 34.3 | 29.0 |
| The last subscriber has decoded it | 37.1 | 31.6 |

The solver itself became faster meanwhile ([solver](solver.md)), and the checks gained passes.

## Wrong guesses

**That sleeping helper threads were slow to wake, or woke on one core.** Ages, with the cores that all nodes took:

| | Age | Cores |
|---|---|---|
| As it was, three runs | 37.9, 37.8, 37.2 | 11.5 to 12.3 |
| Helpers look for work for 1 ms before they sleep | 38.8 | 12.9 |
| Each helper has a set of cores of its own | 37.8 | 12.3 |
| Both | 38.2 | 13.3 |
| Both, with 8 threads | 36.6 | 13.4 |

**That huge pages for every allocation would help**, as they cut the processor time of a lone estimator by a fifth: 38.4 against 38.1.

**That the benchmark's few subscriber threads hid much**: 37.5 with ten of them.

## Designs that were not built

- *Close when 99.5% of the stations are in.* That is 4 ms sooner, and still counts as usable. But it is always the same
  slow stations that are left out, so their buses would never have a value in a first version, and every timestamp would need a correction.
- *Factor before the frames come, with the last timestamp's weights.* An estimate would then depend on other timestamps' frames, and
  replay couldn't confirm it. Rounding the weights doesn't save it: with 32,000 noisy channels, some cross a step every time.

## Solving ahead

A timestamp stays open for second copies, which change nothing unless someone lies. So the solves start on first copies, and are kept if
the values are the same at the close. They write nothing that later timestamps remember, so a wrong guess costs only time.

At first this gained nothing (38.1 against 38.6). The signed solve started early in only 1 to 7% of the timestamps, because the last
signatures came back from their threads no sooner than the last second copy. Three things changed that:

| Option | Signed solve started early | Age |
|---|---|---|
| Concentrators pass frames up 3 ms before their usual last one | 29% | 37.9 |
| 6 ms before | 50% | 37.7 |
| 6 and 3 ms before | 60% | 34.4 |
| 4.5, 3 and 1.5 ms before (chosen; the full solve started soonest) | 29% | 34.4 |
| MACs in place of every signature, for comparison | 93% | 32.2 |

The first two rows met a busier host. The second change is that the node's own thread checks the last dozen signatures. The third
is priority. The trace showed a job of 0.6 ms coming back after 2: the guest's scheduler keeps threads on few cores, so a solver thread
shared its core with simulated stations, which run at niceness −5. We had tested niceness before, but only for how soon a thread wakes.

| Estimators and gateways | Signatures checked at once | Age | p99 |
|---|---|---|---|
| Niceness 0 | 4 | 36.1 | 47.8 |
| 0 | 12 | 34.5 | 47.8 |
| −10 | 4 | 33.5 | 47.9 |
| −10, with slices of 2 ms | 4 | 33.7 | 52.8 |
| −10, with two signature threads in place of five | 12 | 33.7 | 42.8 |
| −18 (chosen) | 12 | 30.4 | 45.5 |

That 30.4 was a lucky run: three more gave 31.6 to 32.8. **So about half of the gain is priority, which matters only where roles share a
machine.** Raising concentrators too gained nothing (31.7 and 32.5). Sending an estimate's copies on one thread cost 1.6 ms.

With field links a few second copies stall at every timestamp, so it closes only at t + 82 ms, and the solves are long done: 88.8
against 93.6. [experiments/close-then-solve](../experiments/close-then-solve) takes the head starts out again.

## The tail

Late timestamps came in pairs. The backup was the next proposer, so standing in made its own turn late. With the backup three places on, p99
was 43 to 46 in six runs, against 47 to 53 in six on another guest. Three solver threads gave a p99.9 of 50 and 52 with 11.6 cores, four gave 72
twice with 12.3, and five 52 with 12.2; over 900 timestamps that is only the worst one. Three were chosen for their cost.

Giving the proposer 6 ms of slack before a backup steps in, in place of 3, changed nothing here. In simulated time it raised the worst age
with a mute replica from 92 to 168 ms, and skipped a timestamp with two replicas dead and a third slow. It was dropped.

What is left of the tail is single threads that stand still for 10 to 40 ms, at any step, the subscribers' included. It grows with the
time that the guest waits for its host. A backup needs some 20 ms to read, verify and solve, so it can't bring such a timestamp under 50.
A [hot backup](estimator-turns.md) could for the estimator's steps, but doesn't fit in twelve cores.

That reading of the tail was wrong: see [real-time threads](real-time-threads.md).

## Why the median stayed over 30

After the close at 22 ms come statuses (2.5 ms), packing (0.7), two crossings of 145 KB (1.7) and 150 deliveries (2.6). That is 29.5 ms
if both solves are done by the close, and they are done about 2 ms after it.
