# A MAC or a signature

An Ed25519 check takes 48 to 75 µs. Two replicas check each slot, so signing every station of the full size would take about 20 cores.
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
| Forgeries sent before the genuine frame | The concentrator sifts them | It can't, and passes on 32 copies a slot; more than that displace the genuine one, which leaves the station named and unused |
| Bytes a frame | 66 | 18 |

Ed25519 is the default, because its guarantee rests on no secret outside the station. The MAC is for the stations that would otherwise be
unsigned, and a site may mix the two.
