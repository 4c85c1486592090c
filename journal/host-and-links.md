# The host: links, time and scheduling

## The problem

Protocol code must run unchanged in a seeded simulation, and the real thing must carry 384,000 frame copies a second
and an estimate of 145 KB to 150 subscribers within a few milliseconds.

## Choices made from reading, not from measurements

- **libevent, with OpenSSL reading and writing memory.** OpenSSL on a socket makes a system call for each 16 KB record,
  nine for an estimate. Asio was not tried; prototypes had found it slow to compile.
- **Handshakes on other threads.** A full one costs about 4 ms at both ends together (28 core-seconds for 6,400 at
  start-up), which would be a quarter of a frame interval on the node's thread.
- **The cluster's time is a veto, not an average.** A node keeps its own clock, which is normally disciplined far better
  than a ping can measure, until three estimators contradict it. Their clocks are remembered against the steady clock,
  so a step of one's own clock is seen through at once. Otherwise a gateway stepped 30 minutes ahead would skip 108,000
  timestamps before its next ping.

## Where the time went

We guessed that system calls would dominate a concentrator, and that datagrams would bring a frame to 2 or 3 µs. The first
profile showed 19 µs a frame, with 40% in our own look-ups and a third in the kernel. On these virtual machines a process
wakes with cold caches. A chain of dependent loads, after a 1 ms sleep, cost per load:

| | Small pages | Huge pages | Huge pages, pinned |
|---|---|---|---|
| Crowded 32-core machine | 537 ns | 324 ns | 235 ns |
| Quiet 8-core machine | 104 ns | 98 ns | 117 ns |

So a frame costs the cache lines that it touches, and a wake-up costs all of them again. Five concentrators at 1,400 buses
on the quiet machine, one 5 s run each:

| Option | Cores |
|---|---|
| Look at the sockets every 1 ms | 0.64 |
| Every 4 ms | 0.46 |
| Every 4 ms, malloc on huge pages | 0.55 |
| Every 4 ms, jemalloc on huge pages | 0.55 |

Neither allocator helped, so neither is used. Concentrators now choose their own few wake-ups for each slot, and the link
tables are flat.

## Scheduling

With every role on one machine, a woken solver or gateway thread waited out another thread's 3 ms slice, at each of about
six hand-overs. Niceness doesn't change that. A short slice does, and needs no privilege. At 11,000 buses on a crowded
machine, in alternating 14 s runs, usable state age in ms:

| | Median | p99 | p99.9 |
|---|---|---|---|
| Default slices | 50.8, 43.7 | 113, 68 | 150, 85 |
| 0.4 ms for estimators and gateways, stores niced | 42.7, 41.8 | 67, 58 | 86, 66 |

Nicing the stores was a mistake. After a total restart at full size on one machine, they were starved until their links
timed out (527 silent links in 150 s), and the resends kept the machine saturated: 82% of the last two minutes' timestamps
were skipped. Without it, a drill with another seed had 51 silent links and skipped 28% of all its timestamps. So stores keep
their share. The other causes are in [recovery](recovery.md). Estimators and gateways were later given more than theirs; see
[solving ahead](solving-ahead.md).

In the table's runs the last subscriber was served 5 ms after the first. Sealing and sending an estimate's copies on several
threads is aimed at that, and [gains 1.6 ms](solving-ahead.md).

## A congested subscriber

On separate machines a raw full feed ran up to 518 ms late for four seconds after a partition healed, and now and then 254 to 302 ms
late with no fault at all. The first was corrections: two to a first record tripled the traffic, and the kernel took them all, so the
gateway never saw a backlog. The second looked like TCP's 200 ms wait before it resends, though no loss was counted. A subscriber's
socket now holds 192 KB unsent at most and resends after 50 ms, and a correction goes only when nothing waits.

## TCP's defaults

Over loopback no packet is lost, so these showed only on separate machines.

**Congestion control.** The machines' default was BBR. A subscriber that had fallen 490 ms behind stayed there, and one feed stood still for 100 ms.
BBR paces at the rate that it last measured, and now and then holds a link to four packets, so sockets now ask for CUBIC. We expected that to shorten
fan-out too, and it didn't: a median age of 37.6 ms against 37.5, and a p99.9 of 61 against 65, in one run each on different layouts. A feed
stood still again afterwards, so BBR was not that stall's only cause. Unpaced bursts may also lose more packets; we didn't compare that.

**The least timeout.** One check skipped 25 timestamps, where the one before, with the same agreement code, had skipped none. Their successors came
212, 196 and 180 ms old, live replicas logged that they heard no majority, and no machine had paused. That is the kernel's 200 ms wait to resend, on links that
carry values, votes and heartbeats alike. Subscribers' links already asked for 50 ms, and now all on an estimate's path do.
[The promises](../docs/promises.md) have the check that followed.
