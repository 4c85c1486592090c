# Tests raced with their own sites, and with other tests for the disk

**Found by** a model that read the tests for races, and ran them on crowded cores with random pauses after their waits. Only the first of these was seen to fail in those runs.

| Test | Cause | Fix |
|---|---|---|
| `test_an_open_breaker_is_remembered`, and one like it | It copies a running estimator's folder. A file of unsaved estimates went between the listing and the copy. | The copy passes over a file that has gone. |
| The history drill's old disks, and the tests' search for a store's blocks | The same. `SIGSTOP` returns before a thread has finished its call, and a store rewrites segments under new names. | The drill waits until the process stands still. The search starts again. |
| `test_frames_that_went_with_three_disks_are_known_to_be_lost` | It tried every third window, for 60 s, for one that no stand-in had a part of. With a busy disk 7 windows of 10 had one, and a run took 41 s. | The two stand-ins are cut off from the concentrators until the window is sealed. |
| `test_a_site_that_has_filled_up_takes_another_store` | It gave repair 20 s to stop, from the first moment at which three stores were full. That came in passing, 10 s before repair stopped. | One wait, for both at once. |
| `test_metrics_status_and_doctor_tell_of_silent_and_late_stations` | It wanted more late frames than timely ones since the start. Timely ones from before the scenario were 6 to 13, and can be over 15; late ones were 21 to 28, and fewer on a quick machine. | It wants ten more late frames, and no more timely ones. |
| That test, and `test_a_destroyed_store_and_estimator_are_replaced` | `doctor` rightly fails if a store's syncs take 100 ms, which other tests' writes can cause. | They ask again if that is its only failure. Any other fails the test at once. |

**Wrong guess.** That tests which take one estimate would often get a thin one. With a load average over 100, the feeds of the cluster tests that have no fault lacked no station, so they stay as they are.

**Cost.** None to the product.
