# `plan` promised anchors that the estimator doesn't give

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| The author of [the circles](fault-hidden-from-one-end.md) | It counted 3,325 anchored buses on ACTIVSg10k, where an estimate has about 1,830. A strategic bus might have no anchor. | It counted every bus that signed data determines. | It runs the estimator on the case's power flow, and adds stations until the strategic buses are anchored there. | `Plan.CountsTheBusesThatTheEstimatorAnchors` |
| A model testing the tools | It signed plain devices, `model stage` took that, and their frames were excluded. | Nothing looked at the address. | It passes them over. `init` and `model stage` refuse them, unless the site has the station so already. | `Plan.SignsNoPlainDevice`, `test_a_model_that_signs_a_plain_device_is_refused` |

It now also chooses by the real rule: a bus's own station, a transformer, a spur, or two views. We had hoped that this would win back the third of the buses that release 0.2 claimed. It wins little, and widens the loose bounds, as it reaches less far.

| A tenth signed: as `init` does, and as `plan --afresh` now does | Anchored | At 345 kV and up | Nine in ten bounded within, pu |
|---|---|---|---|
| Generated, 11,000 | 23%, 23% | 85%, 95% | 0.168, 0.153 |
| ACTIVSg10k | 18%, 20% | 72%, 85% | 0.093, 0.119 |
| case9241pegase | 17%, 20% | 41%, 51% | 0.290, 0.548 |
| case2383wp | 12%, 12% | 80%, 84% | 0.120, 0.185 |

So `init` signs as before. A plan of 82,000 buses takes 60 s and 1.9 GB, where it took 46 s and 0.8 GB. The test of strategic buses had a grid with no plant, where nothing can be anchored. It now has one, and needs a third station.
