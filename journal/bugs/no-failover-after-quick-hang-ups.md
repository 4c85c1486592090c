# A stand-in that was cut off kept a device that had hung up a few times

**Who found it.** A model testing the day's fixes.

**How it showed.** A device that turns second clients away hung up three times on its stand-in. When that was cut off later, it kept the device, and none of 220 estimates had the station.

**Cause.** Quick hang-ups make a reader guess that the device serves its newest client. [An earlier repair](cut-off-concentrator-hangs-up-needlessly.md) took that guess for a fact, and never let such a reader step aside. It was meant to keep the reader from giving way to its own second connection.

**Fix.** That rule is gone. The reader doesn't count it as an eviction if the connection that it had when it made a second one ends within 5 s. A real rival also evicts its next connection, and that counts.

**Rejected.** Hanging up without the second connection, as release 0.4 does, would cost 0.6 s of a device that has room for more clients.

**Cost.** A device that does serve its newest client again loses a few frames at each try of a reader that has given way and is cut off.

**Tests.** `test_a_device_that_has_hung_up_a_few_times_fails_over_from_a_stand_in_that_is_cut_off` shows this bug, and `test_a_stand_in_that_is_cut_off_does_not_give_way_to_its_own_second_connection` the earlier one. That second test guards the new rule: it passes with the old rule, and fails with neither. `OneThatHasGivenWayStillStepsAside` replaces a unit test that asserted the wrong rule.
