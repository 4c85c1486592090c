# A star point's sigma took a winding's ratio as tested

**Found by** the developers' [sweep of mixed troubles](mixed-troubles.md), on 3 seeds of 360.

**How it showed.** A `checked` star point was 0.020 to 0.027 pu off, with a sigma of 0.003, after a fixed winding's tap had moved by 2.5%.

**Cause.** Sigmas allow 1.5% for a fixed tap, as a larger move should fail a test. Here none could: the high side's tap changer took up the move, and nothing read the tertiary.

**Fix.** A star point that hangs on one fixed winding has a sigma of at least 0.005 pu, so that five sigmas cover the 2.5% that bounds assume. That is worked out once for each model. Its value is no nearer, since no reading shows the move.

**Wrong guess.** I first took the tertiary for that one winding, and counted fixed windings only. That changed no bus of the generated grid, whose middle windings are fixed too.

**Test.** `MixedTroubles` no longer allows star points more than other buses. Seeds 42, 177 and 192 fail without the fix.

**Cost.** No mean count of statuses changed at 11,000 buses, in calm, in the storm or with moving taps.

**What was left.** The rule went by the model's channels, and [missed a silent sensor](star-point-with-a-silent-sensor.md).
