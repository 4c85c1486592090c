# Full disks deleted a held window, and could not delete one kind

**Found by** models testing the stores. The first half was a known issue.

**How it showed.** When a rename failed for lack of room, a store removed the segment directly. That removal stalled, a hold was Saved, and 11,890 held frames went. In another run, full stores never deleted their estimates after that retention time was shortened, so acknowledgements stayed stopped.

**Cause.** Deleting takes room: a new name, a record, a summary, and a copy of the kind that stays. Each step had its own way round a full disk, or none. A window whose rewriting failed was also already recorded as thinned, and was never tried again.

**Fix.** No segment is removed under its own name. Each store keeps a reserve file, and gives it up only while the disk is nearly full and something is overdue. A failed thinning is tried again, after a restart too.

**What was rejected.** Leaving more space free does nothing against other programs' files. Giving the reserve up as soon as the disk fills hands it to whatever filled the disk, before anyone has shortened the retention.

**Tests.** `FullFolder.DeletesNoSegmentThatItCannotFirstSetAside` and `Summaries.OneKindGoesFromFullDisksOnceTheyHaveGivenUpTheirReserve`.

**Cost.** Each store has 4 MB and two windows less room for frames.

**Sealing needs room too (B29).** A store whose disk other files had filled couldn't seal its log, and so couldn't catch up. It now gives up its reserve for that, as `FullFolder.GivesUpItsReserveToSealWhatItsLogHeld` shows. If the other files take that room too, it still can't, so the two expected failures stay.
