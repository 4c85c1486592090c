# Estimating afresh used unfit frames and forgot open breakers

**Found by** a model writing tests of known issues.

**How it showed.** `replay --out` gave values from frames that were stamped 30 s off, and a wrong bus behind a silent open breaker after any change of model.

**Cause.** It looked at a frame's own flags, and not at the archive's mark of a wrong clock. Each model got a new solver with no memory. So did the span's start, which nobody had reported.

**Fix.** Frames that the archive marks, for their clock or their configuration, are left out and named. A new solver takes over the last one's switched branches, and the first takes those of the estimates just before the span.

**Tests.** `test_estimating_afresh_*` in `lab/operating/test_models.py`, and `Replay.EstimatesAfreshWithoutAFrameOfADoubtfulConfiguration`.

**Cost.** It reads 5 s of estimates first.
