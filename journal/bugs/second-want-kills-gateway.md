# A second *want* on one link killed a gateway

**Found by** a model reading the live path; shown by a model testing the core.

**How it showed.** On two cells with one lost, a standby that asked again with another `every` was told of estimates that didn't exist, and the gateway died of signal 11.

**Cause.** `Subscriber::send_progress` stops looking at cells once one is within `reported_ + every`. That is sound only if `reported_` is a multiple of `every`. Otherwise it
reported a slot that a later cell had not released, and read past the end of that cell's records.

**Fix.** The limit is the next multiple of `every`, which needs no reset on any path.

**Tests.** `Cells.AStandbyThatChangesWhatItWantsIsToldOnlyOfWhatEveryCellHasReleased`. `Cells.NoSeriesOfRequestsDoesMoreThanEndItsOwnLink` draws other series of requests.
