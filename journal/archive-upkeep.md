# Repair, retention and a long archive

[docs/develop/stores.md](../docs/develop/stores.md) has the rules and the current figures. This is why they are as they are.

## The problems

Each was seen on a running site of d295cbc.

| Event | Result |
|---|---|
| One store away for 20 s, disks 80% full | Repair filled three others, and acknowledgements stopped for good |
| A reboot of 18 s, and 2 of 20 plain restarts | A shard's whole history was copied, and kept |
| Three estimators' clocks 2 h ahead for 5 s | Retention deleted 47,148 acknowledged frames |
| One window damaged on three stores | No store that restarted ever caught up |
| 30 days of windows | Every index was read at a start, and every window compared every 2 s |

## Giving up surplus copies

Until now nothing was ever removed but by retention, and every argument about reads and catch-up leaned on that.

- **Any three other holders as witnesses** lets two stores drop at once, each counting the other. So only stores ahead in the
  shard's list count, which also moves data back to where writers put it.
- **A witness's answer can go stale**: it loses its disk, and then catches up by counting the very copy that is about to go. Every
  catch-up, and every write-off of damage, already begins by asking the peers to seal, so that request now cancels pending drops.
  Watching for broken links isn't enough, as damage breaks none.
- **I thought that those two rules were enough, and so did the seeded simulation.** Spin found a violation in 126,000 states: with five
  holders, the first loses its disk and counts the fifth; the fourth still has its stale answer; the fifth now relies on the
  fourth; both drop, and two copies are left. Hence a store that is giving up a block is no witness for it. With that rule the model
  passes even without the order, which stays because it says who goes first.
- **A fingerprint in an index isn't a good copy.** Witnesses read the blocks, at three times the surplus in reads.
- **Readers** assumed that a block only grows. A store now marks a block as possibly short if it has dropped from that window since
  the link's last listing, which readers of d295cbc understand too.

Not built: dropping a stand-in's *part* of a block. It takes a fetch and a decode to show that the part adds nothing, and a rewrite
of a whole segment to free a few frames, and stand-ins are used just when disks are slow.

## Room

A reserve of so many hours of growth would stop all repair on a site whose retention is shorter than that. A ration for copies below
the reserve still fills the disk in the end. So it is a tenth of the space, with the live edge and damage exempt: without those, a
store over 90% full could never catch up after a restart.

## The retention clock

d295cbc let its clock jump to the newest stamp written, trusting that a frame vouches for the time. Estimates carry the cluster's own
time, and stations can share its time server.

| Option | Why not |
|---|---|
| Frames' stamps only | Fails when the stations step too |
| A clock that never runs faster than real time | Every outage and backward step makes it lag for ever |
| Keep each window for the retention time after its last write | Exact, but one concentrator could keep every window alive |
| **The least offset between stamps and running time, over the last retention time** | Chosen |

The offset comes from the median station's newest frame, so backfill and one concentrator can't hold deletion back. The price, found by
the random test: if stations step back after a wrong time has stood for the whole retention time, frames of that half second that arrive among later
stamps count as backfill.

## Pages

A persisted summary for each window would have met the start's target, at 30 MB from each peer for each catch-up. A fingerprint for each page of
512 windows makes that 60 KB, and a count of changes makes a steady pass independent of even that.

The catalogue files are checked against the segments' names rather than synced with them, which keeps syncs off the sealing path, and
survives files that were removed by hand. New segments still go into the store's own folder, so the migration from d295cbc is just the
ordinary filing of old pages, with more to do.

On 30 days of small indexes and a crowded machine, a restart of one store took d295cbc 39 s of processor time and 841 MB of reads, and it caught up
after 46 s. It now takes 0.7 s and 18 MB, and catches up after 2.2 s. The first start of all five took 368 s while old pages were being filed beside it, and 104 s
with filing and scrubbing put off until it ends; the first of those runs also had a lower priority.

Since a start no longer reads every index, only the scrubber finds a damaged one that nobody asks for. Its first round therefore begins at a random window.

## Three stores' damage in one window

Nobody can rule out that a frame was on just those three, so copying from the rest proves nothing. Two things do: a segment whose blocks all match the
checksums left in its index, and a window whose summary is again what it was. A store that has heard all four peers catches up either way.

## Slow downloads

More threads would only move the limit, and each download of all stations holds a decoded window. Cutting off or refusing the fifth would break
scripts that wait today. So an answer is held back up to 2 MB, and if it is longer and all download threads are taken, its query is stopped and run again later.
