# A twin that waits, and one correction under forgery

## The problem

Counts in release 0.3 showed two whole checks for each timestamp in calm and about 3.4 in the storm, and checks were half of the
estimators' cores. The twin's check is thrown away unless the proposer fails.

## The options

`world_failover 4 14` gives the worst age in simulated time, with solves of 7 to 14 ms. Neither design skipped a timestamp.

| Fault | One site: eager | Waiting | Sites 8 ms apart: eager | Waiting |
|---|---|---|---|---|
| None | 41 | 43 | 69 | 67 |
| Killed | 44 | 45 | 83 | 69 |
| Frozen; can't send | 44 | 51 | 101 | 72 |
| Can't hear | 44 | 54 | 101 | 110 |
| Slow cores or links; throttled; pausing | 99 | 60 | 101 | 113 |
| Two destroyed | 75 | 81 | 131 | 149 |
| Two slow | 105 | 107 | 139 | 180 |

A waiting twin costs up to one solve at a takeover, as expected. I didn't expect it to win any row, and didn't trace why the eager one
reached 99 ms beside a slow replica.

Both stay. An eager twin costs little where a check does, so it is kept for cells of up to 900 buses whose solves take up to 8 ms. The
size has to count: head starts hide most of a solve in calm, so the time that a replica measures says little of its cost.

## What the wait needed

- A prototype with a fixed wait lost its saving on crowded cores, where it made 1.5 to 1.9 first versions. So the margin now rises by 1 ms
  at each needless solve and falls by a 24th of that otherwise. It is capped by the twin's own solve, or a slow proposer would never be demoted.
- The twin gathers no promises during its late solve. They would void a proposal that is only a moment late.
- With W = 80 ms between sites, the wait left the third in line too little time and a timestamp was skipped. The twin is now eager
  wherever two takeovers wouldn't fit the deadline.

In one full-size storm on a crowded machine there were 84 solves and 18 corrections a second, so about 1.1 first versions a timestamp.
Twins were often left out in that run for lack of time, so it doesn't show the wait's gain alone.

## Corrections

A late station's two copies come apart. When a concentrator forges, the second differs from the first, and so made version 3 after an
early version 2. Making every correction wait for the cutoff was tried first, and delayed ordinary ones from under 110 ms to 175. Now only
those with differing copies wait. Such a version also needs no digest for the twin, which may not correct it; that digest was 0.05 cores
and its hash in the full-size storm's profile.

## Not built

A twin could also leave its frames undecoded until it is needed. By that profile it would save about 0.25 cores of 16, and add the decoding
and the signatures to each takeover. It was [built later](reading-a-timestamp.md). Votes that go only to the proposer would save about a fifth of the messages between replicas, and cost a
crossing before the others know what the next timestamp needs.
