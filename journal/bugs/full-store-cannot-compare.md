# A full store that restarted couldn't compare more than eight windows

**Found by** a developer, when the case of [full stores that restart](full-stores-cannot-restart.md) failed once on crowded cores. One store hadn't caught up after 25 s, and another took 14 s.

**Cause,** by reading, as that run's logs weren't kept. Crowding gives many windows a stand-in's part. Each that a catch-up had to fetch counted among the eight in which it may pass the cap, even if it brought nothing new.
And a store that lacked room rested ten times as long as its pass took, though it hadn't caught up.

**Fix.** Only a window that grew counts, and only a store that has caught up rests. The case then passed three times at once on four cores.

**Test.** `CatchUp.AtTheCapComparesAnyNumberOfWindows`. The rest has none.
