# One station's trouble cost an agent's other stations their frames

**Who found it.** A model testing the connectors, and another that followed its leads.

**How it showed.** One flipped bit in a `spool` label made an agent of four stations exit at every start. A station whose removal was rolled back wasn't served, if the agent had restarted meanwhile. Each removed station held the agent's start up for 3 s.

**Cause.** The agent settled its stations once, in its constructor. Only a station's warrant was allowed to fail. Each station that its machine's clock alone called removed asked a concentrator for the time, in turn, with a revoked certificate.

**Fix.** One step opens the stations that aren't served yet, at the start and every 5 s. Any failure leaves out only that station. A label that is no label at all is written again. The time is asked only if no station surely needs the agent, and then by all at once.

**Cost.** None measured. Damage that turns a label into another station's still leaves that station out, until someone deletes the label.

**Tests.** tests/lab/devices/test_shared_agents.py.
