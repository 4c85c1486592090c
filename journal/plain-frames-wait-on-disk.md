# A reader keeps what it read, and holds a device only while it can deliver

## The problem

A plain device can't resend, and release 0.3 lost its frames in four ways that had been patched apart.

- Unsaved frames waited in 32 MB of memory, about 15 s of a full region, and ended with their process. There were four queues for them, each with its own limit, and only those that waited for a clock were on disk.
- A concentrator that was cut off, or never heard of its ban, kept a device that takes one client. No frame of it was archived, without end.
- A device that hung up five times a second was taken for one that another reader evicts, and had one path for a day.
- An address that no model had any more was read for 2 s, whatever was still on its way.

## What was built

One spool takes every frame that waits, for whatever reason. It is a set of files that only grow. Each file takes its turn to be offered, so frames that must go on waiting hold up no others. `Tenure` holds all choices to leave a device, and each expires.

| Choice | Other option | Why |
|---|---|---|
| A frame goes to disk only once it is 0.4 s unsaved. | Write every frame, as an agent does. | That is about 0.7 MB/s and a sync for each full region, for ever, to cover 0.4 s that the second path covers too. In calm the cost is now one copy of each plain frame in memory. |
| A frame that is on disk stays on its way to the stores. | Read back and send all that was written. | Slow stores would be sent everything twice, just when they have no time. |
| A refused frame stays in its file. | Append it again. | A device that is a minute ahead would have each frame written 120 times. |
| A reader hangs up when it reaches no estimators. | When it has saved nothing for 2 s, as first proposed. | Only estimators ask for a stand-in, and they don't while they get the frames. In an outage of the stores, hanging up could only lose frames. |
| Only readers of one-path devices hang up. | All. | In an outage of the estimators both paths would hang up together. |
| Released frames are still split a few at a time, but as fast as the loop turns. | No queue. | Two minutes of 200 PMUs are 1.4 million frames, which would stop live frames for about a second. |

These options were argued, and not built.

## Wrong guesses

Half a second away looked enough for a stand-in. It is at the first try, but a reader that has been turned away for a while dials only every 1.6 s. Readers of one-path devices now dial every 0.4 s, and the absence is 0.6 s.

A concentrator that is cut off first tried again after 4 s, like any other. A dismissed one that booted again then cost its successor 6 or 7 of 50 frames. It now waits five minutes.

`restart`'s wait for a backlog was to go. It must stay for concentrators of 0.3 during an upgrade, and for a disk that fails. The command's own delivery of a ban stays too, as it frees a `udp://` device at once, where the rule takes five losses of the stream.

## What it costs

An hour without estimators costs a one-path device four gaps of 0.6 s. A device that serves its newest client, and is wrongly given two paths, has five more short fights on its first day.
