# An outage of the estimates ended every incident

**Found by** a model testing the clients.

**How it showed.** A silent station's incident was acknowledged, and three estimators were frozen for 20 s. The incident then stood as ended, and a new one with no acknowledgement began where the estimates did.

**Cause.** After 5 s with no estimate a gateway asks the archive when each trouble began. That search read a timestamp with no estimate as one that named no trouble.

**Fix.** A look into such a span takes the last estimate before it, up to a day back (`Outages`). Deleted spans still end the search.

**Wrong guess.** I first meant to keep the tracks alive at each skip, as for a lost cell. But a gateway that is cut off gets skips too, and a trouble that ended and came back meanwhile would have inherited the old acknowledgement.
Only the archive tells the two apart.

**Tests.** `test_an_incident_outlasts_a_time_with_no_estimates`, which fails without the fix, and `Outages.ALookIntoOneTakesTheEstimateBeforeIt`.

**Cost.** A search that reaches the site's start or a long outage reads about 130 more timestamps, once.
