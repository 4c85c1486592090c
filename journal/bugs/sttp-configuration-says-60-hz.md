# An STTP station's configuration said 60 Hz on any grid

**Who found it.** It was the rest of [an earlier fix](sttp-stations-say-60-hz.md), and showed in C37.118 exports.

**Cause.** A concentrator keeps only a model's stations, and so had the default frequency.

**Fix.** It keeps the frequency too, outside the model's hash, and its readers follow the model in force. They do so only once the upgrade is finished, as release 0.4 takes copies that differ in it for a conflict. Two readers can learn of a change at different times, so the archive's readers and `forward` now take such copies for one. The estimators already compared values.

**Cost.** On a 50 Hz grid, each STTP station's configuration changes once, at `meridian upgrade`. Earlier frames keep theirs.

**Tests.** The last two in `tests/lab/devices/test_publishers_and_models.py`, and `SttpFrames.ANewNominalFrequencySplitsNoFrameAndMakesNoRivalCopy`.
