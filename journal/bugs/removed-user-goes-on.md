# A removed user went on making changes and downloading

**Found by** a model testing access and limits, at 10f388f. The second in which a cut-off node still judges was known.

**How it showed.** A removed operator opened a branch through a gateway that had missed the removal. With no fault, 194 of her 200 queued changes were saved after `user remove` had returned,
and her downloads ran to their end. `user remove estimator-1` revoked that node.

**Cause.** A gateway authenticated a request once, on arrival, by the site that it had then. The change carried only the user's name, and the judging node checked only the gateway's certificate.
That node counted itself in touch for as long as its links looked alive.

**Fix.**

- A gateway says which credential the user showed (`SubmitForUser`), and the judge refuses unless it is in force. A change is judged once, so this needs no place in the stored record, which older programs must go on reading.
- A judge first calls the roll (`runtime/changes/roll.hpp`), and waits for answers from nodes that include a holder of each saved change.
- A query gets the archive, or a desk, only after a refresh from a node that is in touch, and a second look at its user. That part also works before the upgrade is finished.
- A revocation ends the user's waiting and running reads. A change under way isn't cut off, since it may have been taken and must get its true answer.

Judging by sequence numbers, with no new message, was dropped: a gateway that has the user's own last change, but not the revocation, numbers the next one past both.

**What is left.** A gateway that is cut off still serves a removed user its own live feed, model, audit and incidents until it has a link again. A banned concentrator hears of no revocation.

**Tests.** `tests/cluster/test_removed_users.py`, and two in `tests/changes/keeper_test.cpp`.

**Cost.** One round trip more for each change. One more connection, and the list of all changes' ids, for each change or archive read over HTTP; those get 503 if no node is in touch.
