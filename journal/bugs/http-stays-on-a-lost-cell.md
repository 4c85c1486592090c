# An HTTP stream didn't follow its bus out of a lost cell

**Found by** a model testing earlier fixes.

**How it showed.** A cell was lost, and a new model moved its buses to another. An open `/live?buses=` stream gave only skips from then on, while `watch` and new streams had every estimate.

**Cause.** A stream changed cells only at an estimate of its old cells by the new model, and a lost cell makes none.

**Fix.** It also does at a skip, by the model of that timestamp.

**Test.** `test_an_http_stream_follows_its_bus_out_of_a_lost_cell`. It costs nothing.
