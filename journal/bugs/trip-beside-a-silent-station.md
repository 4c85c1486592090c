# A metered line's trip went untold while its far end's station was silent

**Found by** a model testing the alarms.

**How it showed.** A line of 90 MW tripped in a ring, and no trip was told.

**Cause.** With the far bus dark, the estimate only doubts the line. The detectors tell a doubted line's trip if its ends leap apart, which needs both ends, or if no injection nearby has changed. A plant had taken up the change.

**Fix.** A line in a mesh is a suspect if other branches now bring the buses at its dark end just what it used to. A load that leaps there can look the same, but the estimate then doubts the line for only 2 s. So a suspect is told once its meter has been heard for 3 s more, with the doubt unbroken.

**Tests.** `test_a_metered_trip_is_told_while_its_other_ends_station_is_silent` fails without the fix. `test_a_load_that_leaps_at_a_silent_station_is_no_trip` guards against false ones.

**What failed.** A first version gave way to any loss that was told nearby, but the plant's answer is itself told as one. The second counted time in which the meter was silent, and told one false trip in 1,200 drawn runs. The third passed over gaps of up to 250 ms, and a reviewer got a false trip from a meter that lost many of its frames. Only the frames that came count now, and `test_a_meter_that_loses_most_frames_tells_a_trip_from_a_load_that_leaps` shows it.

**Cost.** Such a trip is told 4 s after it, or later if its meter loses frames, with its true time. A suspect isn't handed over to another gateway.

**Still open.** The trip stays untold if a plant among the dark buses takes up the change, or if no known flows part them from the near end. The estimate doesn't say that a doubted line's meter reads nothing, which would settle those. A plant's answer can still be told as a loss. Of lines in series, a neighbour can be named, with "or a branch near it".
