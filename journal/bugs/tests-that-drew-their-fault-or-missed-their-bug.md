# An expected failure could pass, and a test drew a fault that is rightly untold

**Found by** a model that measured the margin of each expected failure, and tried the targets that `disturb` can draw. None of these tests was itself seen to go wrong, except where the table says so.

| Test | How it showed, and the cause | Fix |
|---|---|---|
| `test_stations_with_one_path_miss_no_estimate_at_a_plain_readers_new_certificate` | It renews six times, and 5 renewals of 13 left no gap, three of them in a row. | The concentrator's connections take 0.3 s, as the agent's do in the test beside it. All 12 renewals then cost 17 to 21 estimates their stations. |
| `test_an_event_that_waits_for_the_stores_outlasts_its_gateways` | `disturb` draws the fault's bus anew each second. A fault at bus 69 was untold in all five tries. It is an 11 MW machine behind 0.96 pu, and no other bus sags with it, as the manual requires. Buses 31 and 47 were tried once, and untold too. | The fault is at bus 274. |
| Those that ask a node for its report | One failed on cores so crowded that its nodes stood still for over a minute. A running store closed the link, and the helper took it for dead. | The helper asks again, unless the connection is refused. |
| The three in `test_incident_file.py` | By reading: an incident of a slow start could stand for the one that they cause. Twelve starts on two crowded cores left none. | They wait until none is open, and then for their own. |
| `test_an_estimate_has_the_first_report_or_says_so_after_a_store_goes_back_in_time` | By reading: it copied a store's folder before `SIGSTOP` had stopped every thread. | It waits for that. |

The mock SCADA server's thread also ended with an exception when its listener was shut down, and `next_second` read the clock twice, so it could ask for a negative sleep.

**Wrong guesses.**

- That the backup's tests would fail if a page of the archive or a day ended while they ran. Fourteen runs under libfaketime, with that moment 5 to 46 s after their start, all had their usual result.
- That other draws would fail. All 9 generators and 19 islands that we saw drawn gave their event or open branch, and so did the 58 lines of 102 that were tried. After each of 40 trips of 49, the estimate met the truth.
- That libfaketime's leftovers in `/dev/shm` would stop a process with a reused id. A killed process leaves a pair of files, and that does no harm. Only the shared memory without its semaphore does.

**Cost.** None to the product. The test of the fault no longer tries other buses.
