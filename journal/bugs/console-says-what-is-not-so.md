# The console said what wasn't so, and lost the operator's note

**Found by** a model using the console in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| Acknowledging one incident acknowledged others, even a likely attack. | An acknowledgement names one subject, and matched every incident that had ever had it. | It matches only where that subject was at the moment that the id names, and an id names a subject that was there then. |
| Each planned outage of a measured line raised an incident. | The currents and breakers of any open branch are named `branch open`. | Only the finding on the branch itself counts, which is made only against the model. |
| A lost cell's channels said "Used", and its skips weren't counted. | No finding was taken for use, and a record with any cell for a whole one. | Both look at the cells' outcomes. |
| A trend from an incomplete archive stood as fact. | The doubts were ignored, or switched off. | They are shown. |
| A bus's trend had holes, and a flow from before a trip was drawn after it. | A timestamp's last record won, though it was another cell's. Points stood at their step's time. | Such a record changes nothing, and a point has its own time. |
| History showed a state under a typed time, never looked for corrections, kept an old choice of versions and left out new findings. | As it says. | It names the timestamp, and asks again for 15 s. |
| Health said "Don't act on it" over current tiles, and a step of the desk's clock gave STALE for 20 s. | One notice for all views. The largest of 20 clock offsets won. | Health leaves out a stale picture instead. Offsets that no delay explains are dropped. |
| Signing in or out ended on the browser's error page once the page's gateway had died. A pasted token was ignored, and a sign-in could be abandoned. | `location.reload()`; a token was read only at load; the feed's turn to another gateway aborted every request. | The page starts over by itself. |
| A note went with a failed poll. | It was the card's state. | It is the list's, and is shown by itself while it has no card. |

**Wrong guess.** Asking only that the named subject was seen after the acknowledged incident began isn't enough: a station can leave one incident for another that began before it left.

**Tests.** `IncidentsTest.AnAcknowledgementIsOfOneIncidentThoughAStationHasBeenInTwo`, `ABranchThatIsOpenAsModelledIsNoTrouble`, and `lab/subscribers/test_console.py`. The holes, the
points' times, the new findings, the old choice of versions, the clock's step and the abandoned sign-in have no test yet.

**Cost.** A model incident for an unreported trip lists the branch, and no longer the stations that measure it.
