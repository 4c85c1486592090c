# Subscribers stayed on a lost cell, or lost a former cell's corrections

**Found by** a model testing the fixes for cells and corrections.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cut moved a bus out of a lost cell, and protocol 1 got 300 skips of 300 | Only an estimate made it change cells | A skip does too, by the site's model | `Recut.ProtocolOneFollowsItsBusOutOfALostCell` |
| The same through a relay | It took in only the present plan's cells | Also the coming ones, and the former ones for 16 s | `Recut.ARelayTakesInTheComingCellAndKeepsTheFormer` |
| A failover 2 s after a recut left 52 timestamps outdated, with no notice | Both clients and the gateway resumed only the present cells | They resume every cell that had the buses in the last 15 s. Versions are now listed by timestamp, so a bus that moves there and back can't shift them. Protocol 1 can't name the cell, and gets a notice. | `Recut.OneThatResumesAfterItGetsTheFormerCellsCorrections` |
| A restarted relay told of 81 missed versions that were never decided | It presumed that it had missed a first version of every timestamp | It asks for them as if it had skipped them, and the gateway sends or names those that exist | `Merger.ARelayAsksForWhatCameBeforeItAndPresumesNoLoss` |

Protocol 1 also counted a timestamp once for each lost version, and now once. It is still told of one whose newer version comes later.

**Cost.** A relay that takes in a cell gets up to 2 s of its estimates as late ones.
