# An open circuit was forgotten when a model numbered it anew

**Found by** the project's own list of known issues.

**How it showed.** A circuit opened, its station fell silent, and a later model listed an equal one before it. The memory passed to the new circuit. So it did with any impedances if all five estimators were down at the change.

**Cause.** Only the impedance told circuits apart, and only the entry in memory had it: a name from the file or from the stores' last estimates had just the number.

**Fix.** Where the impedance doesn't decide, the name of the circuit's bit or current at its station does, since a device doesn't change with the model. Both marks now go with a name from the stores' estimates,
or from one model's solver to the next in `replay --out`, and replace those of an entry that was placed by its number alone.

**Considered.** Putting the marks in the file `branches`: a new format, for what the stores tell at every start anyway. Until they have, silent breakers are in doubt.

**Tests.** `Recollection.DoubtsOneOfTwoEqualCircuitsThatALaterModelNumbersAnew`, `FollowsOneOfTwoEqualCircuitsByItsMeter` and `FollowsACircuitThatWasNumberedAnewWhileAllReplicasWereDown`.

**Cost.** None that was measured. Equal circuits whose bits and currents are all renamed too go by their numbers, as nothing else is left.
