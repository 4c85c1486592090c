# Replay holds an estimate to the paths that it had

## The problem

A bus that one concentrator could move isn't `checked`. A station with one path resends to its next concentrator after a failover, so an estimate may have had its frame by another than the archive names, or by two. The record didn't say, so `replay` accepted the best case, and missed a false `checked` on any site with one path.

## The options

| Option | Outcome |
|---|---|
| List every such station with its concentrator | Not built. It takes two bytes a station, or 5 KB at 11,000 buses, in the section that even a subscriber to one bus gets. |
| Record a digest of the paths, and be strict where the archive's match it | Not built. It needs a new field, and leaves failovers unchecked. |
| List a station only if its path differs from that of the last listed one with the same first concentrator | Chosen. It takes one entry for each concentrator while stations are at home, and no new field. What it lists is true for 0.5's readers too. |

Estimates of earlier releases keep the old allowance.
