# Scan states and solved cases

## The problem

With PMUs at a fifth of the substations, the estimate gives a value for 45 to 50% of the buses of the published grids below, and no command could hand a state to a contingency analysis. SCADA's MW, Mvar and kV cover the rest. They have no common timestamp, and a trial had shown that a stale scan puts buses up to 0.29 pu off. So they get a record of their own, and never enter an estimate.

## A solved case

Each bus injects what the state's voltages and taps imply, so the case solves exactly by construction. The price is that the model's error shows as small loads at buses that have none. The command names the largest, which was 65 MVA on ACTIVSg2000 and 17 MVA on the Polish grid, with impedances up to 2% off. Removing those loads would move the state, so they stay.

A Newton power flow in SciPy, which shares no code with Meridian, moved the cases of those two grids by under 1e-12 pu. ANDES 1.10 read the MATPOWER and RAW cases of a running site of 200 buses, and converged in two iterations to within 7e-5 pu, at the five digits that it prints. No outside tool has read the CGMES case. Only Meridian's own importer has.

A site doesn't keep the mRIDs of terminals, which SSH and SV files refer to. So the zip has an EQ and a TP of its own. An estimated tap also lies between steps, which a user's EQ couldn't hold.

The first version gave a bus with no generator the rule for a plant that has started, and so dropped any positive injection there. The outside power flow showed it as a move of 0.0009 pu.

## The solve

| Option | Outcome |
|---|---|
| One linear solve, with rows of the form current − y × voltage = 0 | The prototype. Its coefficients change with each scan, so the solver would have to be laid out again each time. It can't take a kV as a reading, so with taps a step or two off, 9 to 19% of its buses left five sigmas. |
| The same with the estimate's inner nodes for taps | Not built. That node is complex, so it frees a transformer's angle by as much as its ratio, and a kV can't give that back. |
| Gauss and Newton's method on real unknowns | Not built. It needs a second factorisation with a selected inverse, and a count of operations suggested 0.3 s or more. |
| Two complex solves a step, one for angles and one for magnitudes | Chosen. The rows are fixed, a power becomes a current at the last voltage, and the estimate's solver does all the linear algebra. |

The chosen way iterates, so it could fail to settle. A bus's last move is therefore part of its sigma. The largest grids took 14 steps in all, the tests for bad data included.

Observability is the estimate's exact test, on the network without shunts or ratios. With them, the currents at both ends of a charged line would seem to give an angle that they were themselves made from.

The estimate enters as the fitted values of the channels that it used. Its voltages can't serve as readings, because their errors are strongly correlated: ten buses behind one unknown tap would together seem to know that tap.

Anchored and checked buses are held only in the last steps. Held during the tests, their errors would condemn sound analogs on short branches. The move that holding them causes is added to each sigma.

## Figures

`tests/cluster/scan_scene.py CASE FOLDER` prints these, from one seed. PMUs are at a fifth of the substations, with fixed errors of 0.3%. Nine places in ten have an analog, with errors of 2% and 1 MVA, and 2% of the analogs are 10 to 50 sigmas off. Impedances are up to 2% off, and a quarter of the taps up to two steps. The shares count every bus, also those that nothing can check.

| Grid | With a value | Within 3 sigmas and 0.01 pu: kV 0.2% off | kV 0.5% off | Gross errors named | Sound analogs named |
|---|---|---|---|---|---|
| ACTIVSg2000 | 99.95% | 99.65% | 98.65% | 334 of 343 | 3 of 16,169 |
| Polish 2383 | 99.92% | 99.96% | 100% | 320 of 321 | 5 of 15,787 |
| Polish 2746 | 99.96% | 100% | 99.96% | 391 of 392 | 4 of 17,906 |
| ACTIVSg10k | 99.95% | 99.38% | 98.81% | 1,232 of 1,260 | 18 of 65,427 |
| PEGASE 9241 | 99.99% | 99.94% | 99.97% | 1,504 of 1,539 | 20 of 77,557 |
| IEEE 300 | 100% | 96.33% | 95.67% | 39 of 39 | 2 of 2,193 |
| Generated, 11,000 | 99.98% | 99.92% | 99.89% | 1,364 of 1,395 | 23 of 72,745 |

The other columns are from the runs with kV 0.5% off. The aim was 99%, and three grids miss it there. On the two ACTIVSg grids 99.7% of the buses are within three sigmas, and the misses are of 0.01 pu. A bus behind an unknown tap has only its own kV for a magnitude, so a meter that is 0.5% off leaves it beyond 0.01 pu one time in twenty. A gross error in such a meter passes for a tap, and put one bus 0.17 pu off. Those analogs are listed as ones that nothing checks. IEEE 300 misses with either meter, and that was not looked into.

