# A trend showed forgeries, and `completeness` blamed removed stations

**Found by** models testing the clients and the operator's tools.

**Cause.** `trend --unverified` took a slot's lone frame unchecked, and a mean can't carry the mark that an export's row has. `completeness` took the stations of any model in the span, and counted all of it for each.

**Fix.** A trend checks every signature; the option is still accepted. The span is cut where models change, and frames and gaps count only where the station is in the model.

**Tests.** `test_a_trend_shows_no_forgery` and `test_completeness_has_nothing_due_from_a_removed_station`.

**Cost.** No quick trend: 50 µs for each frame that isn't chained.
