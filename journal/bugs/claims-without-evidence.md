# Four claims that rested on the absence of bad news

Found by models testing the core and the others' leads.

| Claim | Fix |
|---|---|
| A gateway that had paused said that its subscriber read too slowly. | It says so only of records that it had had the chance to send. |
| A subscriber that resumed ahead of its gateway was owed nothing for the timestamps between. | It gets them as late versions when they are decided. |
| `status` counted stations as usable before any estimate. | A station counts only once its cell has had one. |
| Estimates lacked a site's first report and didn't say so, on the word of stores that hadn't caught up. | That word counts only on a site that has neither a report nor a `scada` token. That missed a first report by an operator's credential. So a store also writes its file once it has read three others, even if that is empty. After a start without one, it vouches for nothing until then. Waiting for a whole catch-up left a new site in doubt while one machine was down. I had first dropped the exception altogether, which put a site without SCADA in doubt when a third store restarted. An old snapshot of the file can still hide an operator's first report. |

Three tests in `tests/lab/subscribers/test_time.py` failed without the fixes. `OneThatResumesAheadGetsWhatWasSkippedForIt` was run only with its fix.
