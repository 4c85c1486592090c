# A drain waited 45 s for a PMU that nobody could deliver

**Who found it.** A model testing the connectors saw a restart take 101 s while one PMU was absent from a PDC.

**Cause.** A drained reader waited until a successor delivered every station of its stream.

**Fix.** It waits only for those that it hears itself.

**Test.** `test_a_drained_reader_awaits_no_successor_for_a_pmu_that_its_stream_lacks`.
