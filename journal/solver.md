# A solver of our own

## The problem

The set of measurements differs at nearly every timestamp, so each needs a new factorisation. The checks also need
every variance and leverage, and exact observability. A prototype took 13 ms for all that at 10,000 buses. The
libraries take 3 ms for the bare solve and give none of the rest. We aimed at a bare solve three times as fast as
theirs, and a whole checked timestamp on 8 threads no slower than it.

**Neither aim is met at 10,000 buses.** The bare solve is about twice as fast (3.1 times at 82,000 buses), and the
checked timestamp takes 1.9 to 2.7 times the libraries' bare solve. [docs/solver.md](../docs/solver.md) has the table.
All times below are from a crowded 32-core guest, on ACTIVSg10k unless said otherwise, so read them as ratios.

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

**Two kinds of column.** 82% of the columns have at most 8 entries under the diagonal, but only 14% of the arithmetic.
They run through unrolled code, sorted by height and length so that branches are predicted. Radial parts are just
the shortest of these, so we did not eliminate them separately. The rest form dense blocks with vector code.

**Tasks own their memory.** Each part of the elimination tree has private copies (ghosts) of the entries above it,
about 14% more entries. No lock is needed, and the order of every sum is fixed by the model, not by the threads. We
also gave up fused multiply-add, so that all vector widths give the same bits.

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

## Options tried for the bare solve

| Option | Result | Kept |
|---|---|---|
| First version: index lists, dense blocks a column at a time | 1.8 to 2.0 times Eigen's speed | |
| 4×4 tiles for dense blocks, and prefetching | 2.0 to 2.1 | yes |
| Byte offsets, vectors in substitution and assembly, forward substitution within the factorisation | 2.2 to 2.5, where the version before gave 2.0 to 2.25 | yes |
| [Prefetching each row's value](../experiments/solver-row-prefetch) | 2.46, 2.24, 2.20 with it; 2.22, 2.25, 2.22 without | no |
| Huge pages for the whole process | 2.03, 2.14 with them; 2.06, 2.14 without | no |
| AVX2 in place of AVX-512 | medians within about 10% | chosen at run time |
| [Nested dissection](../experiments/solver-nested-dissection) | 579,000 multiplications against 426,000, and 5 stages against 3; complete solve at best 2.05 ms against 1.83 on one thread, 1.09 against 1.04 on eight | no |

We expected 0.45 ms from counting the arithmetic, and then blamed cache misses for the gap. Prefetching and huge pages
say that this was mostly wrong. Assembly was the largest part, at over 40% before it had vectors. Every contender
pays for assembly, so it caps the ratio on the sparser grids. Not tried: one record for both ends of a branch, 16-bit
indices, and an ordering by least fill.

## Where the checked timestamp goes

One timeline at 11,000 buses on 8 threads, 6.4 ms in all: 0.7 ms to take in the readings, 4.0 ms for the signed
solve's two passes with the full solve beside them, and 1.7 ms for statuses. The solver accounts for under 2 ms of that
path. Eight threads only halve a solve: the top of the tree and observability are serial, and each sweep moves the
data between cores.
