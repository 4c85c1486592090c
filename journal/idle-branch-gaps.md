# Trips that are too small for an alarm

## The problem

`fault_sweep --only unreported` had left an `unchecked` bus wrong after about one trip in a thousand, and its test had begun to pass. On 43,355 trips of fresh generated grids and six published ones, four still did, by 0.0101 to 0.0106 pu.

Three were of metered branches. Their currents read zero, both sides stayed live, and a plant that stops gives the same zero. So the branch stayed closed, and its zero current held
its ends together, with a sigma under 0.002 pu. The true gap was about 4.5 sigmas of the one sensor that saw it, and the alarm is at 5.

The fourth, on case2383wp, was of a branch with no meter. Without noise it adds 18 to the sum of all squared residuals, where a test needs 25. Its readings are those of a closed branch with other loads round it, and it stays a limit.

## What was tried

| Option | Result |
|---|---|
| Score the branch's two currents as one reading, and doubt it at a lower threshold | It fixed nothing in the case tried. That branch was a transformer's leg, whose star's zero injection bore the meters out: the score was 0.8. |
| Doubt every branch whose flow has gone and whose ends seem 0.005 pu apart | Not built. By the sensors' noise it would name the branch in one estimate of twenty, for as long as a plant is off. |
| Solve again with every idle branch open | Not built: it costs a whole solve at every timestamp. |
| Take the gap for a quarrel, which widens sigmas and names nothing | Built. It asks the currents as one reading, and the voltages within a branch of either end, for a gap of 0.005 pu and 2.5 sigmas. |

With it the three are right, and none of 26,512 more trips left a trusted bus wrong. In calm the counts of each status were unchanged, at 11,000 generated buses and on case2383wp.
Gaps within the noise remain: the worst was 0.0084 pu, which is over six of that bus's sigmas.
