# An open breaker was forgotten when its line got a new bus

**Found by** a model testing the core.

**How it showed.** A line was opened, its station fell silent, and a model put a bus in its middle. The bus behind it was `unchecked` and 0.04 pu wrong.
And when a model dropped an open circuit, the closed one beside it was in doubt for as long as the station was silent.

**Cause.** A memory was sought only between its two buses, and went by its number there if no circuit had its impedance.

**Fix.** If its circuit is no longer between those buses, it goes where the model has [its bit or current](open-circuit-among-equals.md). It doesn't go by number if only the circuits that were beside it are left.

**Considered.** Following the bit first. A bit that is wired to another line would then take the memory off a line that is still open.

**Tests.** `Recollection.FollowsABreakerWhoseLineGetsANewBus` and `DoesNotPassFromADroppedCircuitToTheOneBesideIt`.
