# Parts of different models were joined as one

**Found by** models testing the core, the clients and the operator's tools.

**How it showed.** Around a new cut at short notice, records had 382 or 418 rows of 400 with every cell listed as there. Protocol 1 sent timestamps twice and out of order
through a recut. An open HTTP stream, and `/estimates` over a span with a recut, went on with no bus once that bus had changed cell.

**Cause.** Three places each assumed that the cut never changes. The joiners put rows in order by their position in the model, whichever model each part named. A protocol 1
subscriber had a cursor for every cell that had ever held its buses, and all of them sent. HTTP chose its cells once, by the model of the moment of the request.

**Fix.** A record has one model, that of its lowest cell; `Joiner::join` and Python's `join` list any other part as skipped, and the mergers hand that part over late. A
timestamp waits for the cells of its own model. One cursor serves protocol 1 at a time, and hands over at the first timestamp whose plan is elsewhere. An HTTP stream moves to
a feed of its new cells at that timestamp, and a query asks for the cells under each model.

**What failed.** When two cells exchange a bus a timestamp apart, each says that the other has it, and a plain hand-over would go back and forth for ever. The second move for
one timestamp is now a skip.

**Tests.** `gateway/recut_test.cpp`, `test_the_merger_joins_only_the_parts_of_one_model`, `test_http_follows_a_bus_into_another_cell`, `test_parts_of_different_models_are_not_joined`.

**Left.** An HTTP stream that moves doesn't get the old cell's corrections of the last seconds before the move.
