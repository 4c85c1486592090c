# A row that names one phase, and RAW files that don't balance

Both were known from the manual.

## One phase

| Phases | Phase A | Positive sequence |
|---|---|---|
| 1.04, 1.04, 1.04 | 1.04 | 1.04 |
| 1.04, 0.98, 0.98 | 1.04 | 1.00 |

So a device that sends one phase is past any fix, but for a `sigma_rel` that covers the unbalance. Refusing it would shut out such devices.
Where a device sends all three, we could have summed them unasked. But "LINE A", "LINE B" and "LINE C" may be three lines, and the archive's old frames would change their meaning.

Each estimator now logs the station and rows, once for each path, if the configuration says that a phasor is no positive sequence or its label has two siblings.
`SignalNames.ARowThatNamesNoPositiveSequenceIsKnown` tests that judgement. A warning is no fix, so the known issue and its test stay.

## RAW files

Four files with three-winding units and WECC 240 show a mismatch of hundreds of MVA. [Their stored voltages are no solutions](../case-files.md#what-the-mismatch-showed), and `import` names the worst buses.
A solved public file has [confirmed the three-winding model](../../docs/start/grids.md) since. We changed nothing.
