# Failing over between gateways

## The problem

A subscriber must lose no timestamp when its gateway dies, freezes, slows down or is cut off from the estimators. The last
is the awkward one: that gateway stays alive and dutifully says "skipped".

## Options

| Option | Why not, or why |
|---|---|
| Switch on missed heartbeats | Misses the gateway that is cut off. Not built. |
| Always take two feeds | No delay at all, for twice the traffic. Kept as an option for protection tools. |
| Ask a standby as soon as a record is overdue | One rule for every kind of failure, and no cost while all is well. Chosen. |

## What went wrong

- **The rule fed an overload.** With a fixed threshold of 50 ms, a cluster that was late for other reasons made all 150
  subscribers switch at every timestamp, and each subscription selected its buses afresh. At 5,500 buses, gateways sent
  2,423 Mbit/s in an overloaded run against 978 in a healthy one. The client now grows patient when both gateways are late,
  and a gateway keeps a standby's selection.
- **A restarted gateway repeated estimates.** It learned the last seconds' decisions and sent them as "late" to subscribers
  that had already had them elsewhere: 55 in one drill. Our client library hid this by dropping repeats; the history
  checker, which reads the raw feed, did not. A late estimate now goes only where its skip went.
- **A woken gateway sent version 1 after version 2**, 17 times in one drill, since decisions can overtake each other. It now
  never releases a version below one already released.
- **A healed partition made first records late.** On separate machines, 42 came up to 428 ms after their timestamps at one
  gateway, just as the backlog of late estimates and corrections went out on the same links. Our guess had been that watching
  the link's queue was enough, but sockets hide megabytes. Corrections are now paced, two for each slot.

## How long to hold a decided slot

An undecided slot blocks its successors. Skipping it early frees them, but a skip is infinitely old. A third replica takes
over about 90 ms after two have died at once, so a gateway waits 150 ms from the moment a successor is decided. That figure
is reasoned, not tuned.
