# A slow peer keeps its connection

## The problem

Lateness made work. A link that was silent for a second was closed and dialled again. Stations left datagrams after 2 s of silence, and dialled a spare after 1 to 3 s. In a collapsed storm, release 0.3 opened 103 connections a second. After a pause of 3 s its concentrators took 3.4 times their usual cores.

## Links between nodes

Every role relies on what a lost link means: both ends forget what was under way, and no answer crosses from one link to the next.

| Option | Finding |
|---|---|
| Wait 10 s before calling a link lost | Every rule that waits for a lost link gets ten times slower. Not built. |
| Tell nodes that a link is suspect | Each role needs a second way to void answers, and the seeded tests cover none of them. Not built. |
| Lose and regain the link over the same connection | Chosen. Each end sends a numbered mark, and drops what it reads until the other's mark comes. No role changed. |

The plan was to dial a replacement beside each suspect link. That is the very handshake that we wanted to save. The kernel already knows the difference: a stopped or starved process's machine still acknowledges packets, and a cut one doesn't. A connection that is losing packets is closed after a second as before, since TCP's backoff would outlast the cut.

The price is paid behind a proxy that acknowledges bytes and then loses them. Such a link takes 10 s to be dialled again.

## Stations

A silent path gets 200 ms of frames on the stream every 2 s. When it answers again, the station probes, and is back on datagrams a round trip later. Datagrams that overflowed a silent concentrator's socket don't count as lost ones. If both paths are silent and their machines answer, the wait for a spare is three times as long. It can't be endless, as two frozen concentrators look the same. The path that wakes second gets half a second to follow.

## Why a handshake took 4 ms

The guess was OpenSSL 3.0's slow parsing of certificates. That takes only 0.13 to 0.27 ms. A profile showed 72% in generic curve arithmetic: the test machine's OpenSSL configuration lists P-384 first, which has no fast code in this version. For a while the links named their own groups. We took that out again, as it overrode a security policy that is the machine's administrator's to set. One who lists X25519 first gets the gain below.

| Both ends in one thread, alternately on a busy machine | Time |
|---|---|
| P-384 | 9.5 and 9.0 ms |
| X25519 | 1.8 and 1.7 ms |

The dialler's first choice decides, so released agents on such a machine cost what they did.
