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

## The loop that was still there

After [the fixes that followed release 0.5](cost-of-ending-causes.md), every storm was in the slow state. We traced each timestamp's close, solve and decision, and each stage of the check. There were two causes. The check had become 10 to 19 ms slower, which that entry explains, and the timetable turned slow solves into more work:

- The third in line had to begin two solves and a margin before the deadline. So the slower the solves, the earlier it began. From about 48 ms, all five replicas began before the proposer could have finished.
- An overdue twin didn't wait, even if its own frames had only just come.
- A twin that had won once solved everything for half a second, however often it then lost.
- A replica that asked for one slot's frames went on getting that turn's for half a second. That was the doubling of the bytes.
- Over 30 ms there was no signed head start, which made the solves 3 ms longer still.

**The invariant is now that a late timestamp doesn't make the next ones late.** A replica that is heard gets one and a half of our own solves before we stand in, and the twin counts its wait from its own close. Needless work makes a replica wait longer: a twin's eagerness ends at its first loss, and a later replica stops asking for the frames and keeps to the last moment for 2 s. A silent replica is replaced as quickly as before, and cheap solves keep the old timetable.

`tests/replica/slow_state_test.cpp` makes every replica slow, with no other fault. The seeded world had shown the loop all along, but nobody had tried such solves in it. Each cell gives the range over three seeds, before and now.

| Solves, ms | Solves a timestamp | Readings | Frames taken in, where calm has 28 | Median age, ms |
|---|---|---|---|---|
| 20 to 40 | 1.00 to 1.02; 1.00 | 2.0; 2.0 | 30; 28 to 29 | 45 to 50; 46 to 49 |
| 28 to 55 | 1.08 to 1.15; 1.08 to 1.10 | 2.0 to 2.1; 2.0 | 34 to 43; 30 to 31 | 56 to 63; 57 to 63 |
| 35 to 70 | 1.52 to 1.54; 1.00 to 1.02 | 3.5 to 3.7; 1.2 to 1.4 | 70; 29 | 97 to 100; 68 to 71 |
| 40 to 80 | 1.38 to 1.40; 1.00 | 3.5 to 3.6; 1.0 | 70; 28 | 111 to 114; 74 to 77 |

The worst ages of `world_failover` are below, with skips in brackets. They were taken before the head start was changed.

| | `4 14`: before | Now | `3 40`: before | Now |
|---|---|---|---|---|
| One site: frozen | 71 | 49 | 94 | 106 |
| Killed | 44 | 45 | 118 | 141 |
| Slow cores | 102 | 59 | 182 | 173 |
| Two slow | 105 | 103 | 225 (9) | 225 (9) |
| Sites 8 ms apart: slow links | 114 | 127 | 177 | 173 |
| Two slow | 146 | 187 | 225 (3) | 225 (23) |

The last row is the price: two slow replicas between sites cost more. At first a replica that had stood in for nothing didn't do so at all for 2 s. That gave 206 ms and 27 skips there, and a skip with one replica's slow links.

### What else was measured

These are single runs of 13 to 16 s on 32 cores. The host's other tenants moved the median by more than most of the changes did.

| Change | Result | Kept |
|---|---|---|
| No takeovers at all, to size the loop | Median 67 ms against 96, and no unusable estimate against nine. 1,036 Mbit/s against 1,502. | No |
| The rules above | 1,050 to 1,160 Mbit/s in every later storm, however busy the host | Yes |
| The signed head start at any speed | The check took 30.9 ms against 34.5 | Yes |
| Four solver threads, or eight | No better than six | No |
| A twin that reads frames only once they are overdue | 0.6 to 0.9 fewer cores, with medians of 49 to 71 ms | No. It can't correct for a frozen author. |
| No corrections | 2 to 2.5 fewer cores, and 5 ms less | No |

We first put a median of 49 ms down to the twin that doesn't read, and then to the head start. That run had merely met no dispute that needed the whole grid.

### The unusable estimates

Nearly all lacked channels that had been sent in time, and so had dark buses. No datagram was dropped. In the five that we traced, with this code or release 0.5, dozens to hundreds of that timestamp's frames reached or left their concentrators late, while the host was taking processors away. The likely rule is that a slot doesn't wait for one concentrator alone, since it may be lying, while the storm's owned concentrator has the other path. That wasn't proved. A few others had only dark buses, and weren't explained.
