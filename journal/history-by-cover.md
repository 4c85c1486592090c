# History is whole only where three estimators cover it

## The problem

An estimate is released before it is saved. Until release 0.5, history was taken for whole unless some detector noticed a lost or old disk: a ledger that was behind the others', a mark of what was only in memory, floors that lay close together. Each had a blind spot. Five empty disks looked like a new site, and an old disk that started twice looked sound.

`HiddenLosses` stops any estimators in any way and brings them back on any disks, while the stores come and go. On the old code, 21 of 100 seeds hid a loss.

## Options

Each figure is of 100 seeds, with a fault about every 12 s and the stores away for three quarters of the time. The prototype's figures are from the review that proposed it, where the run of two had 60 seeds.

| Design | Seeds that hide a loss, up to five at once | Seconds in doubt: up to five; up to two |
|---|---|---|
| Release 0.5's detectors | 21 of the 51 with a loss | 62%; 14% |
| Prototype: a seat covers its life, its file, and what the stores hand back | 0 of 48 | 78%; 32% |
| Chosen: that, with inheritance, bridged outages and a list of the spool's files | 0 of 42, and 1 exits with 0 and names the assumption that failed | 73%; 9% |

A second workload gives each estimator a fate of its own, with late corrections, full disks and half-copied spools. The old code hid a loss in 1 of the 21 seeds that had one, and doubted 86% of the time. The new code hides none, and doubts 76%.

## Why the prototype doubted twice as much

A slot stays open to corrections for 16 s, so a file that is written each second can cover only what is older. Three crashes within 20 s, however far apart, left fewer than three seats covering.

One remedy would be for a seat to sync before each late vote, which puts a disk on the path of corrections. It wasn't built. Instead a seat that starts inherits from the other four: what three of them cover, along with the versions that any has yet to save.

The first argument for that asked only three peers, and was wrong. The fourth may be a proposer whose message is still on its way, so that a peer votes after it has answered. Asking all four, and requiring that all have heard the same five boot ids, closes that. With an estimator down there is no inheritance, but then two more crashes are three faults.

The seeded storms missed one thing, which a run on real processes showed as 15 s of unknown history. With the stores away for long, the newest estimates wait only on disk, and a peer named just those in its memory. It now keeps the names of its last 40 s, and reads those files at a start.

## An orderly outage of all five

Only two of these three can hold:

1. Reads are whole across an orderly stop of the whole site.
2. Estimators can start and vote while the stores are away.
3. No loss is hidden if all five are put back to snapshots of that stop.

A life that leaves no trace outside the estimators' disks can be erased with them. Giving up 2 would make estimates wait for stores. Giving up 1 would make every upgrade and every night's stop an exit with 3. So the outage is *presumed* idle: any estimator or store that has heard of a life in it refutes that, and otherwise the read says what it assumes. `DoubtsAnOutageIfAnyEstimatorOrStoreKnowsOfALifeInIt` shows both sides. If two estimators ran throughout, their boot ids prove the outage idle, and nothing is assumed.

The outage after a power cut of three or more is no longer called whole. That is most of the rise from 62% to 73% by reasoning; it wasn't measured apart.

The fence's rules for voting are unchanged, so the Spin model is too. It only stopped judging disks.

## Accounts under overload

An account was sent at each change of its list, so lateness added messages. But an account already names all that will be overdue before it runs out. Now only a gap, or a change in what earlier lives cover, brings the next one forward.

That brought the messages from estimators to stores within their limit on all five seeds. The test of a shortage of the stores' bandwidth still fails on two, by another route: stations whose acknowledgements are slow turn to spare concentrators.
