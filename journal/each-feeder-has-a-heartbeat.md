# Each feeder has a heartbeat

## The problem

The SCADA feed passed for fresh in four ways while positions were old.

| Way | How it was known |
|---|---|
| All feeders shared one heartbeat, so any live one hid a dead one. | With `stale_after_s` of 2, a dead feeder's point was `good` and the feed fresh after 8 s. |
| After a restore, one feeder's scan ended the others' need for one. | A test with two feeders |
| A server sends only on its newest link, and still answers test frames on the others. | Against lib60870 2.4.0, an open breaker stayed closed and good for all 80 s watched. |
| A scan's points came with cause 37. The heartbeat never began, so it never ran out. | A stand-in server |

The invariant is now that the feed is fresh only if each feeder has lately had an answer from its server. `tests/scada/freshness_test.cpp` draws up to four feeders, and mutes, kills or stops one, in 200 seeds. It was written against the new interface, so it never ran on the old code. The real-process cases above are the evidence for that.

## What a feeder is

| Key | Why not, or why |
|---|---|
| The token's user | The manual had one token for a site, so two commands for two servers would still hide each other. |
| The user and a hash of its points | Every edit of the table would leave a feeder that is stale for ever. |
| **The user and a label, which for the command is its servers** | Two copies with the same servers are one feeder, and that is what redundancy means. A change of servers is rare, and needs `ends_feed`. |

A heartbeat is still a report, whose id is made of hashes of the user and the label. So the stored format is the same, and a removed user's heartbeats stop counting with no write. The one heartbeat of earlier releases stands in until any feeder has its own.

A feeder exists from its first request. At first, one that had never reached its server sent none, lest a mistyped address leave the feed stale for good. So any live feeder hid it. The same went for a server that had none of the table's points, and for a feeder whose server was down when its user sent `ends_feed`. A feeder with no server now says every second that it exists.

| For a mistyped address | Why not, or why |
|---|---|
| The user sends `ends_feed` | It is the likeliest first mistake, and the cure needs a token and curl. |
| The claim lapses once the program stops | A feeder that crashed before it reached its server would be hidden again. |
| The program withdraws it at an orderly stop | It needs another field, and a request while the program exits. Not built. |
| **It ends when another feeder of that user first reports** | That is what a corrected address looks like. One that still runs is back within a second, and one that has ever reported a point never ends so. |

On a trial site each start of the command made a token, and revoked the last one of that name. Naming it by the whole address would still have done so for two copies of one server, so all copies now share one token.

## Asking a silent server

| Request | Why not, or why |
|---|---|
| A read or test command | It is short, but servers may ignore it or hang up, so it would need a fallback. Not built. |
| **A general interrogation of the smallest station** | Every server answers it, and it is sent only after 20 s of silence. |

Two copies at a server that serves only its newest client took it from each other every second. A copy now doubles its pause while each link lasts about as long as the pause before it. Doubling after any short link would have made a network that drops a link every minute wait for half of each.

| Against lib60870 on loopback, with the default options, once each | Result |
|---|---|
| 2.4.0: a second copy takes the server and stops, and then a breaker opens | The first copy's interrogation ended its muted link after 20 s of silence, and the estimates had the opening 5.8 s after it happened. |
| 2.4.1: two copies | 7 links were started in the first 11 s, and 2 in the next 15 s. |

## Refusals in place of guesses

A gateway that had stood still dated an untimed report by the kernel's record of the last byte's arrival. A large body's last byte comes only after the gateway wakes. It now refuses untimed reports on connections from before a standstill of 0.5 s, and takes no heartbeat from them.

The command made the same guess. When it woke from a pause, it dated what lay in its socket by the present, and vouched for it. If its server had given up on it meanwhile, an old opening then overruled another copy's later closing. It now drops a link after a standstill of a second, which is the least that a server waits, and the new link's scan gives the present. Dating those messages by the pause's start would have missed the ones that the server had queued behind them.

An order to close a line overruled the switches of its bays, which in a RAW model were found by their shape. A bar with only that bay looked like a part of it, and its coupler was overruled. A bay now ends at its first breakers, and goes on only along disconnectors that reach a marked bar. The command names what still cuts the line off.
