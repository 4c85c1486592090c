# A switch lapsed when its line got a new bus

**Found by** a model testing the core.

**How it showed.** A line was switched open, and a model put a bus in its middle. That was Saved, both halves were in service, and the bus behind them was `unchecked` and 0.04 pu wrong.

**Cause.** With no circuit left between its two buses, a setting was taken to have gone with its line.

**Fix.** If one of its ends has a new neighbour, or has gone while a new bus has come, the model is refused until the setting is released, and so is such a setting while the model waits. Nothing tells which half is open, so it isn't carried over.

**Considered.** Refusing every model that drops a switched line. That is how a line is usually retired.

**Test.** `SetBranches.AModelThatPutsABusIntoASwitchedLineIsRefused`.

**Cost.** A model that retires a switched line and builds another at one of its ends needs the release too. Admitting a model unpacks the one before it, once anything has been set.
