# Events that the grid never had

**Found by** models testing the events, the switching and the console of release 0.4.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A forged 62.1 Hz was `confirmed`. | Only a window's two ends had to be signed, and a whole turn hid between them. | Every tick must have a bound, and the turns are summed. | `Limits.AWholeTurnBetweenTwoSignedTicksIsNotConfirmed` |
| A dead bus raised a frequency alarm. | Its angle is noise. | A bus under 0.1 pu has no angle. | `Limits.ABusThatIsSwitchedOffHasNoFrequency` |
| An angle between islands raised an alarm at each turn. | Gauges knew nothing of islands. | It is dark between islands. It is contested across doubted branches, or unread ones if the frequencies differ. | `test_an_angle_between_islands_raises_no_alarm` |
| Recurring gaps gave a swing five more frequencies. | Gaps were bridged by straight lines. | A tone must be in the samples that were read, once their larger tones are taken out. | `test_gaps_raise_no_oscillation_at_a_false_frequency` |
| A mended CT was told as a loss. | Estimates under two corrections were compared. | Such a model begins with no history. | `test_a_mended_ratio_is_not_told_as_a_loss` |
| A closing coupler was told as a loss. | Its flow was in no bus's balance. | Two buses that a switch can join are one place. | `test_a_closing_coupler_is_not_told_as_a_loss` |
| An island's record was spoilt as it rejoined. | Any tick could revise it. | A revision needs nine ticks with the same size and border, and a slip. It takes their median. | `Reporter.AnIslandKeepsItsFrequencyWhenItRejoins` |
| A section at 0.92 pu raised nothing. | Ticks had only the model's buses. | A bus's limit goes by its worst section. | `test_a_limit_for_every_bus_holds_for_a_split_section` |

An oscillation's text now gives its damping's standard error, and each source says whether it has rivals. A loss's size still has no stated error.

**Cost.** A model that changes a correction or an impedance leaves 2 s unwatched, and a new oscillation is then found up to 25 s later. A limit on a named node holds for every section of that node's bus.

The grades on ANDES cases were not run again.

**What failed.** Channels were first matched between models by station id. `Losses.AreFoundAcrossAModelWithOtherRows` showed that renumbered stations then lost a real event, so they are matched by bus and name.
