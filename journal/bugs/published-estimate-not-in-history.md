# Published estimates never reached history, and history didn't say so

**Found by** the developers, who listed the power cut as a known bug, and a model testing the core, at 10f388f.

**How it showed.** With three stores down, restarting the estimators one at a time lost 1,556 published versions. Three kills of all five lost 6. `history` exited with 0 both times.

**Cause.** An estimate is released before it is saved, and until then it was only in the replicas' memory. Nothing recorded that a span might have had estimates.

**Fix.** Four parts, in `live/replica/save` and `storage/archive/gaps.hpp`.

1. Every replica writes each decided estimate to a spool on a worker, in one file a second. A file is removed once the stores have it all, and synced only if they haven't half a second later.
2. A gateway can count the third vote before any replica does, so no spool closes that window without making the release wait. Gateways keep their last decisions that weren't
   announced as saved, and replicas that start together ask for them.
3. What may still be lost is recorded in the stores as a gap: the last 18 s below its horizon, by a replica that starts together with most others and didn't stop in good order; one version,
   by a voter that hasn't learnt its fate in half a second; a window, by a replica that could keep its estimates neither in memory nor on disk. A gap for one version is void once that is saved.
4. A gap can be written only once the estimators are back. So they also tell the stores what is overdue, and a read says that the end of history is unknown unless three have done so.

**Considered.** Recording what is *known* for each window, and reading all else as unknown: the last 16 s, every outage and every old archive would have read as incomplete. Letting gateways write to the stores:
simpler, but it gives the most exposed node a way to write history at any time. Now it has one only for a minute after most replicas restart, and only for the span that they doubt.
The first draft synced each file as it was closed. Its last entries are always unsaved then, so every estimate would have reached five more disks.
It also marked every vote that stayed undecided. The history checker showed that a new site's first seconds then read as unknown: the last two replicas to start vote at once, while three sit out.

**Tests.** `History.*` in `tests/replica/saving_test.cpp`. Every seeded storm now also requires each delivered estimate to be in history, or its slot to read as incomplete; before, it looked only at the calm after the storm.
The history checker requires that of a power cut, and allows a mark only around a fault.

`Overload.SomeTimestampsAreGivenUpAndTheRestAreOnTime` then failed on its one seed. Of 150 seeds it failed on 75 before the round's fixes and on 98 with this one; on average 49.2 and 48.0 of 120 timestamps were on time,
with a standard error of about 0.7 each. It now judges 16 seeds together.

**On real programs,** on three cores. Three kills of all five lost no version in two runs, and the rolling restart none in five. In four of those five, 26 to 1,979 estimates were all dark, as up to 2,028 were without the fix on the
same crowded cores; in the fifth 5 were, as the stores came back. The tester's checker also reported corrections that lacked a station. The first guess was a replica taking over without a rejected frame. In fact the checker took
a breaker that was named as missing for its station.

**What is left.** The mark is wide, as a correction can be made 11 s after its timestamp. It stays after a kill of all five even if the gateways gave everything back, since nobody can know that they did.
If all five estimators lose their disks while the stores are down, nobody knows what was published.

**Cost.** Each replica hashes and writes every estimate to its page cache. A gateway holds up to 6 s of them while the stores are down. After an outage that didn't fit in memory, all five replicas offer the same backlog.
