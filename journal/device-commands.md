# Sending a device its commands

## The problem

Release 0.3 sent stop, request and start in one write, so that a stream hardly paused. A model that tested it with mock devices found that one which obeys only the first command of each read was left stopped.
It also found that a device which hangs up at a request for CFG-3 was never read, and that a probe which got no data turned off the site's stream as it left.

## Options

| For commands that come together | Why not, or what it gave |
|---|---|
| A fixed gap that suits slow devices, such as 100 ms | By arithmetic, 12 frames for each pause of a device that is only busy, where 0.3 lost none. |
| Wait for the answer before the start | The same, and a busy device never answers. |
| **A gap of 2 ms that begins just after a frame, and grows when a command seems lost. The start is repeated until data come.** | Three mock devices each lost 0 of 480 frames. In `tests/devices/commands_test.cpp`, devices that look at their socket every 1 to 100 ms are all read. |

| For a hang-up at a request | Why not, or what it gave |
|---|---|
| Give up that kind at once | A device with one client turns a stand-in away in the same manner. It would then be read by a CFG-2 that lacks its scale. |
| **Open the next connection with the next kind, and ask for the better one straight after. Shun a kind only after two hang-ups on connections that had answered.** | The mock device had no new connection in 12 s, and lost 0 of 660 frames. Being turned away costs at most 3 frames at 50 a second. |

Each later try of a shunned kind costs such a device one connection: after 1 minute, 8 minutes, an hour, and so on up to a day.

A leaving reader stops only a stream that it started and still gets. Concentrators and agents never stop a `tcp+udp://` stream, as a device that is set to send to both paths may have one switch for the two.
