# The console and the HTTP port

## Incidents follow stations, not areas

The first grouping kept one track for each kind of trouble and area. On reading it again, one bad sensor would keep its
area's incident open for ever, and an attack in that area would join an incident that had already been acknowledged.
Tracks now belong to single stations, new trouble joins only an incident that is still spreading, and an
acknowledgement lapses when its incident grows.

That was not enough. In the first screenshot an outage of 13 stations showed as "436 stations", because it began while
the incident for the cluster's start was still open. An open incident now lists only what is still affected.

"Likely attack" first meant three stations in an incident with any contradiction among them. It now needs three that
are each contradicted. The guess that this would clear the `bad-sensors` scenario was wrong: its nine simultaneous
faults still read as an attack, and the evidence doesn't tell the two apart.

## Few pictures, with flows from the gateway

A picture of 11,000 buses has 143 kB of bus columns, and nearly as much again of flows. Computing flows in the page
would nearly halve the traffic, but put the branch model in a second language. So the gateway computes them, once for
all consoles, and a console takes two pictures a second. It then sees one timestamp in 30 and can't count skips, which
is why `/timeliness` exists.

## Bounding strangers under libevent

libevent 2.1's HTTP server has no limit on connections, accepts its whole backlog in one go, and goes on buffering
input while it answers. It doesn't report a connection before its first request either. `HttpDoor` holds a reference to
each socket that the server asks for, which is enough to count them, time one out, and pause the listener. Limits by
client address were left out: a control room behind one proxy looks like a flood.

## The map

The first voltage map used a rising colour scale, and was an even green. A scale that is dim at the usual value shows
only what is unusual. A tripped line was too short to see at 11,000 buses, so it has a ring, and open incidents have a
frame.
