# A frequency came from stations that showed nothing of it

Found by models testing the estimate's values and the switching. The island with one station had been listed as a limit.

| How it showed | Cause | Fix |
|---|---|---|
| PMUs at dead buses set an `anchored` 60 Hz, on a grid at 59.4 Hz. A frozen station kept its area's frequency by the zero current of an open line. | A station counted if any one of its channels was used. | It counts only where a live voltage of its own is used. It is in doubt if a channel is frozen, or if another of its voltages is dead or on another island. |
| Three stations behind one concentrator set a `checked` 57.2 Hz. | The status counted stations. | The median needs two speakers that agree with it. Stations that one concentrator alone delivered are one speaker, as for a bus's status. |
| An island whose station read 67 Hz, or that had no station, got the grid's frequency. So did one with a single station and no metered tie. | Only islands that were heard were listed, and readers give an unlisted bus its area's frequency. | Those buses are listed as a part with no value. |
| An island that a coupler had parted got the other's frequency. | Islands went by the model's ends of each branch. | They go by the structure that the estimate was solved with, sections included. |

## Cost

A station with only currents no longer gives a frequency. An area whose every station has a dead second voltage sensor is `contested`. The record's format is unchanged, but `islands` can now hold NaN. The added time wasn't measured.

## Ideas that weren't built

- One vote for each speaker is simpler. But two forged stations would then outvote fifty honest ones behind one concentrator.
- A lone dissenter's buses could get its own value, as `contested`. Released clients contest a whole area when they join cells whose parts disagree, so one bad station would cost the area its frequency.

## Tests

`tests/lab/estimates/test_derived.py` has a test for each row, and each failed on the program before the fix. The coupler's test first passed there too: the median of three stations on each side lay within its 0.05 Hz of both. All now allow 0.02 Hz.
`IslandFrequencies.AreNotMadeByOneStationOrAgainstACurrentThatIsRead` had asserted the bug. It now asks that the dissenter's bus has no frequency, and that the rest and the area keep theirs.
