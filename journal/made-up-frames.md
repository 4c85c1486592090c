# What one concentrator can do to the archive

**The problem.** A compromised concentrator could make its stations' saved frames unusable, by sending them again with the verdict that it had read them early. That held even for a signed frame that the other path had read in time. It could also add made-up frames until the stores were full.

## Its word against a frame

Two situations leave the same two verdicts. In one, a device's clock is ahead, and one path is slow enough to hide that. In the other, the clock is right and a concentrator lies. So the answer now says just that: the frame is usable, with the remark `time disputed`. A frame whose clock may be behind, and which is `late`, was already treated in that way.

| Option | Finding |
|---|---|
| The earliest reading wins, as before | One concentrator's word leaves a frame out of every trend. |
| The reading in time wins | A clock that is ahead would get no remark behind a slow path. |
| Any verdict of the other path counts as a contradiction | A frame that waited is good partly by presumption. A frozen reader would then make a wrong clock's frames usable, which is far likelier than an attack. |
| Only a live reading contradicts, and the remark says so | Chosen. No stored byte changes. |

A signature shows who made the stamp, but not that its clock was right. So a frame that no other path read live keeps its concentrator's verdict. That verdict used to outlast a ban, and now lapses to `time presumed`. As a ban can now change a used frame's remark, it outdates summaries that count late frames too.

## Made-up frames

Forgeries for a signed station come no faster than its live allowance. For an unsigned one, nothing tells them from a device with many channels that the model doesn't use, or from a backlog of up to 30 days.

| Option | Finding |
|---|---|
| Go by the size that the frame's configuration declares | Argued. It would pass the known test, whose frames don't fit their configuration. But the concentrator sends the configuration too. |
| Go by the model's channels | Argued. A device with 1,000 phasors, of which the model uses two, would never be saved, and nor would a PDC's frames that are held whole. Small frames for the empty past would still come at 4 MB/s. |
| Do that only in a store's last tenth | Built, in `experiments/share-of-the-last-tenth`. With caps of 63 MB and one forged station, four stores stayed near 52 MB, but the fifth reached 67 MB in 150 s. Stores reach their last tenth at different times, and repair copies what the others still take. |

So this stays a limit, and the remedies are to sign the station or to ban the concentrator.
