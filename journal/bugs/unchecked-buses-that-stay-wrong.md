# Why some `unchecked` buses are still wrong

These were known issues, and are still open.

## In short circuits

Faults on every line and bus of ten grids of 100 buses, with one bus to a station, leave 64 `unchecked` values wrong. Most are 0.02 to 0.14 pu off. Those of 0.25 to 1.3 pu lie behind an unmetered transformer at a zero injection, or beside honest readings that were left out.

| Tried | Wrong values left |
|---|---|
| No cap of 0.05 pu on sigmas beside accused stations | 62 |
| Wider sigmas near each step of an injection that is taken for a fault | 63 |
| Both, and `contested` where such a step could move a bus by 0.25 pu | 60 |
| Wider sigmas near every step, also across transformers and where a trip would explain it | 45 |
| A sigma of 0.02 pu for each unread bus under 0.9 pu that fewer than two stations see | 46 |
| The first and the last two | 40 |

None was kept. The errors of about 1 pu outlast them all. Those that go by steps need the solver's memory, which no finding records, so `replay` couldn't confirm their sigmas.

## In the storm

In the three timestamps of `test_a_storm_leaves_no_trusted_bus_wrong` that I examined, each wrong bus was 0.02 pu off, and hung on one scrambled station. In two of them no other station saw any of those buses, and no reading within two branches was named. One timestamp's readings can't show such a lie. Covering it would take wide sigmas on every `unchecked` bus while any station anywhere is accused, which I didn't try.
