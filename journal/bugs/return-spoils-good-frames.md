# A concentrator that came back put good frames in conflict

**Found by** a model testing the clients and connectors.
The fix for pushing devices at a restart had caused it.

**How it showed.** A device was rescaled by 10% while one of its two concentrators was down. On its return, 828 frames that the other had read rightly got a wrong rival.

**Cause.** It knew only that the change lay between two configurations, so all its frames since the first went under both.

**Fix.** The data can place the change. If in every changed PMU some phasor's counts have moved by the new scale across the gap, and are level on both sides, then the change fell in the gap and nothing is in doubt.

**What wouldn't do.** Forgetting after a long absence. If all readers were down, frames that were misread just before would stay unmarked. Nor can a rival yield to the other path's copy: the archive doesn't tell that from this reader's own first copy.

**What is left.** A change that the counts don't show, such as of a label or of under 5%, still marks those frames. So does any change of a dialled device, for the last 5 s.

**Test.** `AChangeThatClearlyFellInAGapPutsNoFrameInDoubt` in `tests/devices/session_test.cpp`, seen to fail without the fix.

**Cost.** None.
