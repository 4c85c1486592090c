# An STTP device's frames depended on their reader's circumstances

**Who found it.** A model testing the connectors, and a later one that tried edits and absent values.

**How it showed.** A signal that lagged by two frames, or had its times cut to milliseconds, split every frame into a conflict. An outdated `FramesPerSecond` did much the same. A value that came once a second made prompt frames `late`. An absent status word read as good. An edited device was misread, with no remark, until its new metadata came. `forward` published the second digital word as the first while that was absent.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A signal had "gone on" once it filled a frame that was begun later, which a lagging one does at once. | It must also have a later stamp. |
| Frames were found by exact ticks. | Times within 1 ms are one frame's. |
| Every signal was awaited in every frame. | Each signal's stride is learnt from its last two gaps. |
| A frame was dated by its end. | It is dated by its first value. |
| A straggler began a new frame. | It enlarges the old one, once, for the archive. The archive's readers take a frame that is part of another for a repeat. `replay` still sees both. |
| The metadata's rate was believed. | stations.csv overrules it. |
| An absent status was zero. | It has the error bits. |
| Frames went by outdated metadata. | They are kept until the new comes, and retracted if a signal's meaning has changed. |
| Published words were numbered by place. | They go by their bits' names. |

**Two mistakes of the first fix**, found by reading it again. A frame that waited for stragglers swallowed a later one with the same stamp. And two gaps of the whole device made all its signals seem slow.

**Options not taken.** Holding frames until the new metadata comes would darken all of a publisher's stations at each edit of any device. Sending enlarged frames to the estimators would need containment in the solve's rules.

**Cost.** A device whose status signal is offered but never sent is now unusable. A word `DV3` that follows no `DV2` is now published as the third. Estimates still use an edited device's frames until the metadata comes, and a signal that lags by under a second still delays its frames.

**Tests.** tests/lab/devices/test_publishers.py, `SttpFrames` and `MeasuredSignals`.
