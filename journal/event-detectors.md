# Finding the grid's events

## The problem

Release 0.3 said nothing of a 1,690 MW trip, a short circuit, a bus at 0.85 pu or an undamped swing, and its banner stayed green through an islanding. We found that by playing such cases to it.

## Decisions

**Read estimates, not frames.** Estimates cover buses that no station reads, have had their forgeries taken out, and are what a gateway and a file both have. The price is that the estimator often withholds the very bus at which something happened. A tripped generator's step-up reads like an open one, and a faulted bus is put in doubt. So detectors work on *places*: groups of buses joined by branches of unknown flow, whose net injection is still known. The same idea serves thinly measured grids, for losses and for oscillations' energy.

**Ticks of a fifteenth of a second.** Ten a second can't show 5 Hz. Twelve would fold 7 Hz into the band, and twenty cost a third more memory. 384 ticks hold two and a half cycles of 0.1 Hz.

**A loss is a step in one injection, not a rate of change of frequency.** That gives the bus and the size with no figure for inertia, in 1.1 s. Each of these also makes a step, and has its own test:

| Not a loss | What tells it apart |
|---|---|
| Other machines taking up the loss | They step the other way, by less |
| Half a cycle of a slow swing | It takes more than three ticks between its levels |
| A station falling silent, which moves an unmetered flow | No current that is read jumps with it |
| An unmetered branch opening | Its far end steps by the opposite |
| A machine left in an island | Branches opened at that instant, and it kept over 15% of its output |

**Confirmed means more than a forger could do.** An anchored bus isn't enough, because its published value can be moved within its bound. A flow counts only if a signed current on it was used, and it moved by over 10% of itself, which the residual test wouldn't let pass. That margin follows the site's model error and sigmas.

**The matrix pencil for oscillations.** A spectrum only finds candidates, since it has 0.04 Hz bins and no damping. The pencil separates a forced wave from the natural modes that its start sets off.

## What each change gained

We tuned on 75 cases from ANDES, of which five stopped too early to be used.

| Change | Before | After |
|---|---|---|
| Add back what a place's own load sheds as its voltage sags | 28 of 31 generators. One of 930 MW was told as 298. | 31 of 31 |
| A ringdown needs its first swing over the threshold, not its last | 1 of 3 | 3 of 3 |
| Count a load's energy a quarter, and rank a swing of Mvar by Mvar against voltage | 3 of 5 sources | 5 of 5 |
| Tell of a doubted branch whose flow has gone another way | 6 of 8 lines | 8 of 8, two of them as "a branch near it" |
| A fault needs a steady voltage before it | About 20 false faults in the cases that lost step | None that we saw |
| Leave out ticks in which a flow wasn't read | Flapping links raised two *confirmed* oscillations of 600 Mvar | None |
| A witness needs a jump, not two levels | 11 of 13 trips beside a signed station confirmed | 13 of 13 |
| Packed tables, and a screen that reads ticks in order | 0.106 cores at 3,000 buses in the storm | 0.058, side by side |

The last but one was found on the fresh cases, so it isn't a fresh figure. The other figures were taken before it, and those of losses, lines and ringdowns were the same afterwards.

On the tuning cases with a station on one bus in ten and 3% of them silent, 28 of 31 generators, 3 of 6 islands and 5 of 5 sources were right.

## Wrong guesses

- We expected dissipating energy to find every source. Worked out from the simulator's exact values, an exciter that was driven at 0.23 Hz *absorbed* energy, and a resistive load made twice as much as another true source.
- Ranking every swing of Mvar by voltage then lost a governor's case. It now applies only if it finds a generator.
- A fixed threshold of 100 MW missed the largest units of a 300-bus grid.

## Switching

The detectors were written before the switching state. On three grids of 400 buses with substations, wrong reports opened an idle branch in two, and a reported split was a *confirmed* trip in one. Flows now follow a moved end to its section. An order forestalls or ends a trip. SCADA's word does neither, since it reports a trip just as it does a planned opening, and is unsigned.

A trip used to end when the estimate stopped doubting its branch, which silence also brings about. It now ends only if that branch is read, or as many nearby as before it.

## A second tuning

Seeds 1, 2, 4 and 5 were for tuning. Seeds 4 and 5 have loads that wander by 0.5%, and square waves.

| Change | Tuning cases | Fresh cases |
|---|---|---|
| A fault is where the currents don't add up. Series capacitors put the lowest voltage up to three buses away. | 15, then 19 of 20. Other events fell from 8 to 1. | 11, then 12 of 12 |
| A leap of a plant's injection is a loss if its angle leaps the same way | 19, then 21 of 22 loads. The last was told at 59% of its size. | 14 of 14 both times |
| Look for one steady tone against the frequencies beside it, on thinly measured grids | 13, then 17 of 30 | 4, then 6 of 12 |
| Fold harmonics | | Other events beside 12 oscillations fell from 6 to 3 |
| Fit the swings of dark buses ([not kept](../experiments/dark-swings)) | No change with stations at 24% of the buses, and 17, then 15 of 36 at 12% | |
| Take off a resistive load's energy (not kept) | No change | |

Together they took the detectors from 0.053 to 0.055 cores at 2,000 buses in the storm, in one run side by side.

The tone's first test asked for five times the median beside it, and quarters within 45% of the whole. Natural modes passed that, and 12 cases had 8 other events. Those modes stood out up to 18 times, but a quarter nearly always strayed by over 22%. Forced waves had medians of at least 17 times, and at most 17%.

The fresh cases showed one mistake, which we then mended: a tone that replaced the pencil's result reset the count of agreeing looks, so one case took 30.4 s in place of 25.4, and 8 of 12 were right. We also corrected the grader after seeing them. It had counted the loads' wander towards the threshold, and gave 4, then 6 of 17. An event that begins as a harmonic keeps that earlier time, which flatters its delay.

We guessed that dark buses lose the source. But WECC has so many junctions that 92% of its values were still estimated in a thin case. A real recording may be far darker.

## What is still wrong

Our ordinary grid really has a bus over 1.15 pu in about one small grid in twelve, and the default limit tells of it. We left that, since the alarm is true. A grid that loses step raises further islands that an engineer wouldn't name so. [Later work](oscillation-evidence.md) replaced the ranking of sources.
