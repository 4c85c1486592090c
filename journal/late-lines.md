# When a line of JSON is judged late

## The problem

On crowded cores a few live HTTP records came 0.3 s past their deadline with no mark. A line was judged as it went from its stream's queue into libevent's buffer, and three waits came after that. libevent writes only in a later turn of the loop, after the other streams have been rendered and after any wait for a core. It writes a long line in several turns. And the kernel takes megabytes that it hasn't sent.

A seeded test with real sockets draws the line's size, and whether the server's thread stands still or the reader is slow. It showed each of the three.

## Options

| Option | Finding |
|---|---|
| Write at once, and keep the mark at the line's start | It ends the first wait only. A long line can begin in time and end late. |
| Mark whatever might be late | It would mark lines that come in time, which a protection tool then drops. |
| **Keep the line's last 8 KB back, and put the mark there** | Chosen. The ending is judged and written in one step, once the kernel has sent all before it. |

A line of up to 8 KB takes one write as before, and one `ioctl` more. A longer one takes a second write. Once a line is late nothing waits for it, so a stalled reader still meets libevent's timeout.

## What is left

The thread can still lose its core between reading the clock and the system call, which is a window of microseconds. An ending can meet a receive window that has just closed, but then the reader's own socket is full of lines that it hasn't read. No sender can see how long a line waits there, or in the network.
