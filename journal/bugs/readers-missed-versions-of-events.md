# Readers missed versions of events

**Found by** a model testing the events of release 0.4.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A store that had been away made an ended alarm open again. | The others sent the end only if it lay in the reader's span. | A mirror that meets an open event asks again from that event's start. It tells of no event until it has settled. | `test_a_store_that_missed_an_alarms_end_does_not_reopen_it` |
| The webhook stayed with a gateway that lacked the stores. | Any answer of 200 would do. | An incomplete answer is only the last resort. | `test_python_asks_another_gateway_for_events_if_the_first_lacks_the_stores` |
| It never posted a fault that was saved two minutes late. | Its place was a time. | Its place is the versions that it has had, for 23 hours, and its file keeps them. | `tests/cluster/test_webhook.py` |
| `watch --events` lacked acknowledgements. | It kept the site as it began. | It follows the site's changes. | `test_a_watch_of_events_tells_of_a_later_acknowledgement` |

**Options left aside.** Sending every end to every reader would send the whole logbook for each search. A store's cursor lasts only until it restarts, so the webhook would need its list of versions anyway.

**Cost.** While an old event is open, a reader dials the stores twice, and reads all entries since it began. The webhook's file has a line for each version of the last day. Release 0.4's file is still read.
