# After a changed `rate`, an export was empty at exit 0

**Found by** a model testing the operator's tools, by the documented steps for changing any setting.

**Cause.** Windows are numbered by slot, and nothing recorded or compared the rate.

**Fix.** A store's folder records the rate and the shards, and a store with data doesn't open under others. That alone left the bug as it was: the first store refuses, the other four
run on at the old rate, and the operator's edited folder asks them for the wrong slots. So a reader also asks each store's status when it connects, and takes no answer at another rate.

**What failed.** Writing the record during the start held up a store with slow syncs, which `Repair.ALongOneKeepsNoLiveWindowInMemory` noticed. The first cleaning writes it.

**Tests.** `Layout.AStoreWithFramesRefusesAnotherRate`, and tests/cluster/test_store_settings.py.

**Cost.** A new file, and one status for each connection of a reader, sent with its first request.
