# Missed corrections went untold, and others were told falsely

**Found by** models testing the core and the clients.

**How it showed.** After a gateway was away for 8 s, its subscribers lacked the newest version of over 400 timestamps and got no notice. HTTP streams and relays' subscribers never got one. Subscribers that lacked nothing were told of 5 to 12.
On a link with twice the room that first versions need, corrections left 0 to 6 of 600 estimates in time.

**Causes.** A gateway counted only what it had once held, and counted it whether or not the subscriber wanted it. A starting gateway dropped old decisions. The HTTP port and relays had no handler. Corrections waited only for the gateway's own queue,
while the kernel took 192 KB.

**Fix.** Replicas tell a returning gateway what they decided and no longer hold. The gateway's log of corrections keeps each entry for 16 s, with or without its estimate, so a cursor counts just the newest versions that its subscriber lacks. Protocol 2 names them,
and the clients leave out what another gateway brought or has told of. Relays and HTTP streams pass them on. A relay takes corrections of the 15 s before it began, and presumes that it missed those first versions. A correction goes only when the kernel has sent what came before.

A review had proposed a notice with no count after any absence of 3 s. That would be false for every subscriber that had failed over.

**Tests.** `Learner.SaysWhatWasDecidedWhileItWasAwayAndCanNoLongerBeHad`, three in `Sequence`, `Merger.CountsEachMissedTimestampOnceAndNoneThatAnotherGatewayBrought`, and `test_every_kind_of_subscriber_is_told_of_corrections_that_its_gateway_missed`.
`Sequence.SkipsAnEstimateOfAnUnknownFormatAndGoesOn` now counts the corrections that were released, since the unreadable one is in the log as missed.

**Cost.** A system call for each correction and subscriber. A few thousand keys from each replica when a gateway's link comes up. On a thin link corrections come later, or not at all and with a notice.

[A later fix](no-notice-after-all-restart.md) covers replicas that have restarted too.
