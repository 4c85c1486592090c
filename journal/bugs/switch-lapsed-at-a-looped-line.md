# A switch lapsed when its line was looped into a bus that both ends already reached

**Found by** a model testing the operator's tools.

**How it showed.** Line 11-13 ran beside 11-12-13, and was switched open. A model looped it into bus 12. That was Saved, the switch was gone, and both new halves were in service.

**Cause.** The check for a rerouted line asked whether an end had a new neighbour, and a second circuit to an old one is none.

**Fix.** It asks whether an end has more circuits to any bus than before. Only the admission of a change asks, so stored changes mean what they did.

**Test.** `SetBranches.AModelThatLoopsASwitchedLineIntoANeighbourOfBothEndsIsRefused`, which fails without the fix.

**Cost.** A model that retires a switched line and doubles another at one of its ends needs the release too.
