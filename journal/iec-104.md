# Following SCADA over IEC 104

The open library, lib60870, is under the GPL. A client that only listens is small, so it is written here, without I/O, and the library served only as a peer.

## Where reports go

| Option | Cost |
|---|---|
| Straight to the stores | It takes an operator's certificate, which could also sign changes, on the machine nearest to SCADA |
| To a gateway's HTTP port | A handshake for each batch. The token can only read and report, and the gateway knows the current model. Chosen. |

Each point keeps only its last report, with a mark until that is saved. So there is no queue to bound, and the stores keep only the last one anyway. A trip and its reclosing within one batch show only as closed.

## Whose time

The site keeps the report with the latest time. An interrogation has no time tags, so its points are dated on arrival. If a substation's clock is a minute slow, its next trip would be dated before that scan, and be ignored until the next one.
On one link the last report to come is the true one, even when buffered events follow a scan. So a tag is held between that point's last report and now.

## Against lib60870

On loopback, with Svedala at 10 frames a second, and all 15 nodes on three shared cores:

| | |
|---|---|
| From the command's start to the end of a scan of 49,927 double points | 0.9 and 1.0 s |
| From a change at the server to an estimate that shows it, 16 changes | 0.46 to 0.81 s |
| The server was killed with a switch open, and started with it closed | The next scan closed it |
