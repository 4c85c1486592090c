# `forward` with a long wait dropped a prompt client

**Who found it.** A model testing the fixes for devices and agents.

**How it showed.** With 15 KB frames and `--wait-ms 6000`, one station's death disconnected the client, with no line in the log. Release 0.3 passed.

**Cause.** An earlier fix let a silent station hold rows up for the whole wait. They then went out in one turn, past a client's fixed limit of 1 MB.

**Fix.** A client is dropped only when it is behind by 20 s of frames too, and the log says so. A stalled client of a large stream can hold that much more memory.

**Test.** `DeviceServer.APromptClientOutlastsSecondsOfFramesAtOnce`.
