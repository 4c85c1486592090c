# The dearest timestamps are at an attack's start

## The problem

The headline is the fourth-worst of 3,600 timestamps. In the storm the worst checks came just after the scramble began, and just after the bend did. We counted the full solves of each timestamp at 11,000 buses, with five solvers in turn and one memory.

- A steady timestamp took one to five, by seed. The bend's first took up to ten: four rounds, each with a second solve for held taps, one solve to release the taps, and one for doubted branches.
- A row goes into quarantine at its second conviction, and each replica kept its own count. So **ten** timestamps were that dear, and the fourth-worst was always one of them.
- A replica solved the case's grid for its trials' yardsticks at its first dispute. Live, grading then took 12 to 19 ms in place of 5, on each of the five.
- On one seed of four, one channel needed the whole grid for its trial. That was two more solves in 42 of 300 timestamps.

## The limit

Nothing can be known of an attack before its first timestamp, and a quarantine takes two. The second one's result is ready about 42 ms after its time, when the third has already closed. So three timestamps must be dear, and the p99.9 of a minute leaves out just three.

## The options

| Option | Outcome |
|---|---|
| Fewer rounds before a first version | Not built. What still fails has its buses withheld, and the storm's estimates already lack up to 37 of the 49 that they may. |
| Learn the others' convictions from their findings | Not built. Findings don't say which rows were spared as a signed channel's opponents. And a zero injection in quarantine has the same finding as one newly blamed, so replicas would hold it for ever. |
| Each proposer tells the others what its rounds convicted | Chosen. It is one small message, and none if nothing was found. A lost one costs only solves. |
| The same for a bend found by its injections | Not built. Its stations can't be held without the flags at its fringe. |
| Make all trials after the proposal | Not built. Most disputes under attack are new, and [honest stations stay flagged for longer](ending-a-dispute.md#the-cost) if those wait. |
| Make only the trials on the whole grid after the proposal | Chosen. A pass clears the channel at that solver's next timestamp, unless it has been contradicted since. The findings say all, so `replay` needs nothing new. |

## Each change by itself

These are the full solves of the 12 dearest of 240 timestamps, from 3 s to 7 s. Only the lessons differ.

| Seed | Each replica alone | With lessons | Mean, before and after |
|---|---|---|---|
| 11 | 8 6 6 6 4 4 4 4 4 4 4 4 | 6 6 4 4 3 3 3 2 2 2 2 2 | 1.73, 1.59 |
| 12 | 10 10 10 7 7 7 7 7 7 7 6 6 | 10 7 7 6 6 6 6 6 6 6 6 6 | 3.12, 2.74 |
| 13 | 9 9 9 7 7 7 7 7 7 7 6 5 | 9 7 7 5 3 3 3 2 2 2 2 2 | 2.17, 1.87 |
| 14 | 3 3 3 3 3 3 3 3 3 3 2 2 | The same | 1.10, 1.10 |

Counting only convictions within 20 or 40 ms of each other, in place of 250, gained a little less. So one rule serves for a solver's own and for the others'.

| Change | Gain |
|---|---|
| The case is solved when the solver is built | One cold solve less at each replica's first dispute. Live, the stage with the trials now took 2.7 ms at worst, but it was also reshaped meanwhile. |
| Trials on the whole grid come after the proposal | Two solves off one timestamp in eight, where a channel needs them |
| At most two neighbourhoods, and a group is tried only if a channel is still at stake | The trials' own code takes 1.86 ms before and 1.24 after on the seed with that channel, and 1.70 and 1.65 on another. |
| The signed solve without disputed rows factors only what has changed since the timestamp's first | That second solve takes 2.1% of a check, where the first takes 3.2%. |
| The full solve guesses from the verdicts of the signed head start | It isn't repeated when those change. Not measured by itself, and it helps only if the head start is done in time. |

Paired grades of the storm, with five solvers, from 2.9 s on. The first pair lacks the limit on neighbourhoods.

| 20 fresh seeds each | Wrong values; outside a bound | Unusable | Bad channels named | Determined buses with no value | Honest channels excluded; flagged |
|---|---|---|---|---|---|
| 11,000 buses, before | 0; 0 | 0 of 3,000 | 98.85% | 23.6 | 1.4; 134.2 |
| After | 0; 0 | 0 of 3,000 | 98.85% | 23.9 | 1.4; 134.0 |
| 1,200 buses, before | 0; 0 | 4 of 4,800 | 99.1% | 1.8 | 0.1; 356.9 |
| After | 0; 0 | 4 of 4,800 | 99.1% | 1.85 | 0.1; 356.9 |

A liar that fails only now and then is held more often, so slightly more buses have no value.

## What failed, and wrong guesses

- We took the bend's fit for the storm's dearest part. It ran in three seeds of four, but often only once, and on about 250 buses. The sides find most of that bend.
- [Ordering a neighbourhood's unknowns](../experiments/fewest-ties-first) saved a tenth of the trials at best, and was taken back.
- A timestamp older than a solver's last is never remembered, so its far disputes never ended. Two tests showed it. Such a timestamp still makes those trials at once.
- The lesson's first kind of message lay in the range for site changes. The simulated cluster passed, and real nodes dropped their links at every lesson.

## Corrections

They were to keep whatever their new frames can't alter. **In the storm that is nothing, so it wasn't built.**

- Live there is exactly one correction for each timestamp: 60 a second, none of them late. They run on one thread, at ordinary precedence, with no team to spin.
- Nine in a hundred signed stations are late too, and the signed solve is not in small pieces. Of its 3,500 to 3,700 observable buses, 3,150 to 3,350 hang together. So every signed value moves, and the bounds with them.
- Where only unsigned frames are late, keeping the signed solve and its enclosure would save about 15% of a correction.

So a correction is a whole check on one thread, and gains only what the check does. They took 2.4 to 2.7 cores before, and 1.96 with this and the other changes to the check.

## What stands in the way

| Case, on one thread | Processor time, ms | Cause |
|---|---|---|
| Calm | 21 | |
| The start of `hidden-bend` | 53 | The fit of 3,500 buses takes about half of a test stage of 11 to 18 ms, and no team shares it. It recurs at ten timestamps, as no lesson has it. |
| The start of `gaps-and-bent` | 59 | Four rounds, at three timestamps |
| The start of `all-unsigned-forged` | 69 | The sides |

So the worst that we found is 3.3 times a calm check. That is measured and not proved, though rounds are limited to five. The fit has no one hot spot: its three factorings take 39%, its ordering 23% and its assembly 21%.

In some storms every timestamp still takes two to five solves. A tap is held for nothing, a signed channel is disputed anew, or a bus is doubted for 2 s after its injection stepped. No lesson may cover those, as each would let history overrule a test.
