# A bent concentrator got honest ones accused

**How it showed.** While many frames were late, Health and Incidents named honest concentrators beside the bent one, whose own mark came and went. The manual tells the operator to ban the one that is named.

**Cause.** There were three.
- With few second copies in, the liar was at odds with only one other concentrator, and both were accused.
- Neighbours whose second copies were late had come only through the liar. They were bent alike, so they backed its copy against the honest one. That also put the bent copy into the estimate.
- Health went by the latest timestamp alone.

**Fix.** A station that came only through a party to a dispute is no witness. Two that nothing tells apart get `copies differ`, and neither is accused. Health keeps the mark while the incident is open.

**Test.** `Triangle.NoConcentratorIsAccusedOnItsOpponentsWord`.
