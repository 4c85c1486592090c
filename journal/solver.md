# A solver of our own

## The problem

The set of measurements differs at nearly every timestamp, so each needs a new factorisation. The checks also need
every variance and leverage, and exact observability. A prototype took 13 ms for all that at 10,000 buses. The
libraries take 3 ms for the bare solve and give none of the rest. We aimed at a bare solve three times as fast as
theirs, and a whole checked timestamp on 8 threads no slower than it.

**The first aim is met.** The second took [work on the checks](checked-timestamp.md). [docs/develop/solver.md](../docs/develop/solver.md) has the table. All times below are from
a crowded 32-core Zen 5 guest, where they vary twofold between runs. Each comparison was made within one process, the
contenders taking turns, unless it says otherwise. Read them as ratios.

## What the prototypes had ruled out

These were not measured again.

- Observability by a prior, by matching or by pivot thresholds: each mislabelled hundreds or thousands of buses in
  800 timestamps.
- Exact zero injections as heavy rows: a sigma of 1e-4 spoiled 81 of 4,000 timestamps, against 2 as constraints.
- Low-rank downdates: no faster, and 36 to 58% of removals lose rank.
- Vectors across timestamps: twice the throughput, for 117 ms of waiting.

## Decisions

**Two forms for zero injections.** With model error a zero injection has a sigma of at least 0.001, like a current.
It is then an ordinary row and needs no multiplier. Only textbook WLS pays for constraints.

**Two kinds of column.** Over 80% of the columns have at most 8 entries under the diagonal, but little of the
arithmetic. Radial parts are just the shortest of these, so we did not eliminate them separately. The rest form dense
blocks.

**Tasks own their memory.** Each part of the elimination tree has private copies (ghosts) of the entries above it. No
lock is needed, and the order of every sum is fixed by the model, not by the threads. We also gave up fused
multiply-add, so that all vector widths give the same bits.

**Refinement only when needed.** It was two of a solve's four sweeps. Once the variances are known, the rounding
error can be estimated for nothing:

| Largest error before refinement, in sigmas | Estimated | Found |
|---|---|---|
| 11,000 generated | 9e-6 | 8e-6 |
| ACTIVSg10k | 2e-5 | 4e-5 |
| case9241pegase | 1e-4 | 4e-5 |

The first limit, 0.002 sigma, let an error of 0.0015 sigma through in a long comparison with the reference, whose
tolerance is 0.001. It is now 0.0003.

**Dormant zero injections.** With a tenth of the stations signed, the signed solve took as long as the full one,
2.6 ms. More than half of that was exact elimination among zero injections that no signed data could make useful.
They can't simply be dropped, because an open branch can make one useful. They now sleep until a branch changes in
their region, and a second, smaller pattern serves while none is in use: 0.9 ms.

**A floor under the multipliers' pivots.** A comparison with the reference on 27,000 random problems found three, all
with exact zero injections, in which one bus's variance was 2 to 15% off. Some constraints there follow from the
others, so the last one's pivot was the slack, 1e-16, and the error fell in step with its reciprocal. A larger slack
would loosen every constraint, so only such a pivot is raised. Of 24,000 problems with constraints, a floor of 1e-12
left two with a variance off by 5e-13 and 1e-13 pu², and 1e-13 leaves the second of those.

## The first design: a row or a column at a time

| Option, on ACTIVSg10k | Speed over Eigen's | Kept |
|---|---|---|
| Index lists, dense blocks a column at a time | 1.8 to 2.0 | |
| 4×4 tiles for dense blocks, and prefetching | 2.0 to 2.1 | yes |
| Byte offsets, forward substitution within the factorisation | 2.2 to 2.5, where the version before gave 2.0 to 2.25 | yes |
| Prefetching each row's value | 2.46, 2.24, 2.20 with it; 2.22, 2.25, 2.22 without | no |
| Huge pages for the whole process | 2.03, 2.14 with them; 2.06, 2.14 without | no |
| [Nested dissection](../experiments/solver-nested-dissection) | 579,000 multiplications against 426,000, and 5 stages against 3; complete solve at best 2.05 ms against 1.83 on one thread, 1.09 against 1.04 on eight | no |

With this design, solving was about half of an honest checked timestamp at 11,000 buses. In `checks_bench --absent 0.05`, at a load
average over 100, that timestamp took a median of 15.1 ms on one thread (worst 25, processor time 15) and 7.6 on four (13, 24).

