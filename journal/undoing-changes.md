# A change names what it undoes

## The problem

Release 0.3 recorded results, and not intentions. A rollback was an activation of the model before, a release freed every hold of a name, a removal revoked the certificates that its author
could see, and a bundle knew a station by its number. Each was right when it was made, and went wrong when something else came between. Each of these was shown on the released program:

| Commands | What happened |
|---|---|
| Schedule an outage and its rollback, then activate a fix | The outage's end undid the fix |
| Schedule a model, remove a station, roll back | The station left again with the scheduled model, and its frames were lost |
| Activate a bad model, add a concentrator, roll back | The bad model stayed, and the concentrator left the stations' lists |
| Remove a bundle's stations, and give one's number to a new station | The retired machine's bundle got the new key |

Three rules had already been added to guess intentions from the steps, and each fixed one order of commands.

## Models

Nodes still follow plain steps. Commands read a *plan* from the changes, change it, and write whatever steps differ. The only new record says "undo that change from this slot".
These options were argued, and only the last was built.

| Option | Trouble |
|---|---|
| Nodes work the timetable out from intentions | Agents and subscribers of older releases read the steps too, and every archived estimate names them |
| Each edit also edits every model that a rollback could return to | Every former model is staged again at each `station add`. A change holds 24 MB, and nodes keep them all in memory. |
| Remember which staged model is which activation with which edits, and make a missing one when it is needed | A rollback past a roster change stages a model, so it takes an administrator |

An edit is repeated or undone as the difference between the models before and after it. So edits need no new record, and those of 0.3 can be undone too.
The steps stay the truth: one that the plan can't explain counts as an activation. Without that rule, a rollback that 0.3 had left waiting would have made the plan disagree with the model in force.

The first design chose a bundle's members by the removal alone. A station can also leave by the rollback of its `station add`, or with a whole model, and both leave its certificate valid.
So `station add` now always takes the number over.

## Estimates that may lack a change

| Option | Trouble |
|---|---|
| Estimators take the stores' leave to delete | A leave needs every change to be applied, so each large `model stage` would have marked calm estimates |
| Stores agree to the lineage of the model 1.5 s ahead | Chosen. A change that isn't due alters no lineage. |
| Refuse an `--at` with under 2 s of notice | Scripts that say `--at now` would stop. The command puts the time off instead. |
| A new subject for the finding | The released Python client fails at an unknown subject |
| A zero injection as its subject | Clients keep names by subject and index, so it would have renamed a real finding |

A store's word counts only once it is sure to have forgotten nothing. The leave's rule for that was to hear every store, or three sure ones. That would have marked every estimate of a new site with one
machine down, and of a site where a store restarts while two machines are lost. So sure estimators count too, and so does a start on none but empty disks. What remains is a restart of everything with
a machine down, which reads just like two old disks.

These are single runs on four cores of a machine that was three times oversubscribed.

| Run | Estimates | With the finding |
|---|---|---|
| 300 buses at 60 a second, in calm | 1,901 | 0 |
| A rolling upgrade from 0.3, with a rollback | 484 | 0 |
| 11,000 buses at 2 a second, with four changes of model, in two runs | 167; 135 | 48; 28 |

In the second large run, the 15 first versions that had the finding were exactly those whose solver for the due model wasn't ready. The first run wasn't examined.
In calm, all the functions that confirm a model, with the keeper's `advance` around them, had 0.2% of an estimator's samples in `perf`. That leaves out the five small messages a second to each store.

## New actions, old readers

Programs of 0.3 stop fetching changes at a kind that they don't know, so one `user remove` would have frozen every old `forward` on its last model. New actions are stored inside an incident's
acknowledgement instead. That had two faults at first. Nodes of 0.3 called a new retention time saved and ignored it, which a trial upgrade showed, so commands now check the site's release themselves.
And an operator could name an incident like an administrator's action. That gained no right, but new nodes would have refused to pass the change on. It now stays an acknowledgement.

## Retention

Making `retention_s` only a change would have deleted the dated file that guarded it. But an operator who set it to 0 by the old procedure would then have lost data, and so would a store that the
file was protecting at its upgrade. So the file stays, with a simpler rule and no dates: it can only lengthen the time.

## Nodes that are cut off

"Has heard no other node" is too weak for a gateway, which usually shares its machine with a store and an estimator. It goes by whether it hears a holder of every saved change.
Stores and concentrators keep the weak rule, so that two surviving stores can still be read.

## What independent tests then found

| Commands | What happened | Fix |
|---|---|---|
| `retention 60`, a longer time in the file, then the first file again | The file looked unedited, so the stores went by 60 s | Each store records the latest change's id with the longest time since. The longest time ever won't do, as it hides an edit to a time between the two. |
| Schedule an outage and its end, then correct its model | The end named only the replaced activation, so the outage stayed. Release 0.3 had this right. | A replacement inherits the end |
| Add a station under a number that a waiting model has | It got the old station's bus | Refused, unless it is the same station. Replacing the rows would have left it the old one's credentials. |
| Remove a station that only a waiting model has, and roll back | The activation before was undone too | A rollback stops at an edit that changed any model |
