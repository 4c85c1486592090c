# Four ways in which a new cut lost or repeated records

**Found by** models testing the core and the clients. All but the last take no fault.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| An HTTP stream lost the corrections of the last seconds before the cut, with no notice | It moved to another feed, and the former's corrections had no audience | The former feed stays for 20 s, and passes on its corrections and notices of the timestamps that the stream had there | `test_an_http_stream_gets_the_corrections_of_the_cell_that_its_bus_has_left` |
| A relay dropped its links some 25 times as a cell was added, and lacked that cell at first | It asks for a coming cell early. Until then a gateway sends the first cell with no buses, which the relay took for malformed. | Such a piece only keeps its place in time | `Recut.ARelayKeepsItsLinkWhileTheCellThatItWantsIsStillToCome` |
| Protocol 1 got corrections twice when its bus moved and came back | The new cursor replaced the retired one, and began with older corrections | The retired one stays, and the new one has only its own timestamps | `Recut.ProtocolOneGetsEachCorrectionOnceThoughItsBusComesBack` |
| With its bus moved into a lost cell, a library skipped in its own name, and was told of 260 missed corrections that didn't exist | It learnt of a new model only from a piece of it | A gateway says so when a cell's estimates stop having any of the buses | `Recut.AClientFollowsItsBusIntoALostCell`, `test_both_clients_follow_a_bus_into_a_lost_cell` |

**Cost.** One small message in protocol 2, which older clients pass over. A feed that streams have left counts toward the gateway's 64 for 20 s.
