# Evidence for an oscillation's damping and source

## The problem

On ANDES's WECC grid with wandering loads, damped natural modes were told with about 0% damping and a source. On thinly measured grids, 55 forced cases had 21 wrong sources. A matrix pencil of order 20 fits 10 s of anything, so its residual proved nothing. Sources were tested only against the noise between ticks, which is far less than the grid's own unrest.

## The decision

Every claim gets an error from the frequencies just beside the swing, and is made only if it stands clear of that. A swing that shows neither damping nor source is still told, as a warning. Telling nothing would have hidden small forced swings, which look the same at first.

**Damping.** Run the mode freely from sample to sample, and what is left are the pushes on it. Their size gives the damping's standard error. False dampings on ANDES had errors of 0.5 to 1.6 points, and most clean forced waves under 0.15. A limit of 0.4 points, over four bins either side, let a false one through in our own random signals, so it is 0.3 over six. A quarter of the damping is allowed too, or a 21 MW ringdown lost its figure.

**Source.** Three kinds of evidence are tried in turn: a load whose MW swing more than its voltage explains; dissipating energy, or Mvar that rise with voltage; and the one injection that swings cleanly.

## What each change gained

The tuning set had 153 forced cases, with stations as `init` places them, at 24% of the buses, or at 13%. Each row is on top of the one before. The first was made in one step, so we don't know its parts' shares.

| Change | Right | Wrong sources |
|---|---|---|
| Before | 109 | 48 |
| Errors from the frequencies beside, loads' seeming energy taken off, the cleanest swing, and a network fit among dark buses | 129 | 7 |
| Fit steps between ticks, not levels | 130 | 5 |
| The cleanest swing must give out some energy, and excitation needs four sigmas | 137 | 2 |
| A tone's damping from whole cycles, and the stricter limit above | 138 | 3 |

Energy alone, in a prototype, found the right group of buses in 131 cases at one sigma, 122 at two and 114 at three, with 3, 1 and 0 wrong. The rest were mostly governors, whose energy drowns in the wander of the grid's frequency. Their injections were the cleanest, but so are those of machines in a natural local mode. The energy's sign told them apart: the natural ones nearly all took some in.

With random pushes on one mode of 1.5 to 6% damping, 4 of 151 events named a source whose energy was next to nothing. Energy must now be 1% of what passes to and fro. With 1 to 3% damping, none of 156 events in three hours then named one, and 3 had a damping 1.9 to 4.3 points off.

## Fresh cases

| Seeds | Right before | Right after | Wrong sources before | After |
|---|---|---|---|---|
| 9 and 10, before the rule for loads | 49 of 62 | 54 | 13 | 3 |
| 11, thin, with that rule after energy | 17 of 25 | 18 | 10 | 4 |
| 12, fully measured | 16 of 16 | 16 | 0 | 0 |
| 13, thin, as it now is | 18 of 23 | 19 | 8 | 2 |

So the gain is mostly in fewer wrong claims. With stations at 13% of the buses, 67 of 86 cases are right, with 12 wrong sources. In the storm at 4,000 buses, the detectors took 0.047 cores both before and after, in one run side by side.

## Wrong guesses

- An earlier [fit of dark buses](../experiments/dark-swings) gained nothing, and we took the idea for dead. But only generators were sources then, and "the nearest generator" was already right.
- The rule for loads first counted Mvar, and cost five cases when it was tried first. Old ticks have only the from ends' flows, so we think that a step-up's own Mvar fell to its load bus. With MW alone it cost none, and gained two.
- Counting a load's Mvar against its voltage cost two cases, and so did that with a generator's counted double.
- A "false" loss of generation on five buses got a rule for machines that overshoot. The simulator had really made that step, and the rule was taken out again.

## Grids that lose step

Before false faults, frequencies around the bus were 0.85 to 6.9 Hz apart, and before false losses 0.2 to 2.7. Before true ones they were under 0.01 Hz apart, in cases with no wander. A unit may really trip then, so a loss is dropped only if its injection also goes on heaving. Asking that all its output be gone didn't do: a machine that slips poles can average nearly that.

## A small tone beside a large swing

31 MW at 0.55 Hz went untold beside 240 MW at 0.5 Hz. They are 1.3 bins apart, so the small one has no peak. The pencil's other modes would have been the cheap answer, but it is fitted to the flows that swing most, which may lack the small one, and it finds modes in anything.

We take the large mode out of every flow, with a ramp on its size so that a small error in its frequency does no harm. In the three flows with most left, a second wave is fitted together with it, since taking the first out alone takes much of the second too. What remains must pass the test for a steady tone. Under one beat in the span, the two are one swing that grows or fades, so 0.04 Hz is the limit.

Of 100 drawn cases, 75 with a second tone, all came out right and none was made up. Three had failed at first for another reason: two oscillations that began together on one branch got one id, so one replaced the other. The id now takes in the frequency. ANDES's grades didn't change.
