# Stripes

## The problem

At 82,000 buses, subscribers of the whole grid lost 5% of their timestamps in calm and 65% in the storm. Each of their 25 gateways took in every cell, with its corrections, at 333 to 503 Mbit/s. [No number of such gateways helps](gateways-by-group.md).

The limit is the subscribers' own bytes. A thousand of them need about 7.7 Gbit/s, which is 26 machines at 300 Mbit/s. A spare for each group and four for the whole grid make it 40.

## Options

| Option | Outcome |
|---|---|
| An ordinary subscription for each group, and a second joiner above them | The first try, in 80 lines. It worked at 16,000 buses, but its digest was a hash of the groups' hashes, and it needed to be told the cut. Each feed began and skipped by itself, so models, late estimates and missed corrections would all have needed joining a second time. |
| The same with protocol 2's list of cells | A gateway then serves all of those cells if none has the buses, and refuses a cell that the model lacks. It can't tell the client of a cut that brings buses into another group. |
| **One merger, and a set of links for each group** | Chosen. The merger already joined cells that came from two gateways. Each library's failover code became a class that is made once for each group, so nothing was written again. |

A stripe only fetches. The merger decides which cells a timestamp has, from a message that lists all the wanted cells of each model. **So stripes give exactly the records that one link to the whole grid gives.** `tests/gateway/stripes_test.cpp` holds them to that for 100 seeds, with lost cells, corrections, a new cut, messages in any order, and stripes that change gateway at random.

## What had to be judged for each stripe

- **Which record is due.** The merger may wait 234 ms for one lost stripe. By its slot, every other stripe would look late and ask its standby. So each goes by the first slot that lacks one of its own cells.
- **Whether records are still being read.** A client puts off its own skip while records come. With six stripes some always do, and a dead stripe's skip would have come 2 s late. Only the cell's own stripe now counts, and only once the loop has read all its sockets.
- **The first timestamp.** Stripes that each began at "the next one" would begin apart, and the first record would lack cells. One stripe chooses, once all have a plan.
- **A stripe with none of the buses.** It is opened up to 2 s before a new cut, so the gateway follows all the group's cells for it.

A list of buses first asks any gateway for its cells, which costs two handshakes. A subscriber that names a gateway of the whole grid keeps one link, since it may be behind a firewall.

## Why a starved gateway took in more than its due

One had taken in 476 Mbit/s where 60 were due. Our guess was that it fetched values which waited in its own sockets, or that its events thread asked standbys. We stopped and continued processes at random, at 12,000 buses in six cells, 30 frames/s, with a correction of every estimate. Each figure is one run.

| Mbit/s into a gateway of the whole grid | Before | After |
|---|---|---|
| Nothing is starved | 27 | 15 |
| It runs for 1 ms in 150 | 33 | Not run |
| Only its events thread is starved | 27 | Not run |
| The replicas run for 30 ms in 180 | **60** | 33 |
| The replicas and the gateways do | 48 | 20 |

So the guess explained a quarter more, and the main cause is starved *replicas*. For each version delivered, the gateway took in 23.5 KB in place of 9.4. Fetches from two replicas at once made about 6.7 KB of that, and its own feeds' standbys 3.4. The other 4 are by elimination extra relays: replicas that miss each other's heartbeats take that for a cut, and each then passes the value on. That is 2.5 times the due. We didn't reach eight, which was seen at 82,000 buses on seven cores.

Such a gateway now takes corrections only on demand, which is the whole gain in the first row and most of it in the others. It also gets no extra copies across a cut, fetches from one replica first, and fetches nothing until it has read its sockets. Those three were measured only together: the bytes for each version stayed at 24 KB with starved replicas, and fell from 18.5 to 14.5 with everything starved. The standbys of its own feeds are now a quarter of what it takes in then.

Groups' gateways, and those of a site of one cell, still take every correction. One in ten subscribers wants them, so they would never stop.

## A quick start

`watch` and `status` read the whole model, which took 2.4 s and 249 MB at 82,000 buses. A stored binary model would still grow with the grid. `watch` needs it only for the names of buses and events, and still reads it for those. `status` needs each cell's count of buses and the hash that is due, and now takes those from a gateway that knows of the same changes. It reads the model if there is no such gateway, or if an estimator has used another model within the hour.

## What is left

- [On separate machines](continental.md#what-those-runs-showed) no gateway's thread passed 0.52 of a core at 82,000 buses, but subscribers still skipped. A whole feed can fill a subscriber's thread.
- Events and the console still take every cell on one gateway, and estimates aren't coded against keys. So the plan has 40 gateways' machines where 30 were the target.
- On a link that is too narrow, each stripe's gateway sheds its own timestamps, and the stripes take each other's room. At 300 kbit/s, a test got almost no estimates where one link got 30%.
- `status` still shakes hands with every node, one after another.
