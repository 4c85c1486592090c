# When a move is believed

## The problem

One live storm of 60 s at 11,000 buses, with seed 42, had 12 wrong `unchecked` values. Earlier sweeps had found none, but all of them ended about ten seconds into the storm.

So we wrote `storm_sweep`. It has five solvers in turn and one memory that lags by three estimates. A tenth of its timestamps are skipped, and as many are taken over, thin, or so late that the slow stations are in. Our guess was that one of those troubles was the cause, and that was wrong. Over 20 storms of 10 s at 2,000 and 11,000 buses, no value came beyond 3.3 sigmas.

The cause was time. On seed 42's grid, bus 1912 was 0.015 pu off from the bend's start, and its sigma fell from 0.008 to 0.003 pu in 55 s. The usual voltage followed any move by 0.01 pu a minute, which was meant for the daily load curve. That allowance ate a lie of 0.01 pu in 40 s. The live run wasn't logged by bus, so we can't prove that its 12 values were these. With another start time and 150 s, the same grid gave 31 wrong values offline, in 361 estimates.

## The rule

A move that drift could have made, under 0.0033 pu, is followed with a time constant of 20 s. That keeps up with 0.01 pu a minute. A larger move was no drift, and is believed with a time constant of 600 s, so six sigmas cover it for 11 minutes whatever its size. While 2% of the stations are accused, it isn't believed at all.

Fresh grids then showed two more ways to lose a lie. Both were in the *peak*, which is the bus's largest recent move.

| What happened | Change |
|---|---|
| A false station was mostly excluded. The peak faded meanwhile, and the station slipped through just when the swing took its lie back. That gave 5.1 sigmas. | A peak fades only while the bus has a value. |
| A real step of 0.018 pu, probably a tap's, took back a lie of 0.02 pu for 40 s. That gave 13 wrong values on one grid of 20. | While that many are accused, a peak fades in 60 s and not in 5. |

All these runs are `storm_sweep --seconds 120 --every 23 --calm 5`, at 11,000 buses.

| Seeds | Code | Wrong values | Worst, in sigmas | Sigmas over 0.005 pu |
|---|---|---|---|---|
| 3001 to 3020 | Before | 5 | 8.1 | 10.42% |
| | The rule alone | 0 | 5.1 | 10.96% |
| 5001 to 5020 | And the first change | 13 | 9.3 | 10.66% |
| 5012 | The same | 13 | 9.3 | 10.03% |
| | Peaks fade in 60 s | 0 | 3.9 | 10.15% |
| | Peaks never fade in an attack | 0 | 2.9 | 10.27% |
| 6001 to 6020, which had no part in the design | Before | 1 | 6.3 | 10.35% |
| | All three | 0 | 4.8 | 11.18% |

With the rule alone, the share of wide sigmas in ten calm minutes on 2,000 buses rose from 0.19 to 0.45%. In storms of 20 minutes on 1,000 buses it rose from 20 to 26%.

## Options that we didn't take

| Option | Why not |
|---|---|
| Peaks that never fade in an attack | At a site where 2% of the stations are always bad, one short circuit would leave wide sigmas for good. |
| Believe nothing while two stations are accused | Every large site has two bad ones. |
| A second, patient usual voltage that counts for less | Not built. It would probably widen fewer sigmas, but it adds a phasor for each bus to the check and to the stored steps. |
| Hold back only moves that came in one timestamp | Not built. It leaves ramped lies as they were. |

## What is left

A lie that a real step takes back for minutes still gives a wrong value. The frames are then just those of a lie that has ended on a grid that didn't move. Likewise, a steady lie outside a broad attack is believed after 11 minutes, as it reads like a real step.

At a site where 2% of the stations stay accused, a bus that really steps keeps its wide sigma until they are mended.

With one timestamp in 61 and only 2 s of calm, the sweep gives wrong values. We put that down to solvers that first look after the lie has begun, since 30 s of calm ended them.

## Usable estimates on bad days

With a short circuit, a swing of 8°, twelve trips and reclosings, and an island that rejoins, none of 1,040 estimates on four grids of 11,000 buses was unusable or had a wrong value. That was `checks_bench`, and not real processes. An unsigned island above 1.3 pu still makes a grid of 1,000 buses unusable.

We couldn't reproduce the live storm's rare estimate that is unusable for dark buses alone. Offline, seed 12 loses 13.5 buses on average, of about 50 that are allowed, and none of 514 estimates was unusable. With 0.5% of the stations absent it loses 32. So a lack of channels that is still under the judge's 1% may be enough, but that is only a guess.
