# A backlog with many configurations got an agent's links dropped

**Who found it.** A model testing the fixes for devices and agents.

**How it showed.** Thirty PMUs joined a PDC's stream during an outage of the stores. Afterwards concentrators dropped its four unchanged stations about 200 times, and their live frames missed most estimates.

**Cause.** Each size of the stream's frames is a configuration. Backfill replayed them faster than the four a second that a link allows.

**Fix.** A station's resends bring at most two a second, so such a backlog drains more slowly. The concentrator's limit stays, as it guards against a hostile station. Released agents don't gain this.

**Test.** `SenderTest.ABacklogsConfigurationsStayWithinTheLinksLimit`.
