# Checking the promises from outside

## The problem

Unit tests and the seeded simulation share their authors' assumptions, and run on tiny grids. We wanted a check that knows
only the manual, and sees what a station and a subscriber see at full load.

## Options

| Option | Why not, or why |
|---|---|
| Subscribe through the client library only | It hides a gateway's repeats and disorder. Raw feeds found both, so they are recorded beside it. |
| Drill on one machine | Quick to set up, but a kill loses no unsynced write, and at 11,000 buses the faults overload 32 shared cores. Kept for small sites. |
| Drill on separate machines | Real power cuts, partitions and clocks, for about 120 cores. Used for the published results. |
| Check on the recorder's machine | 7 minutes on 8 cores for a record of 5.5 minutes, after copying 9 GB |
| Check each simulator's frames where they are | Under 2 minutes for a record of 6.5, since only a table of times is copied. Chosen. |

## Rules that were wrong

- **A repeated correction was excused** on a feed that had resumed, because the manual said so. The promise was no gap or
  repeat. The feed got a *resume* message, and the excuse went.
- **Blank estimates passed.** After a majority came back, 54 estimates left most buses without a value and broke no rule. Each
  estimate is now held to being usable, against the stations' own record.
- **"No bus goes dark" compared all unobservable buses with the calm phase's most.** It tripped in five phases, by 4 to 27
  buses, with exactly the same stations missing: exclusions around an attack change with time. It now counts the
  buses that missing or refused frames leave undetermined, against the lower of calm and the two seconds before. The rule on usable
  estimates covers readings that fail a test.
- **The backfill was mostly absent.** The scenario's outage began before most stations had connected, and a simulated station
  measures nothing until then. In one run about 40 of 320 backfilled. The scenario now starts 6 s after the simulator.

## Every run at size

All were under attack, with W = 80 ms. Each ran once. Separate machines means 24 to 28 virtual ones in three sites.
[The manual](../docs/promises.md) has the latest, whose concentrators had 56 cores where earlier ones had 36.

| Code | Where | What broke |
|---|---|---|
| Before `60b8119` | 11,000 buses, separate machines | Version 1 after 2 (55 of 3,451). A value that only excluded zero injections determine (2 of 975,995). 59 first records up to 205 ms late as a partition healed. 75 skips after two machines were lost. |
| `8ed59f6` | 3,000 buses, one machine | Nothing, but for the 54 blank estimates |
| `8ed59f6` | 11,000 buses, one machine, two drills | 61 skips with one node of each role lost; about 300 after a lost majority; 82% skipped after a total restart. Neither site was whole when stopped at 150 s, so the archive wasn't read. |
| The same, with stores at full priority | 11,000 buses, one machine | 28% skipped after a total restart; not whole at 150 s |
| `dd529f5` | 11,000 buses, separate machines: full disks, damage, exports | With all five disks full, 70 skips; 11 more and 16 blank estimates once there was room |
| `dd529f5` | The same: power cuts, partitions, clocks | No safety rule. 19 skips 3 s after two machines were lost. As a partition healed, 13 first records up to 22 ms late at the client, and 16 blank estimates. 33 thin estimates and 15 skips just after the recovery from a power cut. 266 late records on one gateway's full feed, in bursts, some with no fault on it. |
