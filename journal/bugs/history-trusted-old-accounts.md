# `history` exited with 0 and lacked published estimates

Found by models testing the core and the stores: behind a congested link, as a paused store woke, and after estimators had lost their disks.

Stores took any three estimators' last accounts as current and as covering the whole past. An account now has its time, and counts for 1.25 s. It also says from when its author's disk is unbroken. For earlier times it counts only if all five are heard, since then nobody else can hold anything. Without that exception, three replaced disks would have doubted a returning store's past for ever. An estimator that starts with the others on an empty or old disk marks the whole outage as unknown, as nobody can say when it stopped.

The costs are two small messages a second from each estimator to each store, and that wider mark. My first version sent four, which broke the budget of messages in calm.

That left two holes. An estimator forgot that its disk was new if it restarted again. And it didn't notice an empty disk if another estimator had settled just before it, since that one's floor replaces all earlier horizons; the first case with two lost disks then still failed. So the slot is now kept in the file `known-from`, and a missing file counts as an empty disk on any site with a past. Kept for ever, it would have stopped a new store from closing its windows while one estimator is down. So a store that has accounted past it says so, and the estimator drops it. An old snapshot can still go unnoticed in that race.

Three tests in `tests/lab/subscribers/test_time.py` show it. I wrote one of the woken store too, but it passed without the fix in both forms that I tried, so the congested link stands for that cause.
