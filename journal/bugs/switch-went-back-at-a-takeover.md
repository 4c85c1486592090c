# A switch moved, went back and moved again

**Found by** a model testing SCADA, while two estimators at a time froze for 0.4 s.

**Cause.** A timestamp that another estimator took over got the newest reports, although the next one was already decided without them.

**Fix.** Decided estimates already gave later timestamps their reports. They now hold earlier, unproposed ones back in the same way.

**Considered.** Giving each saved report a first slot, as orders have. That would close the race with proposals that are still on their way, but it delays all switching and changes the stored reports.

**Wrong guess.** I first passed over estimates with no report at all, so a site's first report still went back.

**Cost.** A solver is kept for up to one deadline longer.

**Test.** `FollowingScadaAt60.ATimestampThatIsTakenOverHasNoLaterReportsThanTheNext`.
