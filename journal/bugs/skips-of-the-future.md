# Skips went back in time after a start with clocks ahead

**Found by** a model testing the clocks. The manual had called it a limit.

**How it showed.** All nodes started 600 s ahead while no station sent. A subscriber with a right clock got skips of the future, and its feed later went back.

**Cause.** Two gateways outvote a client's clock, and the client couldn't tell that no station had borne out their time.

**Fix.** Such a gateway says so after its welcome. Both libraries hang up if it is 2 s ahead of them.

**Considered.** A gateway that serves nobody until a station sends. Every new site would then give the misleading reason that no gateway answered.

**Cost.** A client whose own clock is behind gets that reason until a station sends. Programs of 0.4, HTTP streams and clients whose own clock is as far ahead gain nothing.

**Test.** `test_a_site_that_starts_with_its_clocks_ahead_and_no_stations_never_goes_back_in_time`, which fails without the fix.