In the cases of ACTIVSg2000 and the Polish grid, 99% of the flows were within 1.8% and 2.6% of their ratings. The worst were 26% and 14% off.

`scan_bench` took 134 to 194 ms of one core for a scan of 11,000 buses and 72,829 analogs, on a busy machine, and 91 to 112 ms on a quieter one. Analysing a new network first took 292 ms more.

A wrong guess: the first run on the generated grid had only 95% within three sigmas. The trial had moved taps that this model declares fixed. A tap that is wrongly declared fixed does spoil a scan state.

## A running site

Only the analogs are stored. A scan state is a function of the archive: the estimate at its time, the analogs that had arrived by then, and one estimate a second in between. The other design was one gateway that makes and stores scan states. That takes a fenced writer, a second stored format and a failover that costs a scan. Here nothing is lost when a gateway dies, and a site where nobody asks does no solving. The price is that each watcher does the work itself, and that a later release may give other values for a past time.

Analogs are blocks of the archive's first shard, filed by the second of their arrival, so repair and retention treat them as they do estimates. The logbook would have been less work, but it holds 64 MB, which is minutes of a large grid's analogs. Reads of them count the stores that answer, and don't check receipts.

The first rule for a disturbance was a change of a metered flow by 10 MVA and 10%. The simulator's ambient drift took one tie line from 47 to 86 MW in 8 s, and so cost up to 57% of the buses their values in calm. A change must now also move the voltage across its branch by 0.005 pu, and one of Mvar alone reaches two branches and not six. Most calm scans of 400 buses then had 397 or 399 values. One, just after the site's start, had 280.

With that drift, analogs that all lag by 2 s outvoted up to 13 sound PMU currents, and only 95.6% of the buses were within three sigmas. Now it takes ten sigmas to leave a phasor out, and sigmas grow with the measured drift times the analogs' age. The two were changed together, and the factor of three in the second was chosen by eye. The next four runs, of three scans each, had 98.2%, 99.2%, 96.0% and 100% within three sigmas, and at least 99.7% within 0.01 pu. They gave values for 99.75% of the buses, but for one with 98.1%, in which a part was withheld. So a running site often misses the aim of 99% within three sigmas. The simulator also steps some taps every 2 s, which may be the cause. No running site of over 400 buses was tried.

## A line that is open and unreported

A closed branch that reads no flow ties its ends' voltages together. When it was really open, those readings outvoted true kV meters, injections and even PMUs. On IEEE 118 with PMUs at a sixth of the buses, 5 of 17 open lines left a `telemetered` bus 0.05 to 0.48 pu off, with a sigma under 0.005 pu. On the Polish grid one left a bus 0.12 pu off. A case also kept the line closed, with false injections of up to 686 MVA at its ends.

An idle branch with two or more misfits at its ends is now tried open. It stays open if that leaves two fewer, and its ends' voltages are two sigmas apart. One fewer would let a single meter that is stuck at nought open a line. All 17 then had every bus within three sigmas. Of 51 more trials, two had one bus beyond that, by 3.3 and 3.5 sigmas. The figures above for ACTIVSg2000 and the Polish 2383 didn't change.

A scan that has such a branch is solved at least twice, and on a large grid with gross errors that may be most scans. The time above is from before this change. A branch with no analog of its own is never tried.

## The same for every reader

A review found that two readers could get different states of one scan, both without doubts. Scans were read after 1 s, stores took analogs for 5 s, and readers kept what they had first seen. A reader also fell back on an older estimate without saying that the newer one might only be late.

| Option | Outcome |
|---|---|
| Read scans after 6 s | Not built. Every scan would be 5 s older, and it would rest on clocks. |
| Close a second by each store's clock alone | Not enough. A store whose clock is behind takes what a reader has already missed. |
| Readers close a second at the stores, and count only those that have | Chosen. It costs one more round trip. Stores also close by their clocks, so that one which wakes from a pause takes nothing that the others refused. |

An item that fewer than three stores took in time can still be in one read and not in another. Ruling that out would take agreement on each second's items, which was not built. A store forgets its closings when it restarts, and closes the seconds that have ended by its clock instead.

The limit on analogs was 1 MB a second, plus 256 bytes for each bus and branch. It is now four readings of every possible point in 4 s, which allows two feeders that each post everything every 2 s. By arithmetic, that is 1.9 MB a second in place of 7.4 for 11,000 buses and 14,000 branches, and 0.07 in place of 1.3 for 400 buses and 500 branches.
