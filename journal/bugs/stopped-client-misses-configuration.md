# A client of `forward` with its data off misread every later frame

Found by a model testing the connectors. A client turned its data off, a station's currents changed places, and the client turned the data on again. All 150 frames then gave one line's current under the other's name.

The new CFG-2 went out as if it were a data frame, so only to clients that were streaming. Now the server notes that each present client is owed it, and sends it before that client's next frame. That costs nothing.

`AClientWhoseDataWasOffGetsTheNewConfigurationBeforeAnyFrame` covers it. That test calls the new function, so it was the tester's case that showed the old program failing.
