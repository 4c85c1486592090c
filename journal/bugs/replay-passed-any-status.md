# Replay passed any status

**Found by** the developers, who listed it as a limit.

**How it showed.** An estimate that called an `unchecked` bus `checked` was confirmed.

**Cause.** Statuses depend on the frames' paths, which early records didn't have, so they weren't compared.

**Fix.** From revision 0.5, no bus may have a better status or a narrower loose bound than replay gives it, and the dead ones must be the same. A worse status passes, since a record doesn't say which currents were steady.

**Test.** `ReplayOfALine.NoticesAStatusThatItsFramesDoNotEarn`.

**Cost.** None.
