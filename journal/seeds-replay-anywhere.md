# A seed replays however slowly it runs

## The problem

One seed of `SwitchingOrder` failed under the sanitizers on a busy machine, where it took 238 s. It passed wherever we ran it. A seed that runs differently from one machine to the next makes every seeded test a lottery, and a failure can't be traced.

## The search

We printed the world's next random number at the end of the test, which changes if any event does.

| Guess | Trial | The number |
|---|---|---|
| The processor's instructions, through the signatures' cost or the maths library | Valgrind, an emulated EPYC, and glibc without FMA | The same |
| The number of cores | 1, 2, 8 and 32 | The same |
| The order of pointers | The address sanitizer's allocator | The same |
| The sanitized build | It took 52 s | The same |
| The real clock | `faketime` at 45 times the speed | **Different, with the same failure** |

A breakpoint on `clock_gettime` found the cause. Stores make summaries with an ordinary reader of the archive, and that reader left a failed store alone for 10 s of the real clock. In a slow run, that was about a second of the world's time.

## The choice

The reader now takes its clocks from its owner, and a store gives it the host's. The number is the same at 1, 30 and 100 times the speed. To check a change for this, run a seeded test under `faketime -f '+0 x100'`.

The failure itself was a real bug, which 4 of 80 other seeds showed too. [A report holds from a timestamp](reports-hold-from-a-timestamp.md) has it.
