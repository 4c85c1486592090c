# Liars behind gaps

## The problem

On an overloaded site of three cells, a replay at 20 stations once left a `checked` bus 0.096 pu off. That status promises that no one station can move the bus by 0.02 pu, so we had to know whether one had.

## The hunt

`gaps_sweep` runs an attack on 1,500 buses while random shares of the stations, single copies and whole concentrators are lost. For the worst `checked` bus of each timestamp, it makes one liar after another honest or silent, for as long as the bus stays `checked` and wrong.

| Attack | Timestamps | `checked` values | Over 0.02 pu off | Worst, pu |
|---|---|---|---|---|
| A replay at one station, 500 seeds | 15,000 | 6,076,555 | 0 | 0.005 |
| A shifted clock at three scattered stations, 500 seeds | 15,000 | 5,828,561 | 0 | 0.005 |
| A region's replay, one cell, 20 seeds | 4,400 | 1,032,406 | 1 | 0.363 |
| The same in three cells, 20 seeds | 4,400 | 1,044,636 | 5 | 0.204 |
| The same up to its first half second, 120 seeds | 3,600 | 1,189,546 | 51 | 0.387 |

Every case that it reduced, 20 in all, took exactly two liars. All came in the attack's first 0.4 s, with 62 to 90% of the stations absent. Cells made no difference in kind.
The run on the cluster wasn't kept, so we can't prove that it was such a case.

## The change

The rule for such cases existed: a bus that no tested reading ties to a signed station isn't `checked`. But it waited for two stations to be accused, and on so thin a timestamp no liar need meet an honest station. It now also holds whenever a third of the channels are absent.

The last row then had no wrong value, and 3.8% fewer `checked` ones. Nor had 36,500 further timestamps, with 10.7 million `checked` values. Calm and the storm, which lacks 14% of its stations, aren't touched.

We didn't try applying it at every timestamp. Two liars who also silence the stations round them can always do this, and the status has never promised anything against two.

## Wrong `contested` values in a storm

One storm, seed 13 at 11,000 buses, counted over 1,000 wrong `contested` values in a run. In one process, those that we looked at were all of one bus, whose only station is in the bend and is excluded. It is 0.48 pu off.
Its record says `contested`, with the largest sigma that there is, 0.05 pu, and a loose bound of 2.6 pu. The judge counts anything over six sigmas, but the status and the bound are both true, so we changed nothing.

## One concentrator

With the change, a concentrator that bends all its stations left no wrong value either, among 3.2 million `checked` ones in 10,000 timestamps with the same gaps.
