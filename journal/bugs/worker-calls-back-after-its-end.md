# A gateway that was stopping used a worker that it had destroyed

**Found by** a model that ran the cluster tests on a build with the address sanitizer.

**How it showed.** Two reports of a use after free, each on the HTTP thread of a gateway that had been told to stop.

**Cause.** A worker posts each job's `done` to its loop. The HTTP interface is destroyed on that loop while it still runs, so a `done` that was on its way found its worker and
its owner gone.

**Fix.** What a worker posts is dropped once the worker is destroyed.

**Test.** `ThreadWorker.CallsNothingBackOnceItIsDestroyed`.
