# A dispute ends only by a test that could have failed

## The problem

A bad signed sensor passes every test once its opponents are gone. Release 0.5 listed who was silent when a dispute began, and kept it while anyone else nearby was lost. That asked who had spoken, and not what they could have shown. A bystander that couldn't test the sensor ended the dispute, and the list went with the estimators' disks.

The property came first. A signed voltage, current or clock goes wrong and is named. Then any stations fall silent, lose a channel or spoil one, and the replicas keep only the last estimate. No bound may break, and mending all must end the dispute. On 60 seeds of 100 to 160 buses, release 0.5's rule failed 12, with 138 values outside their bounds. The new one fails none.

## The options

| Option | Outcome |
|---|---|
| A flat redundancy of 0.1 | In a prototype, weakly tested channels stayed in dispute for good. |
| A redundancy of 0.1 or a quarter of the usual one, or a neighbour that agrees | That prototype passed the known test. It wasn't taken, as a station's channels can be redundant among themselves while its clock turns them all. Two stations in dispute would also bear each other out. |
| Predict every disputed channel from the undisputed ones | Not built. A station's voltage and its currents each need the other, so a whole station would never be cleared. |
| The test's power for each kind of error, against that with everything heard | Chosen. |

The kinds are the channel alone, a factor on its whole station, and a factor on neighbouring stations in dispute. The power comes from a solve without any flagged row. If it is short of a comparison with one more sensor, a second solve with every row gives the yardstick. That has the same weights once all is mended, so a dispute can't stick. A blunter test must show a closer fit, so that noise lets no larger error through than it does with the usual test.

## What else the invariant needed

- Being outvoted by signed stations began no dispute, so their silence cleared the sensor at once.
- An estimate has one finding for a channel, so a disputed station's own silence hid its dispute from the stores. It now gets a second.
- An estimator that hasn't heard the stores takes every signed station for doubtful, until any estimate has nothing against it. After one estimator's restart, its peers' next estimate settles that. The flag has a reason of its own, since as a real dispute it would stick to every station beside a dead one.
- With the dispute mended, three seeds still failed. Their stations were contradicted through rows that showed no bus, so the `contested` bound was widened by a distance of nothing. It now covers any voltage there.

## The cost

| Storm, 3,000 buses, 4 seeds | Anchored | Checked | Unchecked | Contested | Unobservable | Needlessly contested | Unusable |
|---|---|---|---|---|---|---|---|
| Release 0.5 | 595 | 929 | 1,144 | 86 | 245 | 0.4 | 0 of 288 |
| Now | 595 | 929 | 1,143 | 87 | 245 | 1.1 | 0 of 288 |

The trials took 13% of the storm's check in a profile. I guessed that old disputes caused most of them, and tried those in only one estimate of eight. That left 10%, since most are new. The rule stays, or a dispute whose witness is dead would cost two solves in every calm estimate. With no dispute there is no trial.

By instructions, the storm's check at 1,500 buses takes 17,868 a bus, of which the trials are about 2,400. Trying new disputes only in one estimate of eight too gave 16,143, and one in sixteen gave the same. The storm's unusable estimates hardly changed at one in eight (37 of 432 against 36), but honest signed stations stayed flagged for longer, and the test of swapped currents failed on that. So it was taken back.

## Trials in the neighbourhood

At 11,000 buses the trials took 4,900 instructions a bus, a fifth of the storm's check. Two thirds were the two solves. The rest was one pass over the grid for each station in dispute, which grows with the square of the grid.

Any subset of the rows makes a true test, though a blunter one. So each station's trials now take the rows at its buses and the twelve next, and one small elimination gives them all. The danger is the yardstick: a current that only a long loop tests has none nearby, and would pass at once. So a pass that needs the yardstick counts only if, with the case's weights, the neighbourhood's variance is within a quarter of the whole grid's. That one comes from a solve that is made once, by a walk up its elimination tree. Otherwise the neighbourhood doubles. Past 500 nodes the two whole solves decide as before, and so they do for the many unvouched stations after a start. A failure nearby is final, as it only keeps a dispute, and with all mended the test and its yardstick are the same.

| Option | Outcome |
|---|---|
| The full solve's factor, with the flagged rows taken out by low-rank updates | Not built. The storm flags some 700 rows, and each takes a walk to the root. |
| The case's test as the only yardstick | Not built. Weights follow the flows, so a dispute could stick on a line that carries more than in the case. |
| A neighbourhood of fixed size | Not built. It would end disputes by tests that couldn't have failed. |
| A neighbourhood that grows | Chosen. |

| The storm | Whole solves | Neighbourhoods |
|---|---|---|
| Instructions a bus at 1,500 buses, and the trials' part | 17,870; 2,300 | 15,930; 360 |
| Contested of 3,000 buses, over four seeds | 3.12% | 3.12% |
| Honest channels flagged | 401.5 | 401.9 |

In twenty checks at 11,000 buses, none of 366 trials needed the whole grid.
