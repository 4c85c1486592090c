# An angle was given across a split whose parts slipped

**How it showed.** After a line with no meter had tripped, the angle along it turned round and round, as `contested`.

**Cause.** Such a line is in no equation, so the solve leaves it closed. The estimate did show the split, in its islands' frequencies and by flagging the line. Angles went by neither.

**Fix.** Where no current shows a whole way between two buses, their frequencies must agree. And a flagged line with no meter joins nothing. That covers a slip too slow for frequencies to show, once its ends are 60° apart. The flag used to end 10 s after that, so it lapsed at each turn of a slip under 0.03 Hz. It now lasts until the angle has come to rest.

**What stays.** Until then, a slip of under 0.1 Hz gives the same readings as a swing on a closed line.

**Tests.** `test_no_angle_is_given_across_an_unmetered_split_whose_parts_slip`, `Flows.NoAngleIsGivenAlongAnUnmeteredLineOnceAnythingShowsASplit` and `CutOff.ALineWithNoMeterIsNamedWhileItsEndsSlip`.
