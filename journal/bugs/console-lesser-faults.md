# The console's slow banner, and its lesser faults

**Found by** two models using the console of release 0.4 in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| The banner stayed green for 3.5 s after the watch stopped. | The watch was noted every 2 s, and asked for every second. | It is noted twice a second, and asked for every 0.4 s. The banner allows 1.5 s, plus the site's deadline and a frame. |
| A likely attack left both badges green. | They went by events alone. | The banner names it until it is acknowledged. |
| A summary's dip was drawn at a moment when there was none. | An interval's range was drawn at its middle. | It is drawn across the interval, and coarse intervals are a doubt. |
| One unknown bus hid the others, and a name in lower case gave nothing. | Buses shared a request, and names were matched exactly. | Each has its own. |
| Switches showed an old answer while the stores were frozen, and the gateway was blamed. | An answer stood until the next attempt failed. | It goes after 5 s, and the message points to the stores. |
| Leaving Plots lost its signals, History's buttons lost the focus, events took no note, islands shared a label, and a switch between its positions read "open". | | Each was mended. |

**Cost.** The logbook's stores sync twice a second, where they did every 2 s. Each console asks for events 2.5 times a second.

No page can know of a silence before a note is due, so the banner still lags, by up to 1.8 s with the default deadline.

**Tests.** `test_banner.py` and `test_console_events.py` in `tests/lab/subscribers`. None covers the summary's band, the lower case, the overdue answer, the islands' labels or the switch.
