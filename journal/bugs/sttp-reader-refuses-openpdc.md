# The STTP reader refused a publisher that behaves as openPDC's does

**Who found it.** A model testing the connectors, with a stand-in that follows the source of sttp/gsfapi. openPDC itself was not run.

| How it showed | Cause | Fix |
|---|---|---|
| "What it sends isn't STTP" | A greeting's limit of 16 KB was applied to a first message that was the metadata. | A first message that is a success may be large. |
| A hang-up at every subscription, at 80 ms away | Until its index is confirmed, the publisher marks packets with the other. | They are passed over. |
| A calculated `PMU1-FQAVG` stopped its device. | Signals were classed by their references alone. | `SignalAcronym` counts too. |
| `forward` of over 2,048 stations was empty. | A concentrator's limit suited only C37.118. | The limit is gone, and the queue's grows with the stations that send. |

**Cost.** A `CALC` signal with a reference such as `AV1` is no longer read, as the manual always said.

**Tests.** tests/lab/devices/test_publishers.py, and `TapsTest.AUserMayAskForAWholeFleet`.
