# A false acknowledgement lost the frames of stations with one path

**Who found it.** It was inferred from the design. A model testing the core showed it, with a concentrator that acknowledged about 3,500 frames and sent them to no store.

**Cause.** A station let go of a frame when as many concentrators as it has paths had answered.

**Options.**

| Option | Why not |
|---|---|
| Resend every frame to a spare. | It doubles the traffic of just those stations that have one path to save it. |
| Stores sign their receipts. | Every station would need the stores' certificates and machines, kept up to date in its bundle. |

**Fix.** Such a station keeps an answered frame until a second concentrator has asked the stores for its salted fingerprint, and three have it synced. Otherwise it resends the frame there. A frame that was refused, or has no slot, is resent there too, after 11 s. Resending those at once gave the estimators forgeries that the first concentrator had stopped, as three tests showed. I first blamed the refusals alone. A frame's outcome is still counted at the first answer, and stations with two paths send nothing new.

**Cost.** A second connection with its receipts, 6 bytes a frame, and a message a second to each of the station's stores. There are four new messages, behind release 0.5. Only upgraded agents gain it. A plain device with one path still depends on its reader.

**Tests.** tests/lab/devices/test_witnesses.py, and `Failover.AnAuditOfHonestAcknowledgementsResendsNothing`.
