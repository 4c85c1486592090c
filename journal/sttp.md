# STTP, out and in

## The problem

Neighbours that run openPDC or openHistorian exchange data by STTP. Meridian spoke only C37.118, which has no authentication, and one of its streams held 195 of a user's 582 stations. The targets were one stream of 3,200 stations at 60 frames a second in one core, and half the processor time of the STTP project's C++ publisher.

The facts of the wire format came from reading that project's C++ and Python libraries (sttp/cppapi at 4cc60c24, sttp/pyapi at 731f7467). They also served as peers on loopback. The standard's own text was not at hand.

## In: where values become frames

Only the last of these was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Pose as one C37.118 PDC behind the socket, so that even the session is shared | A joint frame must wait for its slowest device. Two readers' timers would cut it differently, and the archive would fill with conflicts. |
| The same, with one connection for each station | 500 stations on two paths would make 1,000 connections, each fetching metadata. |
| A second kind of record in the feed and the archive | Every reader of frames would change, and so would the stored formats. |
| Make each station's own C37.118 frame and CFG-3 in the reader | Chosen. Nothing behind the reader knows of STTP. Sightings and held frames aren't needed, since each value names its signal. |

Two readers must make the same bytes. So a frame closes by the data: when it is whole, when each missing signal has moved on to a later frame, or when that signal has been absent for a second's frames. A clock closes only the last frame of a device that has fallen silent, and only while the link carries other values.

The reader has a thread of its own, because metadata can be tens of megabytes. In a trial, a mock publisher sent oversized, damaged and over-compressed messages in a loop, beside a sound one with 300 stations. The mock cost up to a tenth of a core on its own thread. Meanwhile the model changed, one concentrator was paused and two were killed. In three such trials the five stations that were exported lacked no timestamp, and one station handed over to another at the model's very slot.

What went wrong:

- The first version dropped unfinished frames when a device's metadata changed. Frames that waited for a removed signal were then lost by both readers. They are handed on now.
- It marked a frame invalid if a digital word was missing, since a word can't be NaN. One word that is never sent would have cost the station. Such a frame now goes under a configuration without that word.
- Two of three such trials had a few conflicts. The first guess was that the test's publisher reused values that were still queued, and it was wrong. The C++ publisher brings a subscription into force one signal at a time: in 40 subscriptions, one first packet had 2,968 of 3,000 values. The reader left out only a partial first frame, and now leaves out all from before its signals had begun. That didn't remove them all: one of two later trials had one conflict in five stations, near the time of a new subscription. The whole frame was kept beside the partial one. Its cause wasn't traced. That publisher changes its routes while it sends, and it crashed in a separate trial in which subscribers came and went, so it may have sent the two readers different values. It also stopped answering before the end of both later trials.
- When a device gains a signal, two readers can switch a frame apart. That frame is kept in both forms, as a conflict. It can't be avoided without dropping a value, since one reader has what the other lacks.

Frames came up to a second late around each new subscription to those 3,000 signals. The publisher seems to stall while it parses the list of ids, but that wasn't traced.

## Out: a process for each partner, and a thread for each subscriber

One server with a list of rights for each partner was the other choice. With a process each, a partner's list holds nothing but its own signals, so no filter or id can reach any other. The cost is one of each concentrator's 16 places for forwarders.

Partners' certificates are pinned, and ours is separate from the site's. Swapping them by hand doesn't suit certificates that are renewed together, and a site's certificate would be valid at the site's other ports. A stream's health has a port of its own for the same reason.

Filters are worked out a column at a time as they are parsed, with no tree. Arithmetic and the grammar's 40 functions were left out.

## Speed

The roofline for 3,200 stations is about 0.3 of a core, by estimate: 19,200 signatures at 5 µs, 384,000 copies at 0.2 µs, 1.9 million angles at 10 ns, and 4.5 million values at 20 ns.

The guess was that TSSC would be the cost. It was 5%. A third went to signatures, and most of the rest to cache misses in the code that C37.118 forwarding shares. Each row below compares two builds side by side on one running site of 873 stations, on a crowded machine, as the mean of three spans of 6 s.

| Change | Cores before | After | Of |
|---|---|---|---|
| Check signatures 32 at a time | 0.386 | 0.310 | The main thread |
| Flat tables of stations, one configuration for both paths, and no clock or timer for each frame | 0.310 | 0.260 | The main thread |
| Keep each station's layout at hand, and prefetch | 0.260 | 0.231 | The main thread |
| Align frames in batches | 0.306 | 0.290 | The process |
| A nap of 2 ms after each turn of the loop, which wasn't kept | 0.281 | 0.278 | The process |
| One arena for a row's frames, and TSSC without branches | 0.337 | 0.312 | The process |
| Look up configurations together, and take angles by a series | 0.332 | 0.308 | The process |

In the run of the fourth row, the C++ publisher took 0.73 to 1.1 cores for as many signals (20,442), with synthetic noise and the same 2.4 bytes a value. Meridian's 0.29 includes receiving, checking and aligning the frames. So that target is met.

The other is narrowly missed. On a quiet 32-core machine that also ran the whole site, `bench/delivery/sttp.py --buses 11000` gave 1.11 to 1.14 cores before the last two rows. After them, three runs gave 1.08, 1.04 and 0.98. Those builds ran on different instances of that machine, and not in turn. Sending is 0.11 of it.

The rest is the tap, which has one message for each copy of each frame. The next step is to send it packed batches, as estimators get. The nap may also gain more with 40 links than it did with 11. Each full-size start dropped about a second's frames as late, probably while the keys' tables were built.

## Checks against the peers

| Check | Result |
|---|---|
| Our TSSC encoder and the C++ library's, on 300 seeded blocks | The same bytes. The test pins their digest. |
| The C++ subscriber, 29 stations, ten minutes | 23,557,402 values equal to `export`'s, within 7 parts in 100 million. None was missing or repeated. |
| The Python subscriber, 3 stations, ten minutes | 4,168,520 values, likewise |
| The C++ publisher, 8 stations, ten minutes, with a phasor added half-way | 2,671,364 values equal, and one frame in conflict. The archive lacks only the first 13 frames, and the new phasor's first 50, from before they were subscribed to. |

Those runs came before the changes for speed. After them, both subscribers took three stations for ten minutes again, and each had 4.15 million values equal to `export`'s, within one part in ten million. The subscribers' comparisons left out digital words. The Python library ran without its filter parser, which a subscriber doesn't use. Neither library was tried with TLS, which was checked against Python's `ssl` and Meridian itself.
