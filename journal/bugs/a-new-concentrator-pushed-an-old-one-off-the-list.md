# A new concentrator pushed an old one off a station's list

**Found by** a model testing the connectors.

**How it showed.** Six `push://` devices were each pointed at their first two concentrators. After three `roster add concentrator`, one station's list had gone from `3 2 1` to `5 6 4 3`. Concentrator 2 ignored the device,
and when concentrator 3 was killed, 30 of 30 frames were lost. Nothing had said so.

**Cause.** `add_to_paths` moved the displaced path to the spares and cut the list to four. A concentrator hears only the stations that list it. An agent with an older bundle loses its paths the same way.
`assign_paths`, which `roster remove` calls, could also drop a list's last name to make room for a second path in another zone.

**Fix.** No list is cut. `assign_paths` drops only a spare that it has just added itself.

**Considered and dropped.** Leaving `push://` stations out of the rebalancing would have missed the agents. Every listed concentrator listens for such a device, so the order of its list loses nothing.

**Test.** `Rebalance.NoConcentratorLeavesAListWhileItIsInTheSite`, which fails without the fix.

**Cost.** A station's list grows by one name each time that one of its paths moves. Removing a concentrator that a device is pointed at still needs the device to be pointed elsewhere, which the manual now says.
