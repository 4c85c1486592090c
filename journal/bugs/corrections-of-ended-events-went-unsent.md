# The webhook never sent the correction of an event that had ended

**Found by** a model testing the clients and connectors.

**How it showed.** The watching gateway restarted as a short alarm began, and dated it 1.3 s late. A standby corrected the time after the alarm had ended. The webhook's receiver kept the wrong time.

**Cause.** Of two entries that have ended, the logbook keeps the one with the earlier `updated`. So an amendment took a microsecond off it, while readers are told that a later version has a later one. The same hid an earlier end that replaced another gateway's, and the text that names a duplicate's other id.

**Fix.** An amendment now raises the event's `updated`, and lowers only its entry's, which the stores compare. A gateway that sees its version replaced by an end with no later `updated` amends that end. Python's follower takes no open version after an end, as only a gateway that is behind has one.

**Rejected.** Python could have taken a smaller `updated` for news. That helps no program that follows the manual of release 0.4.

**Tests.** `Reporter.EachCorrectionOfAnEndedEventStandsAndHasALaterUpdated`, `Reporter.AnEndThatReplacesAnotherGetsALaterUpdated` and `test_a_gateway_that_is_behind_undoes_no_end_and_no_correction`.

**Cost.** An event that two gateways end differently can have one more version. No format changes, and stores of release 0.4 keep the same version as ours. Until it is upgraded, a gateway of 0.4 can't amend an end that ours has amended.

**Still open,** by reading. A replaced end is amended only by a watching gateway that had the version before it, and hadn't marked that as a duplicate. Closing that needs the logbook's order in the published record.
