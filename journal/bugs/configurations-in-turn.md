# Configurations in turn multiplied the traffic to the stores

**Found by** the developers, who listed it as a known bug.

**Cause.** A station can switch among four configurations by naming them, but a store kept only the last. So each small frame could make its concentrator send 32 KB to three stores.

**Fix.** A store keeps four too, and the concentrator names one by its tag. A store that doesn't know the tag answers "later", on which all are sent again, as before.

**Tests.** `Admission.FramesThatTakeConfigurationsInTurnSendEachOnlyOnce` and `Admission.FramesKeepTheirOwnConfigurationsHoweverManyTakeTurns`.

**Cost.** Up to four times the memory for configurations at a store. Each such frame still ends its shard's parcel.
