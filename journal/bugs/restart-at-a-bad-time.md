# `restart` and `resume` went wrong at a bad time, or when run again

**Found by** two models testing the operator's tools.

**How it showed.** While one cell was lost, `restart --pause 1` took away another's majority. Beside a cell that was added and not yet cut, it waited 120 s and failed. After
Ctrl-C a concentrator stayed drained, and a `drain` made meanwhile was undone. `resume` from a bundle older than a replacement stopped at the old address.

**Cause.** One answer, whether the whole site was ready at the start, decided for every node whether to wait for it. Nothing on record told a restart's drain from an
operator's, and the command went by the site as it had been at its start. `resume` never fetched the site's changes.

**Fix.** It waits for each role and cell in which any node is ready. Its own drain is in one change with a note of the restart, so it ends only such a one, and also those that an
earlier run left. `resume` brings its folder up to date first.

**Tests.** The four tests of `restart` and that of `resume`, in `lab/operating/test_procedures.py`.
