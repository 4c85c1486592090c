# Clients skipped estimates that a gateway had

**Found by** models testing the core and the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two gateways lacked different cells, and every record lacked one | A standby told only how many cells it had | It names the others, and the client takes both gateways for 2 s at a time. Naming alone left every record to a race, and 167 of 270 still lacked a cell on one crowded core. With both changes none did on three cores, which does not tell the two apart. | `test_both_clients_take_each_cell_from_the_gateway_that_has_it` |
| A Python pause of 1.6 s cost about 100 estimates | Silence was judged before the sockets were read | It counts up to the last look at them | `test_a_python_subscriber_does_not_take_its_own_pause_for_its_gateways_silence` |
| 0.7 s in a correction's handler cost 62 to 106 | Only a first record's handler, or the timer, excused a pause | Any event does | `Subscription.ASlowHandlerOfCorrectionsCostsNoEstimate` |
| A failover while 1 s behind cost 14 to 23 | The standby had 8 ms to answer | Past the deadline, half a second if a gateway has said that it has the estimate | `Subscription.OneThatBeginsASecondBackWaitsForItsBacklog` |
| `credential retire` left a gap | Both gateways were left alone for up to 200 ms | With no link left, one try at once. Python also reads its credential at each dial. | `Roster.WithNoLinkLeftAGatewayThatWasServingGetsOneTryAtOnce` |
| An unknown bus was never refused if the client started first | Its own skips counted as a feed to resume | Only a gateway's record does | `test_an_unknown_bus_is_refused_though_the_client_started_first` |
| A relay and Python's `Archive` kept the addresses of replaced gateways | The relay never passed its roster on, and gateways.json had no HTTP port | Both do | `test_a_relay_and_pythons_archive_find_gateways_that_were_replaced_together` |

The expected-to-fail tests of these counted skips under a deadline of 250 ms, which a busy machine causes too. They all passed once with the fixes, and were then replaced by the tests above, which don't depend on speed.

**Cost.** A client that is already late says "skipped" up to half a second later when its gateways fail while it catches up. A crowd that loses every gateway dials once without the random pause.
