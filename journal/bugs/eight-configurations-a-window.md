# The stores refused a device's ninth configuration

**Found by** a model testing the connectors. Thirty PMUs joined a PDC's stream one by one, and its unchanged stations lost up to 15 s. An STTP device whose digital words came and went lost a quarter of its frames.

**Cause.** A store took eight configurations from a concentrator for one station and window, and refused further ones for good. Each new frame size is a new configuration.

**Fix.** Stores ration bytes alone. Configurations count towards the block's cap beyond the 256 KB that eight could take before. Raising the count would only have moved the loss.

**Test.** `HonestFrames` in tests/store, which also shows that a flood is still capped.

**Cost.** A block can be no larger than before.