From the two rows on memory we concluded that cache misses didn't matter. That was wrong: see below.

## The second design: four at a time

A solve repeated at once was hardly quicker than a cold one, 1.03 against 1.28 ms, so we took the count of instructions
for the limit: 28 cycles to assemble a row. Rows and short columns now go four at a time, one in each lane of a vector.
The two currents of a branch share a lane, and a diagonal entry lies beside its right-hand side, so that one store
serves both.

**At first that gained nothing.** A solve is several times the size of a core's cache, and the shared cache belongs to
the neighbours, so the repeated solve had been cold too. Both limits had to go. Medians at 11,000 buses:

| Step | Result | Kept |
|---|---|---|
| Four at a time | Bare solve 1.82 ms against the first design's 1.95; complete 4.2 against 3.8 | yes |
| Prefetching every stream, the forward ones too | 1.49 and 2.8 | yes |
| Prefetching each row's value and result, 64 rows ahead | Bare solve 1.38 to 1.05 ms; on case9241pegase 1.08 to 0.77 | yes |
| Huge pages for the solver's own arrays | A cold stream reads at 26 GB/s against 10. In the solve, across processes, lost in the noise | yes |
| Least fill for each entry, in place of minimum degree | Multiplications: 338,000 against 426,000 on ACTIVSg10k, 151,000 against 177,000 on case9241pegase, 4.5 against 6.3 million at 82,000 buses, with 18 to 62% less on the longest chain. Plain least fill: 359,000, 153,000, 4.8 million. The libraries get the same order | yes |
| A few zeros to make dense blocks wider | 4% | yes |
| Fewer, larger tasks | 10% at this size and 17 to 30% at 4,000 buses, on one thread | yes |
| Waking the helpers while observability is decided | Complete solve 1.66 to 1.43 ms on 4 threads, 1.53 to 1.26 on 8, for 11 and 23% more processor time | yes |
| How long a helper on standby looks for work: 60, 150, 250 or 500 µs | Checked timestamp on 4 threads 6.8, 6.2, 6.4, 6.1 ms, for 21, 21, 23, 24 ms of processor time; on 8 threads 5.9, 5.2, 5.2, 4.8 for 28, 31, 34, 36 | 500 |
| Huge pages for the whole process, the libraries included | Across processes, bare solve 3.0 and 4.0 times as fast as theirs, against 3.1 and 3.6 | no |
| Fours of columns up to 12 or 16 entries long | No change | no |
| Keeping rows that share a bus apart, so that their sums don't wait for each other | No gain, and report of residuals 10% slower | no |
| Fetching all of a task's rows at its start | 1.18 ms against 1.05 for 64 rows ahead | no |
| [Fetching the next task during this one's arithmetic](../experiments/solver-fetch-next-task) | 1.09 ms against 1.05 | no |
| [Fused multiply-add](../experiments/solver-fused-multiply-add) | Across processes: bare solve 0.75 and 0.76 ms against 0.77 and 0.73; complete 1.57 and 1.60 against 1.78 and 1.63 | no |
| [Keeping each task on its thread](../experiments/solver-task-affinity) | 1.30 ms against 1.26 on 8 threads, tried together with a wider wake-up | no |
| [Observability from the gaps](../experiments/solver-observability-from-gaps) | 0.24 ms against 0.17 | no |

Prefetching rows seemed useless this time too, until we found that GCC drops the call of a function that does nothing
but prefetch. The first design's trial had such a function, so it probably measured nothing.

A read of a whole vector that was just written in parts takes 15 cycles here, and such reads don't overlap. The
inversion therefore writes its scratch square only in whole vectors.

Not tried: 16-bit indices (a tenth of the bytes), and fronts kept in registers.

## Where the time goes now

A complete solve at 11,000 buses on 8 threads is about a quarter observability, which is serial, and a quarter the top
of the tree. The tasks also take half as long again as on one thread, as rows and results move between cores. So eight
threads halve it, and four do nearly as well. At 82,000 buses solves need the step of refinement: the error before it
reaches 0.001 sigma.

The solver's three solves are about a third of a checked timestamp's processor time. The rest is spread over the checks,
with no function above 5%, so no change to the solver alone can bring the timestamp down to the libraries' bare solve.

## Under the sanitizers

With every step copied into every kernel, `factor.cpp` had not compiled after 160 s with all checks on, so two files went without
six of them. Sanitized builds now leave the steps as functions. The two compile in 65 s with every check, against 47 s without those,
and the sanitized solver runs half as fast.
