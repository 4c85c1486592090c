# Judging estimates without taking their word

## Buses that no reading shows to be connected

The estimator now contests such buses, and that must not make an estimate unusable. But if its word decided which they are, it could contest anything. So the judge finds them from the truth.

| Share left aside in the storm, still grid, four seeds | Generated, 11,000 | ACTIVSg10k | case9241pegase | case2383wp |
|---|---|---|---|---|
| Read currents, and what zero injections leave over | 3.42% | 3.66% | 5.84% | 7.53% |
| Also a current that a checked zero injection would miss | 3.05% | 3.56% | 5.70% | 7.40% |
| Less the buses whose sigma allows no value (chosen) | 3.00% | 3.53% | 5.67% | 7.25% |

The last two cost the judge one solve for each timestamp, with the product's solver on the true readings. We expected them to gain a whole point. On these four grids the estimator contests 89 to 97% of what the judge leaves aside in the storm, so little room is left to hide in.

The limits of 4% and 8% are close. Over eight seeds of the ordinary grid, the storm left aside 2.6 to 3.5% of 11,000 buses, and 7.1 to 7.7% of case2383wp. On 1,000 buses two seeds were void, and so was a fault drill on a few hundred, at 5.6%. The history checker counts that rule with those on timing, since late frames raise the share.

The first Polish runs were all unusable, because 150 zero currents on branches that the model has open were named as excluded. The judge could have excused them. The estimator was changed instead, since those readings agree with it.

## Was the record or the outside solver wrong?

An outside solver had differed from published values by up to 0.09 pu, under attacks and after reclosings. That run wasn't kept, so a new solver was written on Eigen, and then given each habit of the outside solver that we still have in turn. The trial was 32 scenarios on four grids, and 7.1 million values of release 0.3's method.

| The solver | Widest gap, pu |
|---|---|
| Follows the manual's "What a value rests on" | 0.01, and none past its tolerance |
| Ignores findings on branches | 0.09 after a trip on ACTIVSg2000, 0.87 through trips and reclosings, and 2.05 at most |
| Uses a signed channel that is flagged `contradicts neighbours` | 0.04 |
| Expects the full solve's value at such a channel's buses | 0.06 |

So that solver was very likely at fault. Twice we thought that the record was, with gaps of 0.24 and 0.86 pu. Both were our own guess at which branches the signed solve has. It has one that the full solve left out, unless a signed current in use reads as open.

The record doesn't give the signed solve's weights, so the few values from that solve are held only to three sigmas. The new solver first had the weights of the design's sketch for taps, and 42 values on ACTIVSg10k then differed by about 0.001 pu. With the estimator's real formula none did.
