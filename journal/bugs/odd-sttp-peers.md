# One odd value, or openPDC's defaults, cost whole links

**Found by** a model that rebuilt peers from the STTP library's source.

| How it showed | Cause | Fix |
|---|---|---|
| A PMU gained a signal, and unchanged stations lost 81 of 300 frames. | The publisher sends a new signal under the old index, with the number 2^31 - 1, and the reader hung up. | Whatever is wrong with one value, signal or device costs only that. All 100 seeds of `OddValues.CostNoOtherValue` failed before. |
| A publisher without `FramesPerSecond` wasn't read. | The field was required. | The site's rate stands in, and the probe measures it. |
| The .NET subscriber was refused. | Its default is UTF-16. | Both byte orders are served. |
| A relay's readings were all `clock unlocked`. | SEL Fast Message's status word was read as C37.118's. | Known other protocols go by openPDC's verdicts above bit 15. An unknown one is still taken for C37.118, which errs towards leaving frames out. |
| A device wasn't dialled again while a name server's zone failed. | `res_search` gives the error of only one of a name's forms. | Each form is asked by itself, in C++ and Python. |

**A large stream's first second.** The known issue that a stream of 3,200 stations may drop its first second is of `forward`'s output. It was seen as frames that the stream counted late while it started, and those are archived all the same. `SttpFleet.EveryFrameFromTheFirstOnIsMade` shows that the reader's assembly makes every frame of 3,200 devices from the first on. No real publisher of that size was read.
