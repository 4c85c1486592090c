# An island at 68 Hz got its area's frequency

**Found by** a model testing the alarms.

**How it showed.** An unmetered line tripped, and a small island sped up to 68 Hz. Subscribers got 60.01 Hz for its buses, as `anchored`.

**Cause.** A station over 66 Hz or under 45 Hz was taken for faulty. It raised no dissent, so no split was looked for.

**Fix.** Stations count from 25 Hz to twice the nominal frequency, which covers machines that run down and turbines that run away. The narrow range kept no liar out, as one could say 65 Hz.

**Test.** `IslandFrequencies.AreTheirOwnFarFromTheNominalOne` fails without the fix.

**Cost.** A faulty station within the wider range now counts as a dissenter, like one at 61 Hz.
