# The time that a build takes

## The problem

Release 0.3's program has 432 sources, and its build time was spread evenly over them. A command of 20 lines took 16 s, all of it in the
headers of CLI11, fmt and the JSON library. CI compiled the product four times, and every change to a common header cost most of a whole build.

## What was tried

A review's first trials, one run each:

| | Before | After |
|---|---|---|
| Ten sources of the store as one unit | 89 s | 30 s |
| Ten commands as one unit | 149 s | 22 s |
| Five sources with precompiled standard headers | 38 s | 33 s |

Precompiled headers save only the parsing, and the time goes into instantiating and optimising the same templates again. So they were dropped.

Then the whole program, `meridian`, on 32 cores with GCC 12, one run each. Processor time is user and system together.

| | Processor time | Wall time |
|---|---|---|
| 2178655a | 42.6 min | 104 s |
| Batches of ten, with an empty cache | 17.8 min | 89 s |
| The same commit in a second checkout, from the cache | 0.6 min | 14 s |

The tests and benchmarks take another 16 minutes of processor time. The wall time fell little, as the longest batches take 35 s and the
console's bundle makes the last two folders wait for the others.

## The choice

Batches of ten, and ccache with the checkout's path left out of the objects. The solver keeps its separate units, as its kernels were tuned that way.

- A change to one source now recompiles its batch, which takes up to 37 s where the source alone took up to 16 s.
- About 60 file-local names collided. CMake batches by position, so a new file can bring two old ones together; hence the names were made
  unique within each whole target, and not only within today's batches. Each command has a namespace of its own.
- clang-tidy still reads each source alone, from a second build folder that is configured and never built. So a missing include is still found.

## CI

With builds and linters first, and then each suite in turn, CI took 1,510 s on 32 cores. The Python suites mostly wait, so the linters and the sanitized tests now run beside them at idle priority.
In a first run beside other work, the linters took 637 s and the sanitized build and tests 1,198 s. So the sanitized tests now set CI's length, and the aim of 15 minutes is missed.
Release 0.1 is no longer built. The 38 timed tests have a stage of their own at the end, which takes 76 s.

## One queue of Python tests

Release 0.5's CI took 31 minutes. It built two old releases, ran the cluster tests four at a time and then the lab's, and had clang-tidy read 939 sources singly.

| Change | Before | After |
|---|---|---|
| One old release is built, not two | About 75 core-minutes, by a review's estimate | 36 s from a warm cache |
| One queue: four cores have one cluster test or four of the lab's, and the sites are in memory | About 23 minutes, by the same estimate | 14.4 minutes, beside the sanitized build and other work |
| clang-tidy reads the unity batches | 130 core-minutes | 177 batches, with the other linters, in 558 s at idle priority |

The batches hide a missing include until the batches shift, and the build then fails. The fuzz targets still borrow their flags from a folder that lists each source alone: with only batches there, they found no headers.
A first whole run took 29.5 minutes on a machine that had other work too. The sanitized build and tests, at idle priority, took 27 of them.
