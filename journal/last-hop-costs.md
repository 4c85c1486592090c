# What subscribers, gateways and the simulator cost

## The problem

The benchmark's stations and subscribers share the nodes' machine, and the last subscriber's decoding ends the age. In the storm at 11,000 buses, a profile gave the simulator 5.6 cores, the subscribers 2.5 and the gateways' own threads 1.7.

## What was changed

| Change | By itself |
|---|---|
| Decode a chunk in short passes that the compiler vectorises | 209 to 175 µs for 11,000 buses, with a warm cache and the same bytes out |
| Keep the names of findings side by side, 16 bytes each, in place of a hash table's nodes | Looking them up took 1.0 of the subscribers' 2.5 cores. At 3,000 buses it left the top of their profile. |
| Load a simulated station's state a few stations ahead | Side by side, the simulator's own code had 2,478 samples against 3,503. Its whole thread took 5% and 12% less in two pairs of runs, which handshakes diluted. |
| Set the kernel's timer only when the earliest timer changes, and never read the doorbell | Up to one system call fewer in each turn, and one for each posted task. It wasn't timed alone. |
| Send simulated frames 16 to a call, and words to standbys without waking other threads | Neither was timed alone. |

## Wrong guesses

Decoding buses was taken for the subscribers' main cost, as it is in calm. A storm's estimate has thousands of findings, and naming them cost twice as much. Counting instructions suggested that the passes would halve decoding, and they gained a sixth: what remains waits for each bus's parent.

## What was left

The kernel takes 3.2 of the simulator's cores, for a packet with each frame. Fewer threads or coarser ticks would save wake-ups, but make frames later. Signing takes 0.6 cores. The project's own curve arithmetic is quicker, but must never see a secret, and the simulator reads a site's real keys. Subscribers in one process could share a decoded estimate, which would flatter the benchmark and help no real subscriber.
