# A new model lost a report, or moved a report or an order to other equipment

Found by models testing switching and the operator's tools, in four ways. A RAW file that reversed a line lost SCADA's report of it. A case that dropped a parallel circuit passed its report to the circuit that was left. An order stayed with its bus numbers when two buses exchanged them. And both stayed with a RAW switch's id when two nodes exchanged numbers.

A point was a hash of a name that is made of numbers, and nothing asked what that name had meant.

`Succession` now says what has become of a branch or switch in another model. `ReportLineage` reads each report by the model of its own time and follows it, for the estimators and `/topology` alike. Stored reports keep their keys. A model that would move an order is refused when it is activated. That check is the command's, since a new rule of admission would have voided changes that are already saved. `meridian scada` scans again after a change of the model, as repeats would be read by the old one. I first had it date them anew, and a tester showed that a cut-off copy then undid later reports. That tester also found that a removed bay's order passed to the next bay, and that corrected names dropped a report. `one-report-displaced-another.md` has two later fixes.

The cost is that an estimator or gateway unpacks each earlier model that still has a report, once and off the live path. A report of a branch whose buses were renumbered waits for the next scan.

The tests are in `tests/lab/operating/test_switching.py`: those of a reversed line, a dropped circuit, and exchanged buses and nodes. Each failed without the fix.
