# One store with a full or hung disk stopped the others' catch-up and repair

**Found by** two models, testing the stores and the core. A store with a new disk copied nothing for 90 s beside three good peers, and hundreds of blocks stayed at two copies.

**Cause.** A catch-up asks all that are present to seal, and one refusal or silence abandoned it, again and again. A store whose syncs never ended still said that it took writes, so it stayed among the three that keep the copies.

**Fix.** If the others suffice, the next pass takes those that couldn't seal for absent. A store whose sync has lasted 10 s says that it takes no writes, and refuses to seal at once.

**Tests.** `SickStore.KeepsNoOtherFromCatchingUp` and `SickStore.WhoseDiskHangsLeavesItsPlaceToTheNext`.

**Cost.** That catch-up copies blocks which the sick store holds too; they go again as surplus. If the others don't suffice, as after a restart of all five, the shard still waits for the sick one.
