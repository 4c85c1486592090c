# `replay --out` solved without SCADA's switching, and didn't say so

**Found by** a model testing the archive, where frames outlive their estimates. Honest channels were accused and buses went dark, with exit code 0.

**Cause.** Stores keep only each point's newest report, so past positions come from the published estimates.

**Fix.** On a site with reports, a timestamp with no estimate of the last 1.5 s is a doubt, and the command exits with 3. The positions themselves are gone. To keep them would be a new stored format.

**Cost.** One more question to each shard's stores.

**Test.** `test_replay_says_that_it_lacks_scadas_switching`.
