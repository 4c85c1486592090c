# A timestamp is complete only once all that had come is read

## The problem

After all nodes stood still for half a second, estimates were published that lacked most stations, though every frame had come in time. A concentrator read 512 datagrams in a turn, took its sockets for read, and gave up on every frame that was due by the wait ago. The same could happen with a stream's share of a turn, with more ready sockets than libevent lists at once, and with an STTP reader's own thread.

## Options

| Option | Outcome |
|---|---|
| Read 64 times as much in a turn | A tester's trial had 1 such estimate in place of 109. It only moves the limit, and a flood would starve the timers. |
| Hold the watermark while any socket has unread data | Not built. One flood would hold it for ever. |
| The kernel's time of arrival for each datagram | Not built. It is by the wall clock, and streams have none. |
| Count bytes: all that had come by some moment is read once as much has been read as waited then | Chosen. It serves both kinds of socket, and a flood holds the mark back only by the socket's room. |

The loop keeps that mark. It takes the time before it asks the kernel, since the process may stand still at any moment after that.

## Result

Six stalls of 0.5 s at 500 buses, on four cores of a busy machine, one run each:

| | Estimates that lack over a tenth of the stations | Skipped |
|---|---|---|
| 0.5 | 28 | 130 |
| Now | 0 | 141 |

An STTP reader's mark is a packet or two old. So a concentrator that has one gives up on a missing frame that much later, and the estimators' own limit then closes the timestamp.
