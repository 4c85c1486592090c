# A MAC or a signature

An Ed25519 check takes 48 to 75 µs. With two replicas checking each slot, as first planned, signing every station of the full size would take
about 20 cores; with [a backup that waits](estimator-turns.md), half that.
A keyed MAC (BLAKE2b, 16 bytes) is the cheap alternative. Each station's key is derived from a secret that only estimators hold, so a
concentrator still can't forge.

`build/age_bench --buses 1000 --seconds 5`, 291 stations, one run each, in turn, on a shared 32-core guest with most cores busy:

| Stations that prove their frames | Estimators, cores | Simulated stations, cores | Into stores, Mbit/s | Median age, ms |
|---|---|---|---|---|
| A tenth, Ed25519 | 0.77 | 0.55 | 133 | 27.7 |
| All, MAC (`--mac --signed-share 1`) | 0.63 | 0.48 | 143 | 29.1 |
| All, Ed25519 (`--signed-share 1`) | 1.91 | 0.98 | 198 | 29.7, void: the simulator fell behind |

A MAC on every station costs less than signatures on a tenth. What it gives up:

| | Ed25519 | MAC |
|---|---|---|
| Who can forge | Only the station | Also whoever has taken an estimator's secret, for every station |
| Who can check an archived frame | Anyone | Only a holder of that secret |
| Forgeries sent before the genuine frame | The concentrator sifts them | It sifts them by a tag of its own |
| Bytes a frame | 82 | 34 |

Ed25519 is the default, because its guarantee rests on no secret outside the station. The MAC is for the stations that would otherwise be
unsigned, and a site may mix the two.

## Forgeries that come first

At first only estimators could check a MAC, so concentrators and stores kept 32 frames a slot and refused the rest. Whoever had a
station's link credential could send 32 forgeries, and the genuine frame was refused for good.

| Option | Why not |
|---|---|
| A higher cap | It only names the number that the forger needs. |
| Give stores the estimators' secret | Any store could then forge the state. |
| An Ed25519 signature beside the MAC, checked only among rivals | It needs no new secret, but 64 more bytes a frame undo the point of a MAC. |
| One more tag, shared by stores and concentrators | An attacker may own a concentrator, and could then pass every store's caps. |
| One more tag, for stores only | The genuine frame never reaches them: a concentrator passes on only so many frames for a station. |
| **A tag for each of the two** | Chosen: 16 bytes, and two SipHashes. |

Each role's secret is derived one way from that of the role before, and each role checks the later tags too. Otherwise anyone
could turn one genuine frame into many. What remains: an attacker who has both a concentrator's secret and the station's link can
still keep a frame out of the estimate with 32 forgeries, and delay its saving. The stores never refuse it.
