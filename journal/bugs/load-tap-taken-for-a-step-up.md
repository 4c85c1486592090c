# A load's tap changer was taken for a fixed step-up

**Found by** a model testing values.

**How it showed.** A transformer fed 30 MW of load beside a standby plant of 40 MW. When its tap moved 5%, the bus stayed `anchored` outside its bound. The other way round, a generator's feeder made a true step-up a tap changer.

**Cause.** Any transformer at a bus below 35 kV with more capacity than load was fixed. That was worked out after feeders had moved the generators.

**Fix.** When a user's case is read, each tap that the default fixes on less than good evidence gets the usual range, stated in the model. Good evidence is a machine's voltage, a load of at most a tenth of the rating, and a higher voltage on the other side; or the lowest of three windings. `import` lists those that stay fixed. Adding feeders states the step-ups as fixed.

**Considered.** A new default under a new revision. Subscribers work out the list of tap changers from the model to decode estimates, so programs of release 0.4 would misread them.

**Cost.** Such a case gets a new hash when it is read again, and a stored model keeps the old guess until it is exported and staged.

**Tests.** `test_a_tap_beside_a_plant_may_move` and `test_a_generators_feeder_leaves_its_step_up_fixed` fail without the fix. The first version of the former passed without it, since it looked only at a bound that the bus didn't have.

**The guess that was left.** Some machines' step-ups do have tap changers, and a bound still took them as fixed. From revision 0.5 a circle allows the default range at every transformer that the model doesn't state to be fixed, and so does the loose bound of the bus behind it.
`test_no_bound_takes_a_step_up_as_fixed_unless_that_is_stated` fails without that.
Where stations measure whole substations, no anchor was lost on four grids. With one bus to a station, anchored buses fell from 219 to 135 of 3,000, and from 827 to 446 on ACTIVSg10k. Rows of `fixed` in ranges.csv bring them back.
Those counts are of a first version, which allowed that range in both directions. That left a signed station at a machine's terminals unable to anchor the grid's bus, which an earlier tester's case requires. So a circle now allows it only towards the low-voltage bus.
A bound in the other direction still goes by the guess, and so do sigmas.
