# The console's lists and plots said what wasn't so

**Found by** two models using the console of release 0.4 in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| The banner stayed green after a short circuit. | It counted only open events. | It names alarms that ended unacknowledged, and the gateway lists those next after open events. |
| A click acknowledged a card that had just come. | New cards went on top. | Cards keep their places under the pointer, and one that has just moved takes no tap. |
| The list hid an outage. | It ignored `unwatched`. | It shows the last three spans. |
| A plot of a span that hadn't passed stayed empty, and its download said `complete`. | A span was read once. | That is a doubt, as are an absent signal and a summary wider than the span. A plot with doubts is read again. |
| With no estimates, a current was drawn as a voltage, and events and the search were gone. | The model came with the live picture. | It is then fetched by itself. |
| A plot ended just before its event. | It ended at the moment on show. | It goes 2 s further. |
| A generator's bus showed negative MW, and an unmetered line gave a false reason. | Both ends showed the from end's flow, and one reason served for all. | Flows say "in" or "out", and the reason goes by the ends' statuses. |
| Switches named another substation. | A channel's index was taken for a bus's. | Such a channel stands for its bus. |

**Cost.** A plot with doubts asks again every 5 s. The banner is amber until each alarm of the last day is acknowledged.

**Tests.** `tests/lab/subscribers/test_console_events.py`. No test covers the tap, the line's reason, or the doubts about an absent signal and a summary.
