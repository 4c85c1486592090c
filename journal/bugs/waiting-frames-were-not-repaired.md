# Frames that waited for their summary were not repaired

**Found by** a model testing the stores.

**How it showed.** Three disks were replaced one at a time while summaries were behind. 17% of a span's frames were lost, and every store said `three_copies`.

**Cause.** Retention asked for a summary only from the first window that the store itself held. A new disk holds nothing, so it released every window past its time, and repair then skipped those and listed them as deleted.

**Fix.** A window that a store lacks is released only once its summary is on three machines and no caught-up store holds more, or once no store has named its page. Windows that release 0.4 wrongly listed are then no longer released, so the existing rule for regaining applies to them.

**What was rejected.** Making every deletion wait for the other stores' word could stall a closed page for good, so a store's own windows go by its own test, as before. Demanding a summary of all time would never release the time before the archive began.

**Tests.** `WaitingFrames.AreCopiedToEveryNewDisk`. Its first version only slowed the new disk, and passed without the fix.

**Cost.** A new disk copies frames that may be deleted a moment later.
