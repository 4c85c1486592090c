# The console said NO ALARMS over a dark grid

Found by two models using the console. The banner stayed green for 70 s while every station was silent, and for 5 to 9 s after the stores, estimators or watching gateway had stopped. An open warning hid the doubt altogether.

The banner asked only whether some gateway had noted a watch in the last 10 s, and only if nothing was open.

It now claims that nothing more is open only if the live state is LIVE, the list is complete, and the answer's new `watched_until` is within 3.5 s of the gateway's time. The page works that age out itself, so a poll that hangs can't keep an old answer fresh. Otherwise it says that alarms are unknown, beside any that it knows.

A watcher notes its progress every 2 s, so the banner can still stay green for up to 3.5 s after the stores or that gateway stop. A lost cell, or a loss of events within the last day, now also makes alarms unknown.

The three tests in tests/lab/subscribers/test_banner.py fail without the fix.
