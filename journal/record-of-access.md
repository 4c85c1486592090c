# The record of access

## The problem

Good sign-ins, failed ones and exports left no trace, which fails a NERC CIP audit. The record must last 90 days on three stores. The hard part is that strangers decide how many failures there are, and that a concentrator may be compromised.

## Where it is kept

| Option | Why not |
|---|---|
| As site changes, beside `audit` | Every node holds and replays all changes, and each needs a quorum. |
| A file a day on each store | It needs its own catch-up, repair and backup. |
| In the events' logbook | That book drops its oldest entries when it is full, so sign-ins would compete with alarms. |
| **A third volume of the logbook** | Built. It gets catch-up, the rule of three and backups for nothing. Its price is that stores hold it in memory. |

Every node writes on the links to the stores that it already has. Our first plan gave each node connections of its own, as a gateway's watcher has, but only gateways may dial a store as a client.

## What bounds it

We first thought of a share of the book for refusals, as incidents have. But then a flood pushes out older refusals, which are what an investigator wants. So nothing is ever dropped for room. Each writer has a ration of lines a day for each user and kind, and one for all strangers, and counts the rest in one more line. A flood from many addresses thus hides its own later addresses for that day, and nothing else.

These are counts, and not measurements. A line takes about 450 bytes in memory. A flood at all 54 nodes of a full-size site for 90 days makes 150,000 lines, or 70 MB. A monitor that scrapes them all makes one line a node and day.

## Expiry

A line goes when it is 90 days old by the store's time, and the book has lines of 90 later days. The first rule alone would let one wrong clock erase the record. The second alone would let a concentrator do so with false dates.

## What it doesn't do

A sign-in doesn't wait for its line to be saved, as the stores' outage would then lock the control room out. A node that stops loses the lines that it had yet to hand over, and syslog is the only other copy.

## What it turned up

The third keeper draws a random number at its start, which moved the seeded test of full disks onto a case that its first eight seeds had missed. Other programs had left a store 11.7 MB. It deleted everything, and stayed full, because its reserve never shrank from the 7.8 MB that its former windows had needed. A store that holds no window now gives that part back.

It also moved the test of a flood of 10,000 events onto stores that sync in 600 ms, of which 100 were then still unsaved after 12 s. A writer sent 660 entries for each sync, a number left over from a limit in bytes. It now sends 896, which is what a store's limit on waiting requests leaves room for.
