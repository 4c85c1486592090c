# An opponent that broke ended a dispute

**Found by** a model testing [the fix for silent opponents](dispute-lapsed.md).

**How it showed.** A signed voltage read 10% low, and its bus was rightly `contested`. Its opponent then hung, or sent zeros, even for one frame. From then on the bus was `anchored`, 0.10 pu off with a bound of 0.011.

**Cause.** Only a missing frame counted as the loss of a witness. One that came and was frozen or thrown out tested nothing either, so an estimate had nothing against the sensor, and that ended the dispute.

**Fix.** A reading with no usable value counts as a missing one. The dispute also stands while a branch at the bus that the sensor sees is in doubt, or while other stations' readings nearby are thrown out and none is in use.

**Test.** `test_a_dispute_outlasts_a_fault_of_its_opponent_and_ends_when_both_are_mended` fails without the fix, in both cases.

**What failed.** The figures are of 240 timestamps of the storm at 11,000 buses, with seeds 11 and 12.

| Attempt | Result |
|---|---|
| Any reading nearby that isn't in use keeps the dispute. | Needlessly contested buses rose from 14.9 to 25.4 and from 0.3 to 3.9, and one estimate was unusable. Most readings that are thrown out are the liars'. |
| Only readings with no value do. | It cost nothing and mended nothing. A hung station's misfit is first laid on the branches, and it is later thrown out for a quarrel with its neighbour. |
| Readings that are only flagged as frozen do too. | It mended the hang at 30 frames a second but not at 10, and a perfectly steady meter kept a mended sensor in dispute. |
| Any branch in doubt nearby does too. | It mended the hang, but `Storm.TwoCurrentsSwappedAtASignedStationBlameFewOthersAndBreakNoBound` then had up to six stations named, against a limit of three. |

**Cost.** The fix changed none of those counts. A mended sensor that no neighbour sees stays `contested` while a station nearby is excluded as frozen.

**What is left.** If the opponent is thrown out while any other station's channel nearby is in use, the dispute ends, even if that one can't test the sensor. A model testing the fix showed that with a fault of just one of the opponent's channels. The bus was still wrong 20 s after that channel was mended. `test_a_dispute_outlasts_a_fault_of_one_of_its_opponents_channels` is expected to fail.
