# What ending the losses and wrong answers by their causes cost

## The problem

Each fix was measured by itself, on small grids or by counting instructions. Nobody had timed them together at 11,000 buses, where release 0.5 already kept 22 to 24 of 32 cores busy in the storm.

## The measurement

`make bench` ran for 60 s on a quiet machine with 32 cores, with 0cfec84e and 25829d03 in turn. Seed 10 was the warm-up.

| Seed | Median usable age, ms | p99.9 | Skipped; unusable | Estimators' cores | Their Mbit/s in | Wrong values |
|---|---|---|---|---|---|---|
| 10, 0.5 | 138 | infinite | 14; 30 | 11.1 | 1,576 | 1 |
| 10, now | 136 | infinite | 4; 41 | 12.5 | 2,050 | 0 |
| 11, 0.5 | 49 | 69 | 0; 0 | 8.5 | 865 | 10 |
| 11, now | 78 | infinite | 3; 8 | 12.3 | 1,608 | 0 |
| 12, 0.5 | 53 | 173 | 0; 0 | 9.7 | 924 | 0 |
| 12, now | 133 | infinite | 0; 9 | 14.2 | 2,176 | 0, and one flow |
| 13, 0.5 | 47 | 76 | 0; 0 | 8.2 | 856 | 0 |
| 13, now | 142 | infinite | 20; 32 | 12.8 | 2,001 | 0 |

The estimators take in about twice the bytes, where predecessors alone add 8%. So most of that is timestamps being taken over: this is [the storm's slow state](storms-slow-state.md), which 0.5 also fell into with seed 10. The fixes have used up the little slack that kept it away.

## Where the cost is

| Change | By itself |
|---|---|
| Recent moves, and taps that nothing calls fixed | 6.5% more instructions in the storm's check |
| [The trials of disputes](ending-a-dispute.md) | About 2,400 instructions a bus, or 16% of 0.5's budget |
| Predecessors of signed frames | 8% more bytes in the storm and 19% in calm, and a hash for each copy |

## The wrong guess

A tenth more in the check was allowed, as the check is only a sixth of a timestamp's cost. But the system was near a threshold, so a small cost gave a large delay. The next steps are to solve only a dispute's neighbourhood, and to stop takeovers from feeding on themselves.
