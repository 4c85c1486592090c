# Eight signatures at once

## The problem

The proposer and its twin each check 320 Ed25519 signatures a timestamp. With [a table for each key](signature-tables.md) that took 1.9 of the estimators' 8.3 cores at 11,000 buses.

## Options

These are microseconds a signature with cold caches, in two runs of a prototype on a crowded machine.

| Option | Time |
|---|---|
| libsodium | 56, 86 |
| The tables, one at a time | 30, 38 |
| Jobs of 16 that share one inversion | 23, 31 |
| Jobs of 4 in the lanes of AVX-512 IFMA | 9.5, 13 |
| Jobs of 16 in those lanes | 5.7, 7.9 |

We didn't build a batch equation. It gives one verdict for all, so a forger could void every batch, and its edge cases aren't libsodium's.

## The choice

Jobs share an inversion everywhere, and use the lanes where the processor has them. Each signature keeps its own verdict.
The tests put every edge case in changing places among others and compare it with libsodium, and compare the lanes with the scalar code at the limbs' extremes.

A job of 16 now takes about 0.1 ms, which is what waking a thread and being woken in turn costs. So the node's own thread checks a timestamp's signatures if all of them take under 4 ms.
Worker threads still serve a takeover, the first uses of a key, a processor without the lanes, and a site where most stations sign.

## What it gained

In the storm at 11,000 buses, the threads for signatures take 0.13 cores on a processor with the lanes, and the lanes 0.09 more on the nodes' own threads. On one without them, those threads take 1.1 cores.
The change wasn't timed alone on a cluster. Lanes for AVX2 are untried, and so is a twin that checks nothing until it takes over.

An independent review found no fault. It held both the lanes and the fallback against libsodium on 1,000,045 valid, spoiled and edge-case signatures.

## Four at once with AVX2

Many processors lack IFMA, and there signatures were a fifth of the estimators' time. These are microseconds a signature in jobs of 32, with cold caches, on a crowded Xeon. Each is the range of three alternating runs.

| Lanes | Median | Least |
|---|---|---|
| One at a time | 15 to 27 | 14.5 to 24 |
| AVX2, a prototype with its own formulas | 7.8 to 11.4 | 7.8 to 9.3 |
| **AVX2, with the formulas written once** | 12.5 to 13.6 | 9.3 to 10.7 |
| IFMA | 5.2 to 7.7 | 5.0 to 6.4 |

A product of four lanes is about 290 vector instructions, and a signature has 83 sums of seven products. At three instructions a cycle and 2.1 GHz that is 6.7 µs, before the hash.

One template now adds points for all three kinds. The AVX2 numbers carry the bound of their limbs in their type, so a formula that could overflow doesn't compile. That costs about 2 µs against the prototype, in copies that the compiler keeps. I took that for having one formula and a checked bound.

My first version took 12 to 16 µs at the least. Clearing an array and assigning a number had each become a string instruction. The first cost about 2.5 µs and the second about 1.

The tests run every kind that the processor has: against libsodium on signatures and on points with full and empty limbs, and against OpenSSL's big numbers on any limbs up to 2^52.

The rule that the node's own thread checks all signatures is gone: see [reading a timestamp](reading-a-timestamp.md).
