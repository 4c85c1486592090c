# `status` was ready by an idle relay, and not ready at one frame a second

**Found by** a model testing relays and the extremes of the settings.

**How it showed.** With both gateways cut off from cell 2, `status` said ready. On a healthy site at one frame a second it now and then said not ready.

**Cause.** A relay takes in only the cells that somebody wants, and is ready with those. `status` and `doctor` took any ready gateway for proof. Gateways and estimators called a cell silent once its newest timestamp was a second old, which at that rate is every wait.

**Fix.** One function says whether an answer proves that every cell flows, and a relay's never does. The limit of silence is one frame plus the deadline, or plus a second if that is longer.

**Not fixed.** On a crowded machine `status` calls a starved node down. Within a bounded wait it looks the same as a frozen one.

**Tests.** `tests/lab/operating/test_status.py`.
