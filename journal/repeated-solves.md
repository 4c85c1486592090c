# Making a storm's repeated solves cost less

## The problem

A storm's check had to fall to about 8 ms, with none much over 15. Its numerical half took about 19 of 40 ms on one
thread, and 7.4 of 17.4 ms of the critical path on four. All times here are for 11,000 buses on a shared Xeon guest,
whose speed varied by a factor of 1.7 between runs. Most come from timers round each step in `checks_bench`.

The bench reports 1 to 5 rounds, but there are more solves than that. Sixteen grids made 5 to 11 in a timestamp, on
average:

| Solve | Nodes | How many | One thread, ms |
|---|---|---|---|
| The signed part's flows, and then its state | 5,600 | 2 | 1.1 each |
| The signed part without its disputed rows | 5,600 | 1 to 3, and more in an attack's first timestamps | 1.2 each |
| The first full solve | 12,200 | 1 | 3.0 |
| After a blame, with taps held, with them released, or after a doubt on a branch | 12,200 | 0 to 3, and 8 or more at a bend's start | 1.9 each |

A repeated solve changes 1 to 25 rows. It factored only their tasks already, in 0.2 ms. But it decided observability
for the whole grid, in a serial 0.35 ms, and then inverted the whole tree.

## The limit

The full pattern has about 70,000 entries. Its factor takes 455,000 complex multiplications, and the selected inverse
twice as many. The signed part's takes 158,000.

| Step of a full solve | Million instructions, AVX2 | Ms from cold caches | Ms with the task in L2 |
|---|---|---|---|
| Clearing | | 0.24 | 0.07 |
| Assembly | 2.2 | 0.36 | 0.31 |
| Factorisation | 3.5 | 0.65 | 0.57 |
| Selected inverse | 5.8 | 1.06 | 0.93 |
| Buses, residuals and redundancies | 3.1 | 0.55 | 0.40 |

- **Bytes.** The sweep down moves about 8 MB. A hot cache saves only a fifth, so memory is not the limit.
- **Instructions.** The arithmetic and its loads alone would be 1.1 million for the factor and 2.2 for the inverse,
  without fused multiply-add. The rest is mostly gathering and scattering by index. So the kernels are within a
  factor of 2.6 to 3.2 of a bound that no sparse code reaches.
- **The tree's critical path.** A repeated solve goes up through a leaf task, a middle one and the root, in 0.10, 0.03
  and 0.05 ms. It comes down in 0.055, 0.05 and 0.19. That is 0.48 ms with any number of threads.

So we left the kernels, and removed what was done beside them and the solves that weren't needed.

## What each change gains

| Change | By itself |
|---|---|
| Observability is kept, and worked out again only in the pockets that a change touches | All of a storm check's analyses take 0.35 ms in place of 2.8. Each full solve's serial part is about 0.33 ms shorter, and the head start that hid some of it is deleted. |
| The first full solve is factored beside the sides, on the guess that they take out what they did last time | On four threads, from the sides' end to the first solution takes 0.77 ms in place of 1.55, of which about 0.15 is the first change's. It costs a copy of the problem, and a second factorisation of the tasks in which the guess was wrong. |
| The solution is set aside while taps are held, and taken back | Releasing them takes 0.19 ms in place of 0.73 on four threads, if nothing was blamed meanwhile. Three of eight grids held taps in nearly every timestamp, and a fourth in 43%. It costs about 3 MB. |
| The residual test's loops over zero injections, tap changers and fixed taps are shared out, and most idle branches are cleared by their two rows alone | About 0.15 ms in place of 0.3 on four threads, from single timelines. No gain on one thread. |

The guess was exactly right in about 45% of a steady storm's timestamps, and mostly within ten rows otherwise. The
sweep down is wasted unless it is exactly right, so that runs ahead only after three right guesses in a row, as in calm.

The estimates of 20 fresh storms, with 45 timestamps each, had the same digests before and after, and so the same grades.

**Kept observability loses where much changes.** With a fresh 5% of the stations absent at each timestamp, a full
analysis takes 0.30 ms in place of 0.15. With 0.3% it takes 0.06 in place of 0.09. An earlier
[trial](solver.md#the-second-design-four-at-a-time) of following the gaps lost for the same reason: its reads wait for each other. It
began afresh at every solve, where this one begins from the last answer, and real gaps last.

## What failed

| Idea | Result |
|---|---|
| Eleven other scores for the ordering, such as fill over the number of twin nodes | At best 1% fewer multiplications, and 3% less time |
| More zeros in dense blocks, or short columns of up to 12 entries | From 2% quicker to 4% slower |
| Twice as many leaf tasks | On four threads a repeated solve is 4% quicker, and the signed solve 7% slower. On one, a full solve is 7% slower. |
| Keeping each leaf task on its thread | No change, even with 2 MB of L2 for each core |
| Fused multiply-add | Lost in the noise, as before |
| [A narrower loop in the inverse](../experiments/solver-narrower-inverse) | 3% of its instructions |
| Blanking unobservable buses inside the sweep, and keeping the lists of pins | More instructions, and no quicker |
| Looking for absent rows only among those that the caller marks | 0.03 ms a solve. But a caller that left one unmarked would get a wrong answer silently, so it was taken out again. |

We expected the signed part to fall into small islands, so that a dispute would touch only a few. Nearly all of its
observable buses are one island of about 3,200.

## What stands in the way

On six quiet threads, seed 12's check took a median of 9.3 ms and at worst 15.9, with other changes of the same day. A
repeated solve took 0.6 to 0.75 ms there, against the tree's 0.48, and its test 0.15. One of the slowest timestamps had
nine full solves, which took 6.1 of its 15 ms.

We had guessed that a changed row moves the whole grid, through the stiff lines. It doesn't. In the samples from eight
storms, a repeated solve moved at most 1,500 buses by over 0.0001 sigma, and at most 320 by over 0.01. So most of each
sweep down changes nothing that matters, and could be skipped within a tolerance. We didn't build that, for three reasons:

- `replay` works an estimate out again from its findings in one solve, and must get the same bits. So the last solve
  can't depend on the way to it, and nobody knows beforehand which will be the last.
- A stiff branch's variance is a difference of three covariances that agree to six digits or more. A new one beside two
  old ones would give nonsense.
- The path through the root stays, so with six threads it would save processor time but hardly any wall time.

A low-rank update has the first of those faults too, and still reads the whole factor and all rows for each changed row.

One grid of 34 needed the step of refinement in most of its full solves, at 1.4 ms each on one thread. The storm's gaps
left two of its buses a variance of 60 pu². We left that.

So what is left to gain is in the number of solves, which the rules for blame and quarantine decide.
