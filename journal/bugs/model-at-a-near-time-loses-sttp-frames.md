# A model at a near time lost frames of a new STTP publisher

**Who found it.** It was the admitted rest of an earlier fix, and stood in the README.

**How it showed.** A model that was activated 3 s ahead moved a station to a publisher that took 9 s over its metadata. The frames in between were never read.

**Cause.** The command waited for the new subscriptions only if it was given no time, or one that had to be put off anyway. A rollback that staged its own model never waited, as concentrators prepare only for a staged one.

**Fix.** Both commands wait whenever the notice is under 45 s, and a time that has become too near is put off like any other. Such a rollback first stages its model in a change of its own.

**Rejected.** Reading the old publisher until the new one answers would put one device's frames under another's channels.

**Cost.** A named time can be put off by up to 47 s. A rollback that fails after the wait leaves its model staged. The wait still ends after 45 s, or 10 s before the next scheduled model.

**Tests.** The first two in `tests/lab/devices/test_publishers_and_models.py`.
