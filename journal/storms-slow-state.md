# The storm's slow state

## The problem

In [half of the storms](storm-on-one-machine.md) at 11,000 buses the median age rose from 45 ms to between 100 and 140, and stayed there. We printed each second's median and worst age beside the replicas' counters.
The change came within a second, most often at an attack's start, and was in three runs of four.

## What we tried

Each pair of rows ran alternately on one 32-core machine, with the same seeds. A star marks a run in which the host kept the guest's processors waiting for over 10 s in all. Such runs are slow whatever the code.

| | Code | Median ages, ms | p99.9, ms |
|---|---|---|---|
| 1 | As it was | 136*, 127, 100, 43 | infinite*, 199, 188, 60 |
| 2 | No demotion unless the rest have room | 56*, 112, 44, 43 | 172*, 195, 94, 75 |
| 3 | Row 1, but no wait for stations that are always late | 148*, 71*, 47 | infinite*, infinite*, 141 |
| 4 | Both | 49*, 47, 47 | infinite*, 120, 178 |
| 5 | Both | 129*, 48*, 44 | infinite*, 187*, 64 |
| 6 | And a solve stops once its timestamp is decided | 62, 46, 44 | infinite, 127, 64 |
| 7 | All three | 142*, 164*, 47 | infinite*, infinite*, 135 |
| 8 | And another's timestamp waits for a replica's own turn | 72*, 56, 131* | infinite*, infinite, infinite* |

## What we learnt

- **Our first guess was only part of it.** We blamed demotions, of which slow runs had 20 to 31. With two replicas demoted, three have 50 ms for each turn and its correction. Row 2 had none, and two of its runs still turned slow and stayed so.
- **What held the state was a wait that we had added for correctness.** One slow run sat at 98 ms with solves of 27 ms, so solves began at about 70 ms. That is when the storm's delayed stations arrive. Once one late first version had taken them in, the next timestamp saw 288 stations
  that had "just fallen silent", and waited for their last words until their frames came. It then took them in too. A replica now keeps, for each station, since when its slots have closed on time without it. After that, no run on a quiet host stayed slow for over 4 s.
  The seeded simulation shows the wait, but leaves it by itself within a few timestamps, so the test is of the rule alone.
- **A twin's needless solve was passed round the cell.** It made that replica's own turn late, which started the next twin. Stopping it at the decision shortened the slow spells in row 6, but the host was also kinder to that row.
- **The last rule is unproven.** The host was too noisy to tell rows 7 and 8 apart. We kept it because a turn can no longer queue behind a solve that is likely to be needless. In `world_failover 4 14` it skips nothing, and at one site no worst age is over that of [the waiting twin](waiting-twin.md).

## What is left

The storm takes 21 of the machine's 32 hardware threads. When the host takes a few more, solves go from 20 ms to 40, twins and third replicas read more, and the age often stays over 100 ms for the rest of the run. We could not tell how much of that is the host, and how much a loop that is still there.
On a quiet host, p99.9 is set by the dozen timestamps at a bend's start, whose checks take up to five solves and twice the time.
