# A switch passed to another circuit of a RAW case, or came back after the upgrade

**Found by** a model testing the operator's tools. All four are faults of the code that makes a switch follow its circuit, and each was Saved with no warning.

| How it showed | Cause | Fix |
|---|---|---|
| Circuit 2 was open, a model added an equal circuit 1, and that one was open instead. | The new model's names looked like row numbers, so equal circuits kept their order. | Names that were no row numbers in the old model hold. If some are gone, the model is refused. |
| The only circuit was replaced by one of another name and impedance, which was then open. | One circuit before and one after were taken for the same. | They must share the name or the impedance, or the model is refused. |
| A three-winding transformer was added earlier in the file, and another one's winding was open. | Stars are numbered in file order, and the switch went by the number. | It goes by the star's name. If that is gone and the number leads to another star, the model is refused. |
| A switch had lapsed under release 0.2, when a model added a parallel line. After the upgrade `station remove` opened that line. | The first new activation followed every old switch through all of 0.2's models. | An old switch is found by its name in the last model of before the upgrade. If it fits several circuits there, it stays lapsed. |

**Tests.** Four in `site/branch_settings_test.cpp`, from `NamedCircuitsKeepTheirNamesWhenAnEqualOneFillsAGap` on, and `ASwitchThatLapsedBeforeTheUpgradeStaysSoAndAnotherStaysSet` among them. Each failed without the fix.

**Cost.** More models are refused until a switch is released. A row of channels.csv still names a star by its number, so it must be edited when stars are numbered anew.

**What a tester then found.** The fix had a bug of its own: an old switch whose circuit was gone at the upgrade went by its name for good, and opened a new line. It is now back only among the very circuits that it was set among
(`ASwitchWhoseCircuitWentBeforeTheUpgradeIsBackOnlyWithThatCircuit`). And a star whose buses a file listed in another order was taken for another; they are now sorted. Dropping a switched unit whose number
another takes over at the same bus is still refused, though the names would tell.
