# An opponent's missing frame cleared a bad signed station

**Found by** a developer who reran a tester's case under load.

**How it showed.** A signed voltage read 10% low, and its bus was rightly `contested`. In one estimate of 600 it was `anchored`, outside its bound. Twelve reruns passed.

**Cause.** Each timestamp found the dispute afresh. If the one station that contradicted the signed one was late, no test failed. Leaving that station's frame out of one timestamp of a file gives the same symptom every time: 0.099 pu off, with a bound of 0.010. That holds also where the opponent sees the bus directly. The first run's estimates weren't examined, so it isn't proven to have had this cause.

**Fix.** Replicas learn from each other's estimates which signed channels were in dispute, and which readings were missing then. Such a channel is flagged `quarantined` while a reading that could test it has gone missing since, and none bears it out. Its buses are `contested`, with bounds that cover any voltage. That ends after a minute, so that switching off a liar costs no anchor for good.
The flag changes no solve, and a change of this memory doesn't void a solve that was made ahead.

**Test.** `PartialEvidence.AnOpponentsSilenceClearsNoSignedStation`, with a new solver for each frame.

**Cost.** In 672 timestamps of the storm at 11,000 buses, no mean count changed. At 3,000 buses with another 5% of the stations dropped at random, three channels in each estimate got the flag.

**What is left.** A sensor that goes bad while its opponents are silent is believed, like any that nothing checks. The minute's limit [has since gone](dispute-lapsed.md).
