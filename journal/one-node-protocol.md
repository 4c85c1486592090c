# One protocol between nodes, and an upgrade that stops 0.5 in good order

## The problem

Each release kept its predecessors' messages, so that a site could run a mixture. Release 0.5 had 79 gates for that, and a dozen known issues held only until an upgrade was finished. Every redesign would have had to be written twice.

## The order of restarts

A review took a running site to a build that differed only in refusing 0.5's protocol. It had three concentrators and 60 frames a second, on a busy machine. Each order ran two or three times.

| Order | No estimates, s | Then lacking stations, s | Frames lost: two paths | One path | One client |
|---|---|---|---|---|---|
| The core, then a concentrator every 3 s or more | 4.7 to 5.2 | 1.4 to 6.2 | 0 | 13 to 23 | 31 to 68 |
| Concentrators in turn, then the core | 5.0 to 7.0 | 0.9 to 6.6 | 0 | 9 to 15 | 8 to 56 |
| All at once | 4.6 to 4.7 | 0 | 7 to 33 | 10 to 34 | 9 to 50 |
| **The core, and at once the concentrators in waves** | 4.7 | 0 | 0 | 13 to 19 | 5 to 19 |

The waves are a greedy colouring of the concentrators by the devices that each says it reads. The next wave begins once the last one hears those devices again.

## Stopping 0.5 from afar

History stays whole only if the estimators stop by SIGTERM. Release 0.5 has two requests. `RestartRequest` replaces the process at once, which is a crash. `RetireRequest` is a SIGTERM, but `meridian up` never starts a node again that ended well.

| Option | Verdict |
|---|---|
| Restart all at once | The review's trial left about 20 s of history unknown in every run. |
| Retire the estimators and stores, and let `up` go over to the new program, which starts them | `up` does that only while it has a child that runs the new program. A machine with only an estimator would stay empty, and the others would wait 3 s more. Not built. |
| A watcher that the package's install starts | The command couldn't tell whether it runs, and it needs systemd. Not built. |
| The command signs that nothing was published in the pause | It is a new kind of evidence in history, for one use. Not built. |
| **Restart each into the new program first, which runs the old one as its child** | Chosen. The old program's file is gone, but `/proc/PID/exe` of the old `up` still has it. When the child retires, its parent becomes the node. |

The parent calls itself `meridian up`, so the child's unchanged status says `older_up`. That is the command's evidence that a successor waits, and that the new program is installed there. A store or estimator that crashes between the install and the upgrade also comes back as 0.5, where it would have been cut off.

On 600 buses at 60 frames a second, on three busy cores, the pause was 322 timestamps. All 487,900 frames were archived once, and history was whole. At 10 frames a second, an agent and a device with two paths lost no frame, and a device with one path lost one.

## Devices with one path

Release 0.5 can't keep a socket through its restart, so such a device needs a second reader.

| Option | Verdict |
|---|---|
| Let upgraded concentrators stand in, wave by wave | The first wave has none, and the others would wait for the new estimators. Not built. |
| Drain the first wave beforehand | Only the new core could lift that drain, so most stations would be missing for seconds more. Not built. |
| **Edit the model to two paths, and roll that back afterwards** | Chosen. A path needs no estimator, and the waves already keep two readers apart. The model's name marks it, so a second run of the command takes it back too. |

Only a try shows whether a device takes two clients. One that serves only its newest client loses a few frames to the try, as it would to the restart. At 10 frames a second, a device that takes two clients lost no frame, and one that takes one client lost one.

From 0.6 on a restart [keeps the sockets](saved-first.md#a-restart-keeps-the-sockets), so later upgrades need none of this.

## A stopped site

Stored frames are read by whether they came before the upgrade to 0.4 or 0.5, so a node must store none until that upgrade is recorded. The review proposed to sign the change into the stopped site's folder. But that folder may lack changes that the nodes have, and those would then sort after the upgrade and be read by the later rules. It would also have to be copied to every machine. So the nodes start, exchange changes, and leave their roles waiting until the command has recorded the upgrade in the usual way.

## What stayed for old programs

- The findings `tap moved` and a branch's `no frame`. Without them, a library of 0.3 or earlier would trust a wrong flow, and nothing in a feed says which release reads it.
- The wrapping of newer actions in an acknowledgement, since stored changes have it.

## Not done

- It can't tell beforehand that a gateway's or concentrator's machine lacks the new program. It names the node afterwards.
