# One viewer's slow downloads held up everyone's

**Found by** a model trying to break the limits on requests.

**How it showed.** One token read four exports at 100 kB/s. Another user's 10 MB export had no byte and no refusal after 60 s.

**Cause.** A query gave up its credential's turn when it became a download, and the four places for downloads counted no credential.

**Fix.** A credential with no download gets one beyond the four, up to eight in all. Half of the four for each credential was the first idea, but two slow users would then have done the same.

**Tests.** `QueryPoolTest.OneUsersDownloadsHoldUpNobodyElses`. The cluster test that first showed it passed with the fix, and is replaced by that one, which needs no 10 s of archive.

**Cost.** Up to twice the downloads' threads and memory.
