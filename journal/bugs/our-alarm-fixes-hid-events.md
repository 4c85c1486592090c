# Three of our fixes hid events, and others were incomplete

**Found by** a model testing the alarms' latest changes. The shared case `correction_told_as_event` showed the first row.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A loss of 80 MW beside a plant with no station went untold. Release 0.4 told it. | Our fix for faults beside a plant doubts its line for 2 s after such a step, and the detectors took no flow from a doubted line. | They take it where the line's current is read and gives a `contested` far bus its value. | `test_a_loss_beside_a_plant_that_has_no_station_is_told` |
| A trip during `meridian restart` was never told. | The standbys were restarted before they had stepped in. | The command rests for 8 s after the first gateway. | `test_a_trip_during_a_rolling_restart_is_told` |
| A loss of 416 MW went untold if a line closed anywhere in that second. Release 0.4 told it. | The fix for an island's rejoining counted every closed branch of the grid as something that the machine might be answering. | A switching counts only if the flows between it and the step have changed enough to carry that power. That is a maximum flow. Trips and doubted branches go by the same rule. | `test_a_line_that_is_switched_far_away_hides_no_loss` |
| After a restart of the gateways, 7 of 16 delayed alarms never came. Release 0.4 told all after an outage. | A breach waited 10 s for word of a gap, and was erased if its bus came back meanwhile. | One that was due stays as it was last seen outside, and is told late. | `Limits.ABreachThatEndsWhileItAwaitsWordOfAGapIsStillTold` |
| With stations of 10 frames a second on a faster site, half of all short circuits went untold. | The tick before the dip had awaited the station, and had no value. | The detector passes over such ticks, also when it looks for the clearing. | `test_slow_stations_show_a_short_circuit_and_its_clearing` |
| A section that only slow stations showed raised no alarm. | A tick had the sections of its last estimate, in which those stations were never due. | Such a section keeps its last magnitude, with no angle. | `test_a_section_that_slow_stations_show_raises_its_alarm` |
| A trip that only a slow station's bit or meter showed went untold. | The estimates between its frames doubted the branch, so no tick had it plainly open. | A branch that was last seen open awaits its witness. | `test_a_trip_that_only_a_slow_station_sees_is_told` |
| Among slow stations, a plant that an islanding relieved was told as lost. | The step was judged again half a second later, when the means that gave the line's flow had halved, and the step's medians hadn't. | Both sides of that comparison are means. | `test_a_plant_that_an_islanding_relieves_has_lost_nothing_among_slow_stations` |
| After a gateway's restart, a second excursion hid in the first one's acknowledged event. | Only the delays that raise an alarm were handed over. | Those that end one are too, from any note that reaches the new watcher's own first look. | `Limits.TheTimeBackInsideRunsOnThroughATakeover` |

Each test failed without its fix, with two exceptions. The case of a far trip passed before too. The last wasn't run on the old code, where the tester's script showed the bug.

**What failed.** I first counted a switching if any chain of changed flows led to it. A loss changes flows a little everywhere, so the test still failed. For the relieved plant I first mended only the line's own flow, and for the takeover I read only the newest note. Neither helped.

**What these fixes broke.** A model compared the programs over some 3,000 drawn events, and found three new faults.

- A tripped line got a flow of 1,200 MW, from the voltage that another doubted line gave its bus. An unmetered trip went untold for the same reason. The flow is now kept only at a plant, with no other doubt within two branches (`test_a_tripped_line_gets_no_flow_from_the_voltage_that_another_gives`).
- A trip hid a load's loss, which had come through only by the very mismatch of means and medians. Only a place with a machine can answer a switching now (`test_a_trip_hides_no_loss_of_a_load_that_has_no_machine`).

On 707 fresh draws, 178 of 189 load losses were then told, against 167 by release 0.4. Trips, faults and plants' losses were within one of that release.

**Still open.** Among slow stations the estimator doubts a line for several times as long after its current leaps, so an island behind it is told up to 8 s late or more, and with that time.

**Cost.** A search of the grid for each step that meets a switching. The grades on ANDES cases weren't measured again. A gateway that restarts within those 10 s still forgets a breach that has ended.
