# A switching in a last frame was missed if many stations fell silent

The manual admitted it, and a model testing a running site showed it: 1 to 4 wrong timestamps in each of 12 rounds.

The zero injections beside a station that has just fallen silent are [flagged](../remembered-branches.md) until its last estimate is known. That was switched off above 1% of the stations, to keep estimates usable when a link fails.
But a fault that opens a breaker may well take a link with it. The exception is gone.

The cost is about six `contested` buses for every ten such stations, for up to 100 ms. At 11,000 buses, over 90 stations at once can so make a few estimates unusable.

`Recollection.StationsThatFallSilentTogetherAreUnreadToo` fails without the fix.
