# Replicas that heard too few stations kept their turns

**Found by** a model testing the core.

**How it showed.** With two sites cut apart and one replica in the third, four estimates in five lacked over a third of the stations, and none was corrected.

**Cause.** A replica believed that it heard too few only on the word of two others, and left the line only for two concentrators more.

**Fix.** One other's count is enough to call a slot thin. After a thin slot the replica says that it lacks stations, and comes last in the line until it hears as many. It stays in the line, so a lying concentrator that talks to one
replica can load that one with every turn, but can't leave a timestamp with nobody. The list of a concentrator that has been silent for a second no longer outranks a working path's word that a station is late. A decided slot no longer counts as a backlog.
Those two came from a review by reading, and have no test of their own.

**Test.** `Estimators.TurnsGoToTheOneReplicaThatHearsEveryConcentrator`.

**Cost.** During such a cut one replica solves every timestamp. What it can't finish comes thin from another, at about t + 200 ms.

**Still open.** Three replicas that are cut off with some concentrators publish thin estimates. They get exactly the same messages when the other machines are destroyed, and then those estimates are the right answer. Only corrections
after the cut could mend them, which would take frames from the stores.
