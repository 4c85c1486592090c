# What a frame costs a concentrator

The aim was 4 cores for 40 concentrators at 384,000 frames/s, with a slot's last frame passed on at once. It was missed: after
these steps a full-size run took 5.6 cores, on a shared 32-core AMD EPYC guest with every core busy.
[docs/performance.md](../docs/performance.md#cost-by-role) has the current figure.

| Step (`age_bench --buses 1000`, 4 concentrators, one run each) | Cores | µs a frame |
|---|---|---|
| Read sockets every millisecond; send a batch 4 ms after its first frame | 1.10 | 31 |
| Look at sockets only at learnt times; no table look-up for each replica; prefetch | 0.72 | 21 |
| The same with transparent huge pages | 0.71 | 20 |
| Later, on a half-idle machine | 0.53 | 15 |
| Later, on a busy one (three runs) | 0.56 to 0.64 | 16 to 18 |

The wrong guess was that system calls would dominate. In the first profile 37% was our own code, nearly all of it cache misses: a
station is touched once in 17 ms, and forty processes share the caches. One hash map of deques took 6%. Huge pages gave nothing.

Waking was the other cost. Only the last frame of a slot is urgent, so `Pacer` learns when that usually comes, looks every millisecond from
then on, and about twice before; [solving ahead](solving-ahead.md) later added two looks. Context switches fell from 850 to 240 a second. The price is that a frame's arrival time is known only
to 6 ms, so one counts as on time if the sockets were last read before t + W.

What is left at 15 µs: sending receipts 11%, TCP to estimators and stores 16%, receiving 7%, the rest of the kernel 8%, cryptography 15%, our
code 33%. Receipts every 67 ms in place of 50 would save about 4%, but acknowledgement p99 is already 80 ms of the 100 allowed; not tried.

## The most that one takes

`bench/concentrator/capacity.py` gives one concentrator every station of a site.

| `--buses` | Offered, frames/s | Result | Cores | Memory |
|---|---|---|---|---|
| 4000 | 70,000 | all on time and saved | 0.64 to 0.74 | 120 MB |
| 5500 | 96,000 | about 67,000 taken, most of them late | 0.8, all that it got of a busy machine | 157 MB |
| 600, with `--without-stores` | 10,500 | all passed on, for 20 s | 0.14 | 61 MB, flat |

## Closing early

A concentrator tells the estimators when it waits for nothing more. It waits for a station that was on time in the last 250 ms. If most
of its stations are late at once it waits until t + W all the same, since a shared cause can end in any slot.

## Forgeries before the genuine frame

A first copy is passed on unchecked, which keeps signatures off the concentrator's usual path. Later copies are checked there, so that a
flood can't use up the places. They were first checked oldest first on a background thread. With 20 forgeries before each genuine frame,
at full size, half of the genuine ones missed the first version. Newest first, at normal priority, and ending with the genuine one, the
attack benchmark at 1,000 buses excluded 0 and 0.09 honest channels a timestamp in two runs, against 1.3 before; the second was on an
overloaded machine. A genuine frame in the middle of a flood still waits 60 µs for each forgery after it.
