# A chart showed an oscillation of 0.82 Hz as one of 0.18 Hz

**Found by** a model that used the console as a utility's engineer would.

**Cause.** A minute's chart took one estimate a second, and a station's took each interval's mean.

**Fix.** Charts draw each interval's range. An hour of whole estimates is 8 GB at full size, so a chart still samples, up to 900 of them. Evenly spaced samples would give a false range to any swing near a multiple of their rate, so the gateway scatters them.

**Test.** `test_a_chart_shows_a_fast_swing_as_its_range`.

**Cost.** A chart reads 15 times as many estimates. On a machine with ten times more work than cores, 95 took 2.7 s, so they are asked for in parts. A brief event between samples is still missed, which the chart says.
