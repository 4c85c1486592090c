# A line that is open at one end lost its charging current

**Found by** a model reviewing the readers, as a lead.

**How it showed.** On four buses from a RAW file, a line drew 63 Mvar at its closed end. That bus's zero injection or an honest station was excluded. Where nothing checked the zero injection, the bus beyond it was `unchecked` and 0.058 pu off, with a sigma of 0.004.

**Cause.** The solve allowed for the charging of a branch that it had found open itself. It took one that the model or the operator had open for dead at both ends. But neither a case nor an order says that, and a line that is being restored is live from one end first.

**Fix.** The zero injections allow for the charging of every open branch. Earlier revisions keep their rule, so that their estimates can be worked out again.

**Tests.** `test_a_line_that_is_open_at_one_end_still_draws_its_charging_current` was an expected failure, and passes unchanged. All four cases of `test_a_bus_beyond_a_line_that_is_open_at_one_end_is_as_right_as_it_claims` fail without the fix.

**Cost.** A bus that only such a zero injection determines has a wider sigma, even if the line is dead. In the test it keeps its value beside 25 Mvar of charging, and is unobservable beside 60. Breakers that SCADA reports open at both ends could win that back; that wasn't tried. Generated grids have no branch out of service.

**Wrong guesses.** This was taken for a fault of the RAW reader. Giving the open end a bus was tried and undone: `../cgmes.md` has the published file whose solved voltages treat such lines as out of service. Then a shunt at the closed end was thought necessary, but which end is closed is seldom known.
