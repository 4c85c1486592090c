# A paused reader threw away the frames in its socket

**Found by** a model testing the clients and connectors.

**How it showed.** Agents that were stopped for 5 s lost the whole pause in 6 of 12 tries, and logged `it sends no data`.

**Cause.** After a pause the reader's timer can run before its socket is read. It found 3 s of silence, and closed the socket.

**Fix.** A reader judges nothing for 750 ms after `PauseWatch` has seen it stand still.

**Tests.** `WhatWaitsInItsSocketAfterALongPauseIsRead` in `tests/devices/reader_test.cpp`.

**Cost.** A device that is really gone is dialled up to a second later after a pause.
