# A test of an unreported split failed by chance

**Found by** CI, in `test_an_unreported_split_is_put_in_its_own_substation`.

**How it showed.** The test waited a minute for a channel that contradicts the switches, and none was named.

**Cause.** `disturb` draws the split's bus anew each second. With bus 229 no station's channel was ever named, and with bus 16 only in one estimate. The test waits for a voltage channel that is named `switches disagree`.

**That was right.** We played the three splits through `checks_bench --buses 300 --substations`. At bus 229, the two bars' sensors read 0.003 to 0.006 pu apart after the split, and 0.005 before it, so the voltages can't show it. Two of that station's currents failed the residual test and were named, as the manual says of small splits. At bus 16 the bars were 0.010 to 0.013 pu apart, just under the 0.016 that a split needs, and at bus 104 they were 0.017 to 0.022 apart. No value was wrong at any of the three.

**Fix.** The test splits bus 104, and its assertions are unchanged. It passed in 20 runs that began a second apart.

**Cost.** It no longer tries other buses.
