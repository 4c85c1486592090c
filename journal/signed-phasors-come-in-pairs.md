# A signed phasor comes with the one before it

## The problem

A device that hangs can go on sending its last phasor under new stamps, and its agent signs them. Each estimator reads one timestamp in five, or two as a twin, so a frozen value is new once to each. Release 0.5 guessed from the station's frequency whether a voltage had turned far enough, and then excused its own false alarms: after a start, for test sets, for integers, and where a neighbour agreed. Six known bugs were holes in the guess or in an excuse.

The property came first. Signed channels freeze at any frame and the grid steps at any other, among gaps, restarts, integer devices and slow ones. Five solvers take turns on 100 to 160 buses, for 300 frames and 40 seeds.

| | Seeds that fail | Values outside a bound | Trusted and wrong |
|---|---|---|---|
| Release 0.5's guesses | 15 | 133 | 1,639 |
| Pairs | 0 | 0 | 0 |

## The design

A signed phasor is used only if it differs from that of its device's frame before. The concentrator sends that frame again under the next slot. A chained signature covers its hash, so the estimator proves it with one hash. A MAC or an unchained signature is checked by itself, and so is a frame whose link is wrong. Nothing is remembered, so starts, corrections and new models need no rule.

| Question | Choice | Why not otherwise |
|---|---|---|
| Which frame is "before"? | The device's own, by the rate in its configuration | With the site's last timestamp, a device at 60 a second on a site at 10 could freeze between two, which is the old bug. The chain's last frame may be from before a gap. |
| One record or two? | Two, matched at the estimator | A concentrator can't tell which of 32 copies with a MAC is genuine. Bundles would take 32 × 32, and a frame that overtakes its predecessor would go twice. |
| A frame whose predecessor is missing | It counts as absent | If the first copy stood, an owned concentrator could take signed stations out by being quick. As it is, closing, thin slots and corrections need no change. |
| An old phasor | Out of both solves | Release 0.5 kept it in the full solve, where it bore out a frozen unsigned neighbour. |
| An integer that repeats | Out, but not called frozen | Excusing it while the station's voltage is quiet fails for a current that freezes alone beside a stiff bus. |
| An exact zero that repeats | Used, if another phasor of the frame moves | Devices clamp open lines to zero. Leaving those out would put every such line in doubt for good. A sensor stuck at zero gives the same data, and is a wrong sensor. |
| A frame with no new phasor | Its breaker bits go too | They are as old. |
| Test sets | No exception | The plan was a column in stations.csv. It would have needed a new format of the model, to switch off a safety check. A source needs only noise, or 0.001 Hz of offset. |
| Files | The older rule stays | A file may be computed, or have one timestamp. After a gap, a signed phasor is compared with the next one: see below. |

None of the other options was built.

## The cost

| Calm, on the property's grids | Anchored | Checked | Unchecked | Contested | Unobservable |
|---|---|---|---|---|---|
| Signed stations send floats | 36.3% | 37.5% | 21.3% | 1.8% | 3.1% |
| All of them send integers | 36.0% | 37.2% | 21.9% | 1.8% | 3.1% |

The simulated noise is about one count of a current. Quieter instruments will repeat more often, and no real integer device was measured.

These are single runs of 10 s, with 2,000 buses at 30 frames a second, all on three cores of a busy machine. Late frames explain the differences in status. The runs can't resolve the added time, which is one hash and one comparison for each signed frame.

| | Anchored | Checked | Unchecked | Contested | Unobservable | Skipped; unusable, of 300 | Estimators' cores | Their Mbit/s in |
|---|---|---|---|---|---|---|---|---|
| Calm, release 0.5 | 448 | 1,023 | 485 | 4 | 40 | 7; 6 | 0.83 | 116 |
| Calm, now | 457 | 1,031 | 483 | 3 | 26 | 5; 5 | 0.71 | 138 |
| Storm, release 0.5 | 384 | 680 | 675 | 39 | 221 | 17; 7 | 0.84 | 114 |
| Storm, now | 435 | 773 | 672 | 37 | 83 | 0; 0 | 0.70 | 123 |

Earlier runs, while the machine was overloaded, skipped up to 90 timestamps before and 57 after, and had wrong `unchecked` values in the storm with both programs.

## What went wrong

- A frozen signed station stopped all corrections at first. They had their own list of the reasons that mean an absent frame, and now share the estimator's.
- At first a predecessor waited at its concentrator until the next frame came there. A station that moved to another concentrator so lost a timestamp for good. It now goes up when its slot is complete at the latest. If that concentrator has died with the only copy, the first version still lacks the station.
- An overload test failed because the system had become faster. Its simulated stations didn't chain, so each frame took two checks, and the keys got their tables in half the time. The test's squeeze was set by the work of the first second. The simulated stations now chain, as agents do.
- The tests' noiseless meters were all frozen by this rule, and got a ripple in their last bits.
- A frozen unsigned station that alone shows a bus is still one liar's word. Its sigma covered the error on 39 of 40 seeds.

## Gaps in files

A station that froze during a gap in a file was believed for one timestamp. We first left out every signed phasor that follows a gap, as a site does. That changed the documented example, whose stations come and go, and threw out sound readings in 0.5 users' files. But a file can be read ahead. So such a timestamp is held for up to a second, and the phasor is left out only if the next repeats it. One that has no next is like a file's only timestamp: a frozen device and a grid that really is in that state give the same row.
