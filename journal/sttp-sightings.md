# STTP frames are judged by sightings

## The problem

Between a publisher's notice of a change and its new metadata, 0.5 looked for a jump in the values, and kept the frames in memory to retract them later. An edit that moved no phasor by 2% was misread live. A restart in that time left the misread frames unmarked for good. A real step kept a device out of the estimates for as long as the metadata was refused.

## The design

STTP uses the sightings of C37.118, and the jump test and the retractions are gone. Frames after a notice go under a configuration that says so, and are stored once.

| Question | Options | Choice |
|---|---|---|
| What is a sighting, if metadata takes seconds to fetch? | Asking every 5 s; the absence of a notice | The absence. It is dated 5 s back, since a sighting between an edit and its notice would confirm misread frames. |
| Does a new signal contradict the frames before it? | Comparing configurations whole; allowing omissions | Omissions are allowed, as each value names its signal. Missing digital words already give frames a reduced configuration. |
| What does `forward` do meanwhile? | Flagging by a status bit; leaving the frames out | They are left out. C37.118 has no bit that every receiver heeds and that leaves a value usable. Unedited devices pay too, which they didn't in 0.5. |

In 200 seeds with a late notice, slow metadata and a restart at any time, no misread frame is confirmed, and every frame that is over 11 s before the edit or after the metadata is. The test needs the new interface, so it has no figure for 0.5.
