# Named signals, and where their history is made

## The problem

Operators watch angle pairs and interfaces, and neither had a history. A pair lived in one browser, and an interface only as rows of alarms.csv. The aim was one definition that every reader shares, and a month's trend in under 0.2 s. A month has 155 million estimates, so that takes summaries.

## Where the summaries are made

None of the first three was built. They were ruled out by argument.

| Option | Why not, or why |
|---|---|
| Derive a trend from the buses' summaries | The least of a difference or a sum doesn't follow from its inputs' extremes, and a flow isn't linear. A dip of one frame would be lost. |
| Put the values into the estimate | It changes the estimate's path and format, and three replicas would have to agree on the table. |
| Let the watching gateway write them to the logbook | It sees first versions only, has gaps when gateways fail, and would need its own retention, repair and backup. |
| **Make them with the cell's bus summaries** | Chosen. They come from the same read of the last versions, into the same table. Copies, repair, retention, holds and backups need no new code. |

A summary goes by the print of the signal's definition, and not by its name or by when it was in force. So no edit makes a stored summary wrong or outdated, and a store that hears of an edit late only lacks something. Making old windows again for each new signal was rejected: it reads the whole archive, and meanwhile no store could vouch for the buses' summaries either.

A summary doesn't record which signals it lacks, and those of release 0.5 couldn't. But it counts every bus at every estimate. A trend asks for one of the signal's own buses too, and where the signal has fewer counts, it reads the estimates or says what it lacks. That one rule covers the time before a definition, a store that heard late, and signals that span cells.

Signals don't count towards an edition's items. Otherwise a stalled maker that knew more signals could outrank one that had read more estimates.

## Signals that span cells

They have no summaries. A family's summary is vouched for by the stores that hold that cell. In a grouped site those have no links to another group's stores. A maker that waited for a second cell would also hold up its own cell's retention whenever the other was down. The proper home is a family of its own, whose sources are several cells' holdings. That is not built, and it matters: on a site of several cells, the wide angles and many interchanges are just these.

## The table

A change holds signals already resolved to mRIDs, and only those that it adds or removes. Had it held the file's text, as for limits, two consoles that each added a pair could have lost one, and every edit would have looked all names up afresh.

Limits fall back from a missing mRID to bus numbers and circuit. Signals don't, since a parallel line can inherit the circuit of one that is gone.

## What went wrong

The first edit from a console was saved and had no effect. A new kind of action is stored wrapped in an acknowledgement, and was unwrapped from a gateway only if it was an order. The browser test found it. Edits of signals now count as orders do, as both need just an operator.

## What is not measured

`bench/archive/trends.py --signals` times a month's trend. Both its runs were on an overloaded machine, where the stores, which summarise at idle priority, hadn't finished after five minutes. So there is no figure. A signal's trend reads two subjects by the path on which one bus took 45 ms.

The cost to a store is not measured either. It decodes each estimate once more and works out all flows, and for an angle the islands. A trend does the same for the ends of its span, where picking buses at the stores would be cheaper.

## Sums that left out a path

The rule is that an injection or interchange is a sum of branches, and is good only while readings show that no power passes them. A seeded property on a ring with a drawn coupler, area and signal failed in three ways, and reading found a fourth.

| What happened | What was given | Now |
|---|---|---|
| A coupler between two areas closed | The interchange's limit went on judging the tie lines' sum, as a good input. An injection's limit judged it as contested. | Both have no value, as the signal has, and say that the limit can't be relied on. |
| A coupler closed, and nobody reported it | The signal kept its status. | It and its limit are `contested` while the coupler's two voltages are within 0.03 pu. |
| A bus's load or generator got a metered feeder | The injection counted the feeder as a branch, so a load of 400 MW read as 2 MW. | The feeders' buses belong to the injection. |
| A CGMES export gained a region, which renumbers the areas | The interchange became another area's. | `model stage` refuses a model that has most of the area's buses under another number. |

The second has a price. An open coupler between two bars of one mesh often has less than 0.03 pu across it, and the signal is then contested for good. Going by SCADA's word was rejected, as anyone may have forged that. For the same reason a report of "closed" blinds no limit while the voltages are apart.

An interface is just the branches that its user listed, so it omits nothing. A DC link is a load at each end, and the model doesn't keep which two belong together, so an interchange counts only the AC ties.
