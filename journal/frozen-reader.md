# A frozen concentrator and a device that takes one client

A stand-in can read such a device only once the old connection is gone. When a concentrator dies its kernel closes that
connection. When it freezes, its kernel goes on acknowledging data, and the device stayed dark until the concentrator woke.

Something that isn't frozen has to close the connection. Only the last of these was built.

| Option | Why not, or why |
|---|---|
| A small receive buffer, so that the device stalls and gives up | Whether it gives up, and when, is the vendor's choice. |
| A child process that holds a copy of the socket and shuts it down | Loses least, but freezes with its parent under a control group's freezer. |
| A socket filter that hides the device's answers to keep-alives | Needs a buffer sized to each stream, and rests on how the device probes a closed window. |
| systemd's watchdog | Only under systemd, where one service runs all of a machine's nodes. |
| A kernel timer that sends SIGKILL unless the loop keeps postponing it | Twenty lines, and the kernel does the work. Chosen. |

The price is the frames that the concentrator had received and not yet saved, which a thaw would have kept. So the timer runs
only while it holds a one-path TCP device. Arming it for every plain device would turn a stall of one machine that hosts both
paths from no loss into a loss.
