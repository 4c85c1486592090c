# The console said that the grid was split across a closed coupler

**Found by** a developer who mended the same mistake in the HTTP interface.

**Cause.** The console joins buses by itself, and its feed said nothing of couplers.

**Fix.** The feed lists the buses that switches join, in the message 0xB7. The console follows the rules of `client::Islands`, so the angle is `contested` on SCADA's word alone. The map's angles use the same islands.

**Test.** `test_the_console_gives_an_angle_across_a_closed_coupler` fails without the fix.

**Cost.** Nine bytes in each record for each closed coupler. A stream works them out when the switching state changes.
