# A report got the wrong place in the order, or never came

Found by a model testing switching, and the last two by a model testing the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| With two copies of `meridian scada` and slow time tags, trips had no effect after one copy died. | Each copy knew only its own last report. | The gateway's answer lists the reports that are `overruled`, and the command scans their stations again. My first fix dated them by their arrival, and a tester showed that a late link then undid a reclosing. Dating all by arrival would have dropped the time tags that the manual promises. |
| A gateway that woke undid a later report. | It dated a request when it got round to it. | It subtracts the time for which the kernel has had the request. A body that is too large for the sockets' buffers still counts from when it is read. |
| A scan closed a tripped line that had two points. | The last row to be sent won. | Rows of one subject make one report, which is `invalid` while they differ. "Open" would be wrong for a breaker and a half. |
| After a restart of the command, one of a line's two points closed it as `good`. A tester of the fix above found that. | Rows that had never been reported were passed over. | "Closed" is `invalid` while another row of the subject is unheard. |
| After a change of the model, a cut-off copy's old "closed" undid a trip. Release 0.4 was right; a tester of our fixes found it. | For a new model the command posted all positions again with the present time, and a silent link counts as current for 20 s. | It asks the server for scans, and dates nothing anew. This row has no test of its own. |
| The command stayed with a standby server. | Only a broken link was a failure. | It goes on to the next server if no scan brings a point. |
| A dead server was called fresh when the gateways returned. | The poster wasn't told that the link had closed. An earlier fix had made it remember the last word. | It is told. |
| On slow disks, repeated scans never saved their last points. | The outbox's window, which ended the jam of reports, began again at the first entry with each scan. | Entries that are still to be sent keep their lead, and the window counts entries as the stores do. |

Each other has a test in `tests/lab/operating/test_switching.py`, which failed without the fix. A POST now also reads the entries that it touched.
